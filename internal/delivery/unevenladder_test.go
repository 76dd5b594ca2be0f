package delivery

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// unevenLadder publishes the stream "ladder" on its holders a and b, one rendition at a time. Server c copies from them.
type unevenLadder struct {
	*fixture
	stateMu  sync.Mutex // Guards the fields below.
	location cluster.StreamLocation
	// previousNumber is the last one of the previous broadcast, and savedCounts has the numbers of each rendition since.
	previousNumber uint64
	savedCounts    []uint64
	// isDirectoryOutdated keeps later locations from the directory.
	isDirectoryOutdated bool
}

func (f *fixture) startUnevenLadder(names ...string) *unevenLadder {
	l := &unevenLadder{fixture: f, location: cluster.StreamLocation{Stream: "ladder", Owner: "a", Backup: "b"}}
	l.beginBroadcast(names...)
	peertest.StartService(f.t, func(ctx context.Context) error {
		for timing.SleepFor(ctx, timeouts.ProofInterval) {
			l.changeState(func() {})
		}
		return nil
	})
	return l
}

// changeState calls change, and publishes the resulting proofs.
func (l *unevenLadder) changeState(change func()) {
	l.stateMu.Lock()
	defer l.stateMu.Unlock()
	change()
	if !l.isDirectoryOutdated {
		l.ladderLocation.Store(new(l.location))
	}
	for index, count := range l.savedCounts {
		for _, id := range []cluster.NodeID{"a", "b"} {
			l.servers[id].options.Hub.PublishProof(l.location, segment.Proof{
				RenditionRef: segment.RenditionRef{Renditions: l.location.Renditions, RenditionIndex: index}, ValidAt: time.Now(),
				NewestNumber: l.previousNumber + count, Ended: !l.location.Live, IsStarting: l.location.Live && count == 0,
			})
		}
	}
}

// beginBroadcast requires that all renditions are level. The first of names is the default.
func (l *unevenLadder) beginBroadcast(names ...string) {
	var declared []segment.Rendition
	for index, name := range names {
		declared = append(declared, segment.Rendition{Name: name, BitrateBps: testBitrateBps - int64(index)})
	}
	l.changeState(func() {
		if len(l.savedCounts) > 0 {
			l.previousNumber += slices.Max(l.savedCounts)
		}
		l.savedCounts = make([]uint64, len(names))
		l.location.Renditions, _ = segment.NewRenditions(declared) // The names are valid.
		l.location.Epoch, l.location.Live, l.location.BitrateBps = l.location.Epoch+1, true, testBitrateBps
	})
}

func (l *unevenLadder) endLadderBroadcast() {
	l.changeState(func() { l.location.Epoch, l.location.Live = l.location.Epoch+1, false })
}

func (l *unevenLadder) saveContent(names ...string) {
	for _, name := range names {
		l.closeNumber(name, false)
	}
}

// closeNumber saves the next number of the rendition with name.
func (l *unevenLadder) closeNumber(name string, isGap bool) {
	l.changeState(func() {
		index, _ := l.location.Renditions.FindIndex(name)
		l.savedCounts[index]++
		number := l.previousNumber + l.savedCounts[index]
		saved := &segment.Segment{SavedAt: time.Now(), Info: segment.Info{
			Number: number, PreviousNumber: number - 1, Duration: segmentDuration, IsGap: isGap,
			RenditionRef: segment.RenditionRef{Renditions: l.location.Renditions, RenditionIndex: index},
		}}
		if !isGap {
			saved.Body = fmt.Appendf(nil, "%-*s", segmentSize, fmt.Sprint(name, " ", number))
			saved.Size, saved.Digest = len(saved.Body), sha256.Sum256(saved.Body)
		}
		l.mu.Lock()
		l.ladderSegments = append(l.ladderSegments, saved)
		l.mu.Unlock()
		for _, id := range []cluster.NodeID{"a", "b"} {
			l.servers[id].options.Hub.PublishSegment(l.location, saved)
		}
	})
}
