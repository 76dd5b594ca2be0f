package e2e

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// audioGapFilter drops the audio from gapStart to gapEnd.
type audioGapFilter struct {
	*ingresstest.Recorder
	gapStart, gapEnd time.Duration
}

func (f audioGapFilter) WriteFrame(frame elementary.Frame) error {
	if !frame.Format.Codec.IsVideo() && frame.DTS >= f.gapStart && frame.DTS < f.gapEnd {
		return nil
	}
	return f.Recorder.WriteFrame(frame)
}

// playAudioGap publishes the ingress's segments of 24 s of input in real time, and returns the watch page once it has played 19 s.
func playAudioGap(t *testing.T, gapStart, gapEnd time.Duration) *browserWindow {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	filter := audioGapFilter{ingresstest.NewRecorder(), gapStart, gapEnd}
	input := mediatest.RunFFmpeg(t, nil, buildBrowserVideoArguments(24, "64x36", "-c:a", "aac", "-muxdelay", "0", "-f", "mpegts", "-")...)
	requireNoError(t, media.NewDemuxer(filter).WriteInput(input))
	requireNoError(t, filter.Flush())
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: "show", Key: c.CreateKey("show")})
	requireNoError(t, err)
	var page *browserWindow
	for index, segment := range filter.Segments {
		if page != nil {
			time.Sleep(segment.Duration)
		}
		_, err := publisher.PublishSegment(t.Context(), client.Segment{
			Body: segment.Body, Duration: segment.Duration, Discontinuity: segment.Discontinuity, ContentType: media.ContentTypeMPEGTS,
		})
		if requireNoError(t, err); index == 2 {
			page = openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
			page.recordFrameTimes()
			runInWindow(page, chromedp.Poll[bool](`frameTimes.length > 0`))
		}
	}
	runInWindow(page, chromedp.Poll[bool](`frameTimes.some((seconds) => seconds > 19)`))
	return page
}

func TestWatchPagePlaysAudioThatStartsInsideASegment(t *testing.T) {
	t.Parallel()
	page := playAudioGap(t, 0, 9*time.Second)
	runInWindow(page, chromedp.Poll[bool](`document.querySelector("video").webkitAudioDecodedByteCount > 0`))
}

func TestWatchPageShowsVideoWhileAudioPauses(t *testing.T) {
	t.Parallel()
	page := playAudioGap(t, 7*time.Second, 15*time.Second)
	skippedSeconds := runInWindow(page, chromedp.Evaluate[float64](`Math.max(...frameTimes.slice(1).map((seconds, index) => seconds - frameTimes[index]))`))
	if skippedSeconds > 3 {
		t.Errorf("the page has shown no frame of %.1f s of video, expected at most 3 s", skippedSeconds)
	}
}
