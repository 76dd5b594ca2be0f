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
	// listedNumber is the highest number of any listing, even one whose copy has failed. vanishedNumber is its value
	// before the latest listing that began above it.
	listedNumber, vanishedNumber uint64
}

// addListedNumbers takes each listing, before its copy.
func (e *tailEvidence) addListedNumbers(segments []client.WindowSegment) {
	if len(segments) == 0 {
		return
	}
	if e.listedNumber < segments[0].Number {
		e.vanishedNumber = e.listedNumber
	}
	e.listedNumber = max(e.listedNumber, segments[len(segments)-1].Number)
}

// addListing takes a complete listing, whose request has begun at startedAt.
func (e *tailEvidence) addListing(listing client.WindowListing, startedAt time.Time) {
	switch count := len(listing.Segments); {
	case count > 0 && listing.Segments[count-1].Number != e.newestNumber:
		e.newestNumber, e.firstSeenAt, e.idleAt = listing.Segments[count-1].Number, startedAt, time.Time{}
	case count > 0 && startedAt.Sub(e.firstSeenAt) >= minIdleTime, count == 0 && e.isIdle():
		e.idleAt = startedAt
	}
}

// isIdle reports whether each segment after newestNumber is still in the window.
func (e *tailEvidence) isIdle() bool { return time.Since(e.idleAt) < maxPollGap }
