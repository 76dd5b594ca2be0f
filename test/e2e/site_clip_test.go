package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// encodeSegments returns count segments of 1 s, and the checksums of their frames.
func encodeSegments(t *testing.T, count int, contentType string) (segments []client.Segment, frames []string) {
	outputDirectory, segmentType := t.TempDir(), map[string]string{media.ContentTypeMPEGTS: "mpegts", media.ContentTypeMP4: "fmp4"}[contentType]
	playlistPath := filepath.Join(outputDirectory, "index.m3u8")
	mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(count, false), "-hls_time", "1", "-hls_list_size", "0", "-hls_segment_type", segmentType, playlistPath)...)
	playlist, err := os.ReadFile(playlistPath)
	requireNoError(t, err)
	initialization, _ := os.ReadFile(filepath.Join(outputDirectory, "init.mp4")) // MPEG-TS has none.
	for _, uri := range listPlaylistURIs(string(playlist)) {
		body, err := os.ReadFile(filepath.Join(outputDirectory, uri))
		requireNoError(t, err)
		segments = append(segments, client.Segment{Body: slices.Concat(initialization, body), Duration: time.Second, ContentType: contentType})
	}
	return segments, decodePlaylist(t, playlistPath)
}

// decodePlaylist tolerates the messages of ffmpeg about the timestamps at a discontinuity.
func decodePlaylist(t *testing.T, source string) []string {
	return mediatest.ParseFrameChecksums(mediatest.RunFFmpeg(t, nil, "-v", "fatal", "-nostdin", "-i", source, "-map", "0:v", "-vsync", "passthrough", "-f", "framecrc", "-"))
}

func checkFrames(t *testing.T, source string, expected []string) {
	t.Helper()
	if actual := decodePlaylist(t, source); len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("%s has %d frames, expected exactly the %d of the source", source, len(actual), len(expected))
	}
}

func newTestPublisher(t *testing.T, c *testcluster.Cluster, stream, key string) *client.Publisher {
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: key, MaxBacklog: progressTimeout})
	requireNoError(t, err)
	return publisher
}

func publishSegments(t *testing.T, publisher *client.Publisher, segments []client.Segment) {
	t.Helper()
	for _, segment := range segments {
		_, err := publisher.PublishSegment(t.Context(), segment)
		requireNoError(t, err)
	}
}

func TestPrivateClipAcrossTwoBroadcastsPlaysWithoutASlot(t *testing.T) {
	t.Parallel()
	browser, c := startBrowser(t), testcluster.Start(t, testcluster.Options{Regions: 1, DirectoryFlags: []string{"--private-streams=*",
		"--playback-secret-file=" + writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "the-playback-secret")}})
	secretFlag := "--playback-secret-file=" + c.GetFlag("directory-0-0", "playback-secret-file")
	for stream, contentType := range map[string]string{"mpegts": media.ContentTypeMPEGTS, "fmp4": media.ContentTypeMP4} {
		segments, frames := encodeSegments(t, 6, contentType)
		key, signature := c.CreateKey(stream), c.RunCommand("sign", stream, "--format=signature", secretFlag)
		for broadcast := range slices.Chunk(segments, 3) {
			publisher := newTestPublisher(t, c, stream, key)
			publishSegments(t, publisher, broadcast)
			requireNoError(t, publisher.Close(t.Context()))
		}
		window, err := client.NewWindow(client.WindowOptions{URLs: c.DirectoryURLs, Stream: stream, GetSignature: func() string { return signature }})
		requireNoError(t, err)
		listing, err := window.ListSegments(t.Context())
		requireNoError(t, err)
		start, end := listing.Segments[1].ProgramTime, listing.Segments[4].ProgramTime.Add(time.Second/2)
		clipURL, expected := window.FormatClipURL(start, end), frames[mediatest.FrameRate:5*mediatest.FrameRate]
		if _, playlist := fetchURL(t, clipURL); strings.Count(playlist, "#EXT-X-DISCONTINUITY\n") != 1 {
			t.Errorf("clip =\n%s\nexpected one discontinuity", playlist)
		}
		checkFrames(t, clipURL, expected)

		page := openWindow(t, browser, serveStockPlayer(t, clipURL))
		runInWindow(page, chromedp.Poll[bool](`document.querySelector("video").ended`))
		if seconds := runInWindow(page, chromedp.Evaluate[float64](`document.querySelector("video").currentTime`)); seconds < 3.5 || seconds > 4.5 {
			t.Errorf("hls.js has played %.1f s of the clip of %s, expected 4 s", seconds, stream)
		}

		outputDirectory := t.TempDir()
		c.RunCommand("record", stream, "--to="+outputDirectory, secretFlag, "--start="+start.Format(time.RFC3339Nano), "--end="+end.Format(time.RFC3339Nano))
		paths, _ := filepath.Glob(fmt.Sprintf("%s/%s/clip-*/index.m3u8", outputDirectory, stream))
		checkFrames(t, strings.Join(paths, ""), expected)
		for _, replica := range c.GetStream(stream).Replicas {
			if replica.ViewerCount != 0 {
				t.Errorf("replica = %+v, expected no viewer", replica)
			}
		}
	}
}

func TestClipAndRecordingOfARenditionOmitItsGap(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	publisher := newTestPublisher(t, c, "show", c.CreateKey("show"))
	requireNoError(t, publisher.SetRenditions([]client.Rendition{{Name: "high", BitrateBps: 2_000_000}, {Name: "low", BitrateBps: 500_000}}))
	for _, body := range []string{"high-0", "low-0", "high-1", "high-2", "low-2"} {
		name, _, _ := strings.Cut(body, "-")
		uploader, err := publisher.SelectRendition(name)
		requireNoError(t, err)
		_, err = uploader.PublishSegment(t.Context(), client.Segment{Body: []byte(body), Duration: time.Second, Index: uint64(body[len(body)-1] - '0')})
		requireNoError(t, err)
	}
	for name, expected := range map[string]string{"": "high-0 high-1 high-2", "low": "low-0 low-2"} {
		window, err := client.NewWindow(client.WindowOptions{URLs: c.DirectoryURLs, Stream: "show", Rendition: name})
		requireNoError(t, err)
		listing, err := window.ListSegments(t.Context())
		requireNoError(t, err)
		start, end := listing.Segments[0].ProgramTime, listing.Segments[2].ProgramTime.Add(time.Second)
		_, playlist := fetchURL(t, window.FormatClipURL(start, end))
		var clipped, recorded []string
		for _, uri := range listPlaylistURIs(playlist) {
			_, body := fetchURL(t, c.DirectoryURLs[0]+"/hls/show/"+uri)
			clipped = append(clipped, body)
		}
		outputDirectory := t.TempDir()
		c.RunCommand("record", "show", "--to="+outputDirectory, "--rendition="+name, "--start="+start.Format(time.RFC3339Nano), "--end="+end.Format(time.RFC3339Nano))
		paths, _ := filepath.Glob(outputDirectory + "/*/*/*/*.ts")
		for _, path := range paths {
			body, err := os.ReadFile(path)
			requireNoError(t, err)
			recorded = append(recorded, string(body))
		}
		if strings.Join(clipped, " ") != expected || strings.Join(recorded, " ") != expected || strings.Contains(playlist, "DISCONTINUITY") != (name == "low") {
			t.Errorf("rendition %q has %q in the recording and %q in the clip\n%s\nexpected %q, and a discontinuity only at a gap", name, recorded, clipped, playlist, expected)
		}
	}
}
