package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestWaitingWatchPageShowsTheFirstSegmentOfARestartedFMP4Broadcast(t *testing.T) {
	t.Parallel()
	checkFirstFrameAfterFMP4Restart(t)
}

// These options leave a gap of 46 ms in the buffered video, and none in the audio.
func TestWatchPageContinuesAcrossAVideoGapAtAnFMP4Restart(t *testing.T) {
	t.Parallel()
	checkFirstFrameAfterFMP4Restart(t, "-r", "25", "-g", "50", "-tune", "zerolatency", "-ar", "22050",
		"-output_ts_offset", "1800000000", "-hls_segment_options", "movflags=+frag_discont")
}

func checkFirstFrameAfterFMP4Restart(t *testing.T, encoderOptions ...string) {
	browser := startBrowser(t)
	c, outputDirectory := testcluster.Start(t, testcluster.Options{Regions: 1}), t.TempDir()
	encoderOptions = append(encoderOptions, "-c:a", "aac", "-hls_time", "2", "-hls_segment_type", "fmp4", filepath.Join(outputDirectory, "index.m3u8"))
	mediatest.RunFFmpeg(t, nil, buildBrowserVideoArguments(10, "64x36", encoderOptions...)...)
	readFile := func(name string) []byte {
		body, err := os.ReadFile(filepath.Join(outputDirectory, name))
		requireNoError(t, err)
		return body
	}
	key := c.CreateKey("show")
	startBroadcast := func() *client.Publisher {
		publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: "show", Key: key})
		requireNoError(t, err)
		for index := range 4 {
			body := slices.Concat(readFile("init.mp4"), readFile(fmt.Sprintf("index%d.m4s", index)))
			_, err := publisher.PublishSegment(t.Context(), client.Segment{Body: body, Duration: 2 * time.Second, ContentType: media.ContentTypeMP4})
			requireNoError(t, err)
		}
		return publisher
	}
	publisher := startBroadcast()
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	page.recordFrameTimes()
	requireNoError(t, publisher.Close(t.Context()))
	startBroadcast()
	runInWindow(page, chromedp.Poll[bool](`frameTimes.some((seconds) => seconds < 6)`))
	if seconds := runInWindow(page, chromedp.Evaluate[float64](`Math.min(...frameTimes)`)); seconds > 1.25 {
		t.Errorf("the first frame of the new broadcast is that of %.1f s, expected one of its first segment", seconds)
	}
}

// recordFrameTimes appends the source time of each later frame to window.frameTimes.
func (w *browserWindow) recordFrameTimes() {
	w.runScript(`{
		window.frameTimes = [];
		const video = document.querySelector("video");
		const recordFrame = () => {
			frameTimes.push(` + frameTimeExpression + `);
			video.requestVideoFrameCallback(recordFrame);
		};
		video.requestVideoFrameCallback(recordFrame);
	}`)
}
