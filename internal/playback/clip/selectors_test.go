package clip

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

func TestInventedSelectorsCauseABoundedNumberOfListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newWindow()
		window.listing.Segments[8].Renditions, _ = segment.NewRenditions([]segment.Rendition{{Name: "high", BitrateBps: 2}, {Name: "low", BitrateBps: 1}})
		s := &service{window: window}
		var requests sync.WaitGroup
		for index := range 100 {
			time.Sleep(time.Millisecond)
			requests.Go(func() {
				listing, err := s.listRendition(context.Background(), "show", fmt.Sprint("invented", index))
				if isOwn := index < segment.MaxRenditionCount; err != nil || len(listing.Segments) != 9 || listing.IsComplete != isOwn {
					t.Errorf("request %d: %d segments, IsComplete %v, %v; expected 9 and %v", index, len(listing.Segments), listing.IsComplete, err, isOwn)
				}
			})
		}
		synctest.Wait()
		if listing, err := s.listRendition(t.Context(), "show", "low"); err != nil || !listing.IsComplete {
			t.Errorf("listing of an existing rendition has IsComplete %v and %v, expected a complete one", listing.IsComplete, err)
		}
		requests.Wait()
		if actual, expected := window.listCount.Load(), int64(segment.MaxRenditionCount+3); actual != expected {
			t.Errorf("listing count = %d, expected %d", actual, expected)
		}
		time.Sleep(2 * minListInterval)
		s.selectors.mu.Lock()
		defer s.selectors.mu.Unlock()
		if len(s.selectors.requestCounts) > 0 {
			t.Errorf("request counts = %v, expected none", s.selectors.requestCounts)
		}
	})
}
