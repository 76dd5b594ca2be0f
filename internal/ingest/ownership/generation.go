package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/ingest/segmentlog"
	"bitlark.example/bitlark/internal/metadata"
)

type streamNumber struct {
	stream string
	number uint64
}

// DetachEntries separates the saved segments of earlier generations, whose numbers are at most
// numberFloor, from their streams. A restore has deleted their records, so a new record would expire
// them. They are served for one retention, without repair. The call must precede all other events.
func (n *Node) DetachEntries(numberFloor uint64) (streams []string) {
	for _, s := range n.streams {
		previousCount := len(n.detachedEntries)
		for number, e := range s.window.byNumber {
			if number <= numberFloor {
				s.window.removeEntry(e)
				n.detachedEntries[streamNumber{s.name, number}] = e
			}
		}
		if len(n.detachedEntries) > previousCount {
			streams = append(streams, s.name)
		}
	}
	return streams
}

func (n *Node) expireDetachedEntries() {
	if n.now.Sub(n.startedAt) <= Retention {
		return
	}
	for key, e := range n.detachedEntries {
		n.effects.DeleteEntry(segmentlog.Key{Stream: key.stream, Epoch: e.Epoch, Number: e.Number})
	}
	n.detachedEntries = nil
}

// ListCurrentRecords returns the records of the streams that this server owns and whose backup has
// recently confirmed the epoch.
func (n *Node) ListCurrentRecords(now time.Time) []metadata.StreamRecord {
	n.beginEvent(now)
	var records []metadata.StreamRecord
	for _, s := range n.streams {
		if s.role == roleOwner && s.isCurrent() {
			records = append(records, s.record)
		}
	}
	return records
}
