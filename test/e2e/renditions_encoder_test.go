package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// checkRenditions waits for the end of the broadcast. The first of names is the default with 144 lines, the second has 72, and the third only audio.
func (s ingressStream) checkRenditions(encoder *externalProgram, sourceFrames []string, names ...string) {
	s.t.Helper()
	streamURL := s.c.DirectoryURLs[0] + "/v1/streams/" + s.name
	waitForLiveStream(s.t, s.c, s.name)
	_, entry := fetchURL(s.t, s.c.DirectoryURLs[0]+"/hls/"+s.name+"/index.m3u8")
	if !strings.Contains(entry, "RESOLUTION=256x144") || !strings.Contains(entry, "RESOLUTION=128x72") || !strings.Contains(entry, `CODECS="mp4a.40.2"`) {
		s.t.Errorf("entry playlist lacks a rendition:\n%s", entry)
	}
	s.checkCompleteBroadcast(encoder, sourceFrames)
	frameCount := 0
	for index, highest := range s.fetchSegments() {
		for position, name := range names {
			response, body := fetchURL(s.t, fmt.Sprintf("%s/segments/%d?rendition=%s", streamURL, index+1, name))
			distance := media.MeasureDistance(media.MeasureSegment([]byte(body)).Start, media.MeasureSegment(highest).Start)
			if height := media.InspectFormat([]byte(body)).Height; response.StatusCode != http.StatusOK || height != []int{144, 72, 0}[position] || distance.Seconds() > 0.2 {
				s.t.Fatalf("segment %d of %s has the status %d and %d lines, and starts %v from the default", index+1, name, response.StatusCode, height, distance)
			} else if position == 1 {
				frameCount += len(mediatest.DecodeFrames(s.t, []byte(body)))
			}
		}
	}
	if health := s.readHealth(); frameCount != len(sourceFrames) || strings.Contains(health, "Error") || strings.Count(health, " 0 gaps") != len(names) {
		s.t.Errorf("%s has %d frames, expected %d and a health without errors:\n%s", names[1], frameCount, len(sourceFrames), health)
	}
}

// readHealth repeats only the 503 for a stream that is not live while etcd has not confirmed that state.
func (s ingressStream) readHealth() (health string) {
	s.t.Helper()
	testwait.WaitUntil(s.t, progressTimeout, func() error {
		output, err := s.c.NewCommand("streams", s.name).CombinedOutput()
		if health = string(output); err != nil && !strings.Contains(health, "cannot tell whether stream") {
			s.t.Fatalf("bitlark streams %s: %v\n%s", s.name, err, health)
		}
		return err
	})
	return health
}

func (s ingressStream) waitForHealth(expected string) {
	s.t.Helper()
	testwait.WaitUntil(s.t, progressTimeout, func() error {
		if health := s.readHealth(); !strings.Contains(health, expected) {
			return fmt.Errorf("health = %s, expected %q", health, expected)
		}
		return nil
	})
}

// encodeLadder returns the path of a file with two video and three audio tracks, and the checksums of the first track's frames.
func encodeLadder(t *testing.T, seconds int, options string) (path string, frames []string) {
	path, _ = encodeSourceFile(t, seconds, "-map 0:v -map 0:v -map 1:a -map 1:a -map 1:a -s:v:1 128x72 -bf:v:1 0 -crf:v:1 40 "+options)
	return path, mediatest.ParseFrameChecksums(mediatest.RunFFmpeg(t, nil, "-v", "error", "-i", path, "-map", "0:v:0", "-vsync", "passthrough", "-f", "framecrc", "-"))
}

func (s ingressStream) startLadder(program, path, options string, last ...string) *externalProgram {
	if program == "" {
		s.t.Skipf("%s is not set", modernFFmpegVariable)
	}
	return startExternalProgram(s.t, program, slices.Concat([]string{"-v", "error", "-nostdin", "-re", "-i", path, "-c", "copy"}, strings.Fields(options), last)...)
}

