package clip

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

type listedWindow struct {
	Window
	listing   segment.Listing
	listCount atomic.Int64
	bodies    map[uint64][]byte
	readErr   error
	readCount atomic.Int64
}

func (w *listedWindow) InspectSegment(_ *http.Request, _, _ string, number uint64, inspect func([]byte)) error {
	if w.readCount.Add(1); w.readErr == nil {
		inspect(w.bodies[number])
	}
	return w.readErr
}

func (w *listedWindow) ListPlayableWindow(context.Context, string, string) (segment.Listing, error) {
	w.listCount.Add(1)
	return w.listing, nil
}

// newWindow returns the segments 1 to 9. Each lasts 2 s from second 2*number of the Unix time.
func newWindow() *listedWindow {
	window := &listedWindow{listing: segment.Listing{IsComplete: true}}
	for number := uint64(1); number <= 9; number++ {
		window.listing.Segments = append(window.listing.Segments, segment.Info{
			Number: number, PreviousNumber: number - 1, Duration: 2 * time.Second, Timeline: segment.Timeline{ProgramTimeNanos: int64(2*number)*1e9 + 400_000},
		})
	}
	return window
}

func newHandler(window Window) http.Handler {
	mux := accesstest.NewMux()
	RegisterRoutes(mux, window)
	return mux
}

// describeClip returns the status of an error, or the URIs of a playlist with "|" for each discontinuity.
func describeClip(handler http.Handler, query string) string {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/hls/show/clip.m3u8?"+query, nil))
	entries, err := vod.ParsePlaylist(response.Body.Bytes())
	if err != nil {
		return fmt.Sprint("status ", response.Code)
	}
	var described []string
	for _, entry := range entries {
		if entry.Discontinuity {
			described = append(described, "|")
		}
		described = append(described, entry.MapURI, entry.URI)
	}
	return strings.NewReplacer("clip/", "", "/segment", "").Replace(strings.Join(strings.Fields(strings.Join(described, " ")), " "))
}

func formatRange(start, end int) string {
	return fmt.Sprintf("start=1970-01-01T00:00:%02dZ&end=1970-01-01T00:00:%02dZ", start, end)
}

func TestClipListsTheSegmentsOfItsRange(t *testing.T) {
	keep := func(*segment.Listing) {}
	removeFifth := func(l *segment.Listing) { l.Segments, l.IsComplete = slices.Delete(l.Segments, 4, 5), false }
	keepPrefix := func(l *segment.Listing) { l.IsComplete, l.IsPrefix = false, true }
	renditions, _ := segment.NewRenditions([]segment.Rendition{{Name: "low", BitrateBps: 1}})
	for name, test := range map[string]struct {
		change          func(*segment.Listing)
		query, expected string
	}{
		"whole segments":             {keep, formatRange(5, 9), "2.ts 3.ts 4.ts"},
		"the times of a playlist":    {keep, formatRange(4, 8), "2.ts 3.ts"},
		"no end":                     {keep, "start=1970-01-01T00:00:17Z", "8.ts 9.ts"},
		"an unescaped offset":        {keep, "start=1970-01-01t01:00:19+01:00", "9.ts"},
		"the start has expired":      {keep, formatRange(0, 5), "1.ts 2.ts"},
		"before the window":          {keep, formatRange(0, 2), "status 410"},
		"after the window":           {keep, formatRange(20, 30), "status 404"},
		"no start":                   {keep, "", "status 400"},
		"an empty range":             {keep, formatRange(5, 5), "status 400"},
		"an unknown rendition":       {keep, formatRange(5, 9) + "&rendition=low", "status 404"},
		"a signature":                {keep, formatRange(4, 6) + "&signature=1-a%22", "2.ts?signature=1-a%22"},
		"about to expire":            {func(l *segment.Listing) { l.Segments[8].WindowStart = 3 }, formatRange(0, 8), "3.ts"},
		"a new broadcast":            {func(l *segment.Listing) { l.Segments[2].Discontinuity = true }, formatRange(4, 8), "2.ts | 3.ts"},
		"a gap of the rendition":     {func(l *segment.Listing) { l.Segments[2].IsGap = true }, formatRange(4, 10), "2.ts | 4.ts"},
		"a rendition":                {func(l *segment.Listing) { l.Segments[2].Renditions = renditions }, formatRange(4, 8) + "&rendition=low", "2.ts 3.ts?rendition=low"},
		"a repair in the range":      {removeFifth, formatRange(9, 11), "status 503"},
		"a repair outside the range": {removeFifth, formatRange(4, 8), "2.ts 3.ts"},
		"up to the end of a prefix":  {keepPrefix, formatRange(0, 20), "1.ts 2.ts 3.ts 4.ts 5.ts 6.ts 7.ts 8.ts 9.ts"},
		"beyond the end of a prefix": {keepPrefix, formatRange(0, 21), "status 503"},
		"a prefix without an end":    {keepPrefix, "start=1970-01-01T00:00:17Z", "status 503"},
		"an unknown predecessor": {func(l *segment.Listing) {
			removeFifth(l)
			l.Segments[4].PreviousNumber = 4
		}, formatRange(9, 11), "status 503"},
		"a change to MP4": {func(l *segment.Listing) {
			for index := 2; index < 9; index++ {
				l.Segments[index].ContentType, l.Segments[index].Discontinuity = media.ContentTypeMP4, index%2 == 0
			}
		}, formatRange(0, 12), "3/init.mp4 3.m4s 4.m4s | 5/init.mp4 5.m4s"},
	} {
		window := newWindow()
		test.change(&window.listing)
		if actual := describeClip(newHandler(window), test.query); actual != test.expected {
			t.Errorf("%s: clip = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestRequestsShareOnlyAListingThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newWindow()
		handler := newHandler(window)
		var requests sync.WaitGroup
		for index := range 100 {
			requests.Go(func() {
				time.Sleep(time.Duration(index) * minListInterval / 100)
				describeClip(handler, formatRange(4, 8))
			})
		}
		if requests.Wait(); window.listCount.Load() != 2 {
			t.Errorf("listing count = %d, expected one for the first request and one for all others", window.listCount.Load())
		}
	})
}

func FuzzParseRange(f *testing.F) {
	f.Add("2027-01-09T20:16:27.424Z", "2027-01-09t22:16:27 01:00")
	f.Fuzz(func(t *testing.T, startText, endText string) {
		if start, end, err := parseRange(url.Values{"start": {startText}, "end": {endText}}); err == nil && !end.After(start) {
			t.Errorf("range = %v to %v, expected an error", start, end)
		}
	})
}
