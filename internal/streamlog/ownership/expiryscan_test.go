package ownership

import (
	"math/rand/v2"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

type discardingEffects struct{ Effects }

func (discardingEffects) DeleteEntry(segmentlog.Key) {}

func saveTestEntry(s *stream, position uint64, retention time.Duration) {
	header := metadata.EntryHeader{Section: metadata.Section{Epoch: 1, Index: position}}
	header.Number, header.WindowStart = position, s.window.unlistedThrough+1
	added := newEntry(s.node.now, header, true)
	added.durable = true
	added.startRetention(s.node.now.Add(retention))
	s.window.addEntry(added)
	s.tail = header
}

func newExpiringStream() *stream {
	s := newTestStream()
	s.role, s.node.now, s.node.effects = roleOwner, time.Now(), discardingEffects{}
	return s
}

func TestExpiryScanOfTheOldestEntriesEqualsAFullScan(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newExpiringStream(), rand.New(rand.NewPCG(seed, 0))
		w := &s.window
		for position := uint64(1); position < 1000; position++ {
			s.node.now = s.node.now.Add(time.Second)
			retention := Retention
			switch random.IntN(200) {
			case 0: // As for an entry that a repair has fetched.
				retention = time.Duration(random.Int64N(int64(Retention)))
			case 1:
				w.extendRetention(s.node.now, position-uint64(random.IntN(int(position))))
			case 2:
				if lost := w.byPosition[position-uint64(random.IntN(int(position)))]; lost != nil {
					w.deleteEntry(lost)
				}
			}
			saveTestEntry(s, position, retention)
			expectedDue, expectedUnlisted := w.expiredThrough, w.unlistedThrough
			for _, e := range w.byPosition {
				if s.node.now.After(e.expiresAt) {
					expectedDue = max(expectedDue, e.Number)
				}
				if s.node.now.Add(unlistMargin).After(e.expiresAt) {
					expectedUnlisted = max(expectedUnlisted, e.Number)
				}
			}
			if due := w.findDuePosition(s.node.now); due != expectedDue || w.unlistedThrough != expectedUnlisted {
				t.Fatalf("seed %d: due %d and unlisted %d, expected %d and %d", seed, due, w.unlistedThrough, expectedDue, expectedUnlisted)
			}
			w.expireThrough(expectedDue)
			for key := range w.entries {
				if key.position <= expectedDue {
					t.Fatalf("seed %d: the window has %v, expected no position up to %d", seed, key, expectedDue)
				}
			}
		}
	}
}

// BenchmarkFullWindows measures one save and two expiry scans of each of 1,000 owned streams, whose windows exceed the CPU's caches.
func BenchmarkFullWindows(b *testing.B) {
	streams := make([]*stream, 1000)
	for index := range streams {
		streams[index] = newExpiringStream()
	}
	runSegment := func() {
		for _, s := range streams {
			saveTestEntry(s, s.tail.Number+1, Retention)
		}
		for range DefaultDuration / expiryScanInterval {
			for _, s := range streams {
				s.node.now = s.node.now.Add(expiryScanInterval)
				s.window.expireDueEntries()
			}
		}
	}
	for range Retention/DefaultDuration + 10 {
		runSegment()
	}
	for b.Loop() {
		runSegment()
	}
}
