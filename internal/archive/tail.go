package archive

import (
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// minIdleTime without a new segment shows that a window which then vanishes has expired, and was not lost or taken down in use.
	minIdleTime = 30 * time.Second
	// maxPollGap is the longest time between two listings that cannot hide the save and the expiry of a segment.
	maxPollGap = segment.WindowDuration - 15*time.Second
)

// tailEvidence follows the end of the window, because the first segment of the next window names no predecessor.
type tailEvidence struct {
	// newestNumber has ended each listing since firstSeenAt, unless that was empty.
	newestNumber uint64
	firstSeenAt  time.Time
	// idleAt is the start of the latest poll that has shown that no segment follows newestNumber, or that of a new archive.
	idleAt time.Time
}

// addListing takes a complete listing, whose request has begun at startedAt.
func (e *tailEvidence) addListing(listing client.WindowListing, startedAt time.Time) {
	switch count := len(listing.Segments); {
	case count > 0 && listing.Segments[count-1].Number != e.newestNumber:
		*e = tailEvidence{newestNumber: listing.Segments[count-1].Number, firstSeenAt: startedAt}
	case count > 0 && startedAt.Sub(e.firstSeenAt) >= minIdleTime, count == 0 && e.isIdle():
		e.idleAt = startedAt
	}
}

// isIdle reports whether each segment after newestNumber is still in the window.
func (e *tailEvidence) isIdle() bool { return time.Since(e.idleAt) < maxPollGap }
