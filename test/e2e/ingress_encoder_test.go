package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// ingressStream is a stream whose encoders publish through an ingress.
type ingressStream struct {
	t         *testing.T
	c         *testcluster.Cluster
	name, key string
}

func newIngressStream(t *testing.T, c *testcluster.Cluster, name string) ingressStream {
	return ingressStream{t: t, c: c, name: name, key: c.CreateKey(name)}
}

// buildURL adds the stream key to an element of RTMPURLs, RTMPSURLs or SRTURLs.
func (s ingressStream) buildURL(baseURL string) string {
	if strings.HasPrefix(baseURL, "srt:") {
		return baseURL + "?streamid=" + s.name + "." + s.key
	}
	return baseURL + "/" + s.name + "." + s.key
}

// encodeSourceFile returns the path of an MP4 file, and the checksums of its frames.
func encodeSourceFile(t *testing.T, seconds int, options string) (path string, frames []string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "source.mp4")
	mediatest.RunFFmpeg(t, nil, slices.Concat(mediatest.BuildEncoderArguments(seconds, false), strings.Fields(options), []string{"-movflags", "faststart", path})...)
	file, err := os.ReadFile(path)
	requireNoError(t, err)
	return path, mediatest.DecodeFrames(t, file)
}

// startFilePublisher sends the file at path in real time.
func startFilePublisher(t *testing.T, program, path, url string) *externalProgram {
	t.Helper()
	format := "flv"
	if strings.HasPrefix(url, "srt:") {
		format = "mpegts"
	}
	return startExternalProgram(t, program, "-v", "error", "-nostdin", "-re", "-i", path, "-map", "0", "-c", "copy", "-f", format, url)
}

func (p *externalProgram) waitForExit(t *testing.T) error {
	t.Helper()
	select {
	case <-p.Exited:
	case <-time.After(progressTimeout):
		t.Fatalf("program is still running after %v", progressTimeout)
	}
	return p.ExitErr
}

func checkFailure(t *testing.T, encoder *externalProgram, expectedText string) {
	t.Helper()
	if err := encoder.waitForExit(t); err == nil || !strings.Contains(encoder.readOutput(), expectedText) {
		t.Errorf("result of the encoder = %v, expected a failure with the text %q", err, expectedText)
	}
}

func (s ingressStream) fetchSegments() (bodies [][]byte) {
	s.t.Helper()
	testwait.WaitUntil(s.t, progressTimeout, func() error {
		for {
			response, body := fetchURL(s.t, fmt.Sprintf("%s/v1/streams/%s/segments/%d", s.c.DirectoryURLs[len(s.c.DirectoryURLs)-1], s.name, len(bodies)+1))
			if response.StatusCode == http.StatusNotFound {
				return nil
			} else if response.StatusCode != http.StatusOK {
				return fmt.Errorf("segment %d: %s", len(bodies)+1, body)
			}
			bodies = append(bodies, []byte(body))
		}
	})
	return bodies
}

func (s ingressStream) countDiscontinuities() int {
	s.t.Helper()
	_, playlist := fetchURL(s.t, openMediaPlaylist(s.t, s.c.DirectoryURLs[len(s.c.DirectoryURLs)-1]+"/hls/"+s.name+"/rewind.m3u8"))
	if !strings.Contains(playlist, "#EXTINF") {
		s.t.Fatalf("rewind playlist has no segment:\n%s", playlist)
	}
	return countDiscontinuityTags(playlist[strings.Index(playlist, "#EXTINF"):])
}

// waitForSaves waits until count more segments are saved.
func (s ingressStream) waitForSaves(count int) {
	s.t.Helper()
	expected := len(s.fetchSegments()) + count
	waitForSuccess(s.t, fmt.Sprintf("%s/v1/streams/%s/segments/%d", s.c.DirectoryURLs[len(s.c.DirectoryURLs)-1], s.name, expected))
}

// checkCompleteBroadcast waits for the clean stop of encoder, which must end the broadcast long before the cluster's 90 s.
func (s ingressStream) checkCompleteBroadcast(encoder *externalProgram, expectedFrames []string) {
	s.t.Helper()
	if err := encoder.waitForExit(s.t); err != nil {
		s.t.Fatalf("encoder has failed: %v", err)
	}
	waitForStatus(s.t, http.StatusNotFound, http.MethodGet, s.c.DirectoryURLs[len(s.c.DirectoryURLs)-1]+"/v1/streams/"+s.name+"/live", "", "")
	bodies, discontinuityCount := s.fetchSegments(), s.countDiscontinuities()
	var actualFrames []string
	for _, body := range bodies {
		actualFrames = append(actualFrames, mediatest.DecodeFrames(s.t, body)...)
	}
	if !slices.Equal(actualFrames, expectedFrames) || discontinuityCount != 0 {
		s.t.Fatalf("stream %s has %d frames and %d discontinuities, expected the source's %d frames and none", s.name, len(actualFrames), discontinuityCount, len(expectedFrames))
	}
	// The first segment lasts 1 s instead of 2 s if the ingress has waited about 1 s for the cluster to open the broadcast.
	const sampleRate = 8000
	expectedCount := len(mediatest.DecodeFrames(s.t, bodies[0])) * sampleRate / mediatest.FrameRate / 2
	samples := mediatest.RunFFmpeg(s.t, bodies[0], "-v", "error", "-i", "-", "-ac", "1", "-ar", fmt.Sprint(sampleRate), "-f", "u8", "-")
	if len(samples) < expectedCount {
		s.t.Errorf("first segment has %d audio samples, expected at least %d, which is half of its duration", len(samples), expectedCount)
	}
}
