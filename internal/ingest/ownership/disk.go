package ownership

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/segmentlog"
)

// diskHealth tracks failed and slow writes.
type diskHealth struct {
	writes       map[segmentlog.Key]time.Time // Start times of the writes in flight.
	stalled      bool
	backoff      time.Duration
	backoffUntil time.Time
}

func (d *diskHealth) isHealthy(now time.Time) bool {
	return !d.stalled && !now.Before(d.backoffUntil)
}

func (d *diskHealth) checkWrites(now time.Time) {
	d.stalled = false
	for _, startedAt := range d.writes {
		d.stalled = d.stalled || now.Sub(startedAt) > writeTimeout
	}
}

func (d *diskHealth) recordFailure(now time.Time) {
	if now.Before(d.backoffUntil) {
		return
	}
	if now.Sub(d.backoffUntil) > maxDiskBackoff {
		d.backoff = 0
	}
	d.backoff = min(max(2*d.backoff, minDiskBackoff), maxDiskBackoff)
	d.backoffUntil = now.Add(d.backoff)
}

// storeEntry starts the write of added, unless the window already has an entry with its key.
func (s *stream) storeEntry(added *entry, body []byte) {
	if !s.window.addEntry(added) {
		return
	}
	header, err := proto.Marshal(&ingestpb.StoredSegment{
		Segment: ingestpb.EncodeSegment(added.SegmentRecord), Saved: added.saved, Checkpoint: ingestpb.EncodeCheckpoint(s.record.GetCheckpoint()),
	})
	if err != nil {
		panic(fmt.Sprintf("encode segment %d of stream %q: %v", added.Number, s.name, err))
	}
	key := s.getLogKey(added.getKey())
	s.node.disk.writes[key] = s.node.now
	s.node.effects.WriteEntry(segmentlog.Entry{Key: key, Metadata: header, Body: body})
}

// HandleWriteResult completes Effects.WriteEntry.
func (n *Node) HandleWriteResult(now time.Time, key segmentlog.Key, err error) {
	n.beginEvent(now)
	delete(n.disk.writes, key)
	s := n.streamsByName[key.Stream]
	written := s.window.entries[entryKey{key.Epoch, key.Number}]
	if err == nil {
		s.window.markDurable(written)
		s.reconcileEntry(written)
	} else {
		n.disk.recordFailure(now)
		s.loseEntry(written)
	}
	n.endEvent(s)
}

// HandleDamage reports that the entry with key is unreadable. A holder fetches it again.
func (n *Node) HandleDamage(now time.Time, key segmentlog.Key) {
	n.beginEvent(now)
	s := n.openStream(key.Stream)
	if damaged := s.window.entries[entryKey{key.Epoch, key.Number}]; damaged != nil && damaged.durable {
		s.loseEntry(damaged)
	}
	n.endEvent(s)
}

// loseEntry forgets an entry that is not readable.
func (s *stream) loseEntry(lost *entry) {
	delete(s.node.retainedEntries, streamNumber{s.name, lost.Number})
	s.deleteEntry(lost)
	s.repair.outdated = true
	// The entry may reappear after a restart, so this epoch must not assign its number again.
	if s.pending != nil && s.pending.getKey() == lost.getKey() {
		s.sealEpoch(ReasonHandover)
	}
}

func (s *stream) deleteEntry(deleted *entry) {
	s.window.removeEntry(deleted)
	if s.node.retainedEntries[streamNumber{s.name, deleted.Number}] != deleted {
		s.node.effects.DeleteEntry(s.getLogKey(deleted.getKey()))
	}
}

func (s *stream) getLogKey(key entryKey) segmentlog.Key {
	return segmentlog.Key{Stream: s.name, Epoch: key.epoch, Number: key.number}
}