// startMultitrack sends each video track videoCount times.
func (s ingressStream) startMultitrack(path string, videoCount int) *externalProgram {
	return s.startLadder(os.Getenv(modernFFmpegVariable), path, strings.Repeat("-map 0:v ", videoCount)+"-map 0:a:0 -map 0:a:1 -f flv", s.buildURL(s.c.RTMPURLs[0]))
}

func (s ingressStream) startVariants(program, path, options, playlist string) *externalProgram {
	return s.startLadder(program, path, "-map 0 -f hls -method PUT "+options, "-var_stream_map", "v:1,a:0,name:low v:0,a:1,name:high a:2,name:audio",
		fmt.Sprintf("%s/ingest/%s/%s/1/%s", s.c.DirectoryURLs[0], s.name, s.key, playlist))
}

func TestEncodersSupplyRenditions(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, Ingress: true})
	aligned, frames := encodeLadder(t, 7, "")
	unaligned, _ := encodeLadder(t, 10, "-g:v:1 67")
	runConcurrently(t, c, map[string]func(*testing.T, ingressStream){
		"rtmp": func(_ *testing.T, s ingressStream) {
			s.checkRenditions(s.startMultitrack(aligned, 1), frames, "144p", "72p", "audio")
		},
		"hls": func(_ *testing.T, s ingressStream) {
			s.checkRenditions(s.startVariants("ffmpeg", aligned, "", "%v.m3u8"), frames, "high", "low", "audio")
		},
		"hls-persistent": func(_ *testing.T, s ingressStream) {
			s.checkRenditions(s.startVariants("ffmpeg", aligned, "-http_persistent 1 -hls_list_size 1", "%v.m3u8"), frames, "high", "low", "audio")
		},
		"hls-mp4": func(_ *testing.T, s ingressStream) {
			s.checkRenditions(s.startVariants(os.Getenv(modernFFmpegVariable), aligned, "-hls_segment_type fmp4", "%v/index.m3u8"), frames, "high", "low", "audio")
		},
		"hls-vod": func(_ *testing.T, s ingressStream) {
			s.checkRenditions(s.startVariants("ffmpeg", aligned, "-hls_playlist_type vod", "%v.m3u8"), frames, "high", "low", "audio")
		},
		"hls-vod-mp4": func(_ *testing.T, s ingressStream) {
			options := "-hls_playlist_type vod -hls_segment_type fmp4 -hls_fmp4_init_filename init_%v.mp4"
			s.checkRenditions(s.startVariants(os.Getenv(modernFFmpegVariable), aligned, options, "%v.m3u8"), frames, "high", "low", "audio")
		},
		"rtmp-unaligned": func(_ *testing.T, s ingressStream) {
			s.startMultitrack(unaligned, 1)
			s.waitForHealth("keyframes of rendition 72p are not aligned")
		},
		"hls-unaligned": func(_ *testing.T, s ingressStream) {
			s.startVariants("ffmpeg", unaligned, "", "%v.m3u8")
			s.waitForHealth(api.AlignmentAdvice)
		},
		"rtmp-nine": func(t *testing.T, s ingressStream) {
			checkFailure(t, s.startMultitrack(aligned, 4), "over 8 renditions")
		},
	})
}

func TestRenditionsLoseNoFrameWhenTheirOwnerFails(t *testing.T) {
	t.Parallel()
	path, frames := encodeLadder(t, 15, "")
	for protocol, signal := range map[string]syscall.Signal{"rtmp": syscall.SIGSTOP, "hls": syscall.SIGKILL} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			s := newIngressStream(t, testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3, Ingress: true}), protocol)
			var encoder *externalProgram
			names := []string{"high", "low", "audio"}
			if protocol == "rtmp" {
				encoder, names = s.startMultitrack(path, 1), []string{"144p", "72p", "audio"}
			} else {
				encoder = s.startVariants("ffmpeg", path, "-hls_segment_type fmp4", "%v.m3u8")
			}
			s.waitForSaves(2)
			s.c.SignalNode(s.c.GetStream(s.name).Owner, signal)
			s.waitForSaves(1)
			s.checkRenditions(encoder, frames, names...)
		})
	}
}
