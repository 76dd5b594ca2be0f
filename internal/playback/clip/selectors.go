package clip

import (
	"context"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// selectorTable counts the requests of each stream and selector, until minListInterval after their ends. The zero value is empty.
type selectorTable struct {
	mu            sync.Mutex
	requestCounts map[string]map[string]int
}

// admitSelector returns nil if stream has the requests of as many other selectors as a broadcast can have renditions.
func (t *selectorTable) admitSelector(stream, selector string) (release func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := t.requestCounts[stream]
	if counts[selector] == 0 && len(counts) >= segment.MaxRenditionCount {
		return nil
	}
	if t.requestCounts == nil {
		t.requestCounts = make(map[string]map[string]int)
	}
	if counts == nil {
		counts = make(map[string]int)
		t.requestCounts[stream] = counts
	}
	counts[selector]++
	return func() {
		time.AfterFunc(minListInterval, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			if counts[selector]--; counts[selector] == 0 {
				delete(counts, selector)
			}
			if len(counts) == 0 {
				delete(t.requestCounts, stream)
			}
		})
	}
}

// listRendition is shareListing with a bound on the listings that invented selectors cause. Beyond the limit of
// admitSelector, a selector gets its own only if the listing of the default rendition shows its name.
func (s *service) listRendition(ctx context.Context, stream, selector string) (segment.Listing, error) {
	if selector == "" {
		return s.shareListing(ctx, stream, "")
	}
	if release := s.selectors.admitSelector(stream, selector); release != nil {
		defer release()
		return s.shareListing(ctx, stream, selector)
	}
	listing, err := s.shareListing(ctx, stream, "")
	if slices.ContainsFunc(listing.Segments, func(listed segment.Info) bool {
		_, found := listed.Renditions.FindIndex(selector)
		return found
	}) {
		return s.shareListing(ctx, stream, selector)
	}
	// The selector resolves to each listed segment, but may name a rendition of a broadcast whose default one has no whole segment.
	listing.IsComplete, listing.IsPrefix = false, false
	return listing, err
}
