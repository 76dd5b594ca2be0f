package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

// diskHealth tracks failed writes, and slow reads and writes.
type diskHealth struct {
	writes map[segmentlog.Key]time.Time // Start times of the writes in flight.
	// failedWrites has the time of each recent failed write of an entry. The entry may still appear after a restart.
	failedWrites map[segmentlog.Key]time.Time
	stalled      bool
	// stalledReadCount is the number of reads in flight that have taken ReadStallTimeout.
	stalledReadCount int
	backoff          time.Duration
	backoffUntil     time.Time
	// slowUntil ends the attempt to hand all streams over because their writes are slower than real time.
	slowUntil time.Time
	faults    diskFaults
	// hasFailedEntry is true once any entry has had a readFailure.
	hasFailedEntry bool
}

func (d *diskHealth) isHealthy(now time.Time) bool {
	return !d.stalled && !now.Before(d.backoffUntil) && !now.Before(d.slowUntil)
}

func (d *diskHealth) checkWrites(now time.Time) {
	maps.DeleteFunc(d.failedWrites, func(_ segmentlog.Key, failedAt time.Time) bool { return now.Sub(failedAt) > assignmentLifetime })
	d.stalled = d.stalledReadCount > 0
	for _, startedAt := range d.writes {
		d.stalled = d.stalled || now.Sub(startedAt) > writeTimeout
	}
}

// ReadStallTimeout is the duration of one disk read that makes a server hand its streams over.
const ReadStallTimeout = writeTimeout

// CountStalledReads adds delta to the number of reads in flight that have taken ReadStallTimeout.
func (n *Node) CountStalledReads(delta int) { n.disk.stalledReadCount += delta }

func (d *diskHealth) recordFailure(now time.Time, cause error) {
	d.faults.writeFault = describeWriteError(cause)
	if now.Before(d.backoffUntil) {
		return
	}
	if now.Sub(d.backoffUntil) > maxDiskBackoff {
		d.backoff = 0
	}
	d.backoff = min(max(2*d.backoff, minDiskBackoff), maxDiskBackoff)
	d.backoffUntil = now.Add(d.backoff)
}

// storeEntry starts the write of added, unless the window has an entry with its key that needs no body.
func (w *window) storeEntry(added *entry, body []byte) {
	n := w.stream.node
	if reserved := w.reserveEntry(added); reserved != nil {
		n.incoming.chargeBytes(int64(len(body)))
		w.writeEntry(w.getLogKey(reserved.getKey()), reserved, body)
	} else if existing := w.entries[added.getKey()]; existing.isWriting {
		n.repairWrites.expediteWrite(existing)
	}
}

// reserveEntry returns the entry of the window that the caller must write for added, or nil if that entry needs no body.
func (w *window) reserveEntry(added *entry) *entry {
	switch existing := w.entries[added.getKey()]; {
	case !existing.needsBody():
		return nil
	case existing != nil:
		added = existing
	default:
		w.addEntry(added)
	}
	added.isWriting = true
	return added
}

func (w *window) writeEntry(key segmentlog.Key, added *entry, body []byte) {
	s := w.stream
	header, err := (&logpb.StoredSegment{
		Segment: logpb.EncodeSegment(added.EntryHeader), Saved: added.saved, Checkpoint: logpb.EncodeCheckpoint(s.record.GetCheckpoint()),
		HolderEpoch: max(added.holderEpoch, s.record.Epoch),
	}).MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode segment %d of stream %q: %v", added.GetPosition(), s.name, err))
	}
	s.node.disk.writes[key] = s.node.now
	s.node.disk.faults.latestBodyBytes = cmp.Or(len(body), s.node.disk.faults.latestBodyBytes)
	s.node.effects.WriteEntry(segmentlog.Entry{Key: key, Metadata: header, Body: body})
}

// HandleWriteResult completes Effects.WriteEntry.
func (n *Node) HandleWriteResult(now time.Time, key segmentlog.Key, err error) {
	n.beginEvent(now)
	s := n.streamsByName[key.Stream]
	if key.Epoch == commitMarkerEpoch || s.appender.pending != nil && s.appender.pending.GetPosition() == key.Number {
		s.appender.appendLag.writeTime += now.Sub(n.disk.writes[key])
	}
	n.repairWrites.completeWrite(key, now.Sub(n.disk.writes[key]), n.lacksCPU())
	delete(n.disk.writes, key)
	if err != nil {
		n.disk.recordFailure(now, err)
	}
	if key.Epoch == commitMarkerEpoch {
		s.appender.handleCommitMarkerResult(key, err)
		n.endEvent(s)
		return
	}
	written := s.window.entries[entryKey{key.Epoch, key.Number}]
	written.isWriting = false
	if err == nil {
		written.readFailure, written.isUnsynced = readFailureNone, false
		s.window.markDurable(written)
	} else {
		n.disk.failedWrites[key] = now
		s.window.replaceEntry(written)
	}
	if written.durable {
		s.window.reconcileEntry(written)
	} else {
		delete(n.retainedEntries, streamPosition{s.name, written.GetPosition()})
		s.window.deleteEntry(written)
	}
	n.endEvent(s)
}

// HandleRecordWriteFailure reports that a write of ListHeldStreams has failed or stalled.
func (n *Node) HandleRecordWriteFailure(now time.Time, cause error) {
	n.beginEvent(now)
	n.disk.recordFailure(now, cause)
}

type readFailure uint8

const (
	readFailureNone readFailure = iota
	readFailureIO
	readFailureDamage
)

// HandleDamage reports that the entry with key has failed its checksum, or is not in the log.
func (n *Node) HandleDamage(now time.Time, key segmentlog.Key) {
	n.recordRead(now, key, readFailureDamage)
}

// HandleEntryRead reports the outcome of a read of the log.
func (n *Node) HandleEntryRead(now time.Time, key segmentlog.Key, err error) {
	switch {
	case err == nil:
		n.recordRead(now, key, readFailureNone)
	case errors.Is(err, segmentlog.ErrCorrupt), errors.Is(err, segmentlog.ErrNotFound):
		n.HandleDamage(now, key)
	default:
		n.disk.faults.readFault = diskReport{"fails reads" + formatErrno(err), now}
		n.recordRead(now, key, readFailureIO)
	}
}

// NeedsSuccessfulReads reports whether HandleEntryRead without an error can have an effect. It never becomes false again.
func (n *Node) NeedsSuccessfulReads() bool { return n.disk.hasFailedEntry }

// recordRead never deletes an entry: it may be the only copy, and the next read may succeed.
func (n *Node) recordRead(now time.Time, key segmentlog.Key, failure readFailure) {
	n.beginEvent(now)
	s := n.streamsByName[key.Stream]
	if s == nil || !s.window.isDurable(entryKey{key.Epoch, key.Number}) {
		if retained := n.retainedEntries[streamPosition{key.Stream, key.Number}]; retained != nil &&
			retained.durable && retained.Epoch == key.Epoch {
			retained.readFailure = failure // Another server then sends its copy.
			n.disk.hasFailedEntry = n.disk.hasFailedEntry || failure != readFailureNone
		}
		return
	}
	read := s.window.entries[entryKey{key.Epoch, key.Number}]
	if read.readFailure == failure {
		return
	}
	if read.readFailure == readFailureNone {
		s.window.replaceEntry(read)
	}
	read.readFailure, n.disk.hasFailedEntry = failure, true
	n.endEvent(s)
}

// replaceEntry makes a holder fetch an entry that no longer counts as a copy.
func (w *window) replaceEntry(lost *entry) {
	s := w.stream
	s.repair.outdated = true
	// The entry may reappear after a restart, so this epoch must not assign its position again.
	if s.appender.pending != nil && s.appender.pending.getKey() == lost.getKey() {
		s.sealEpoch(ReasonHandover)
	}
}

func (w *window) deleteEntry(deleted *entry) {
	s := w.stream
	w.removeEntry(deleted)
	// The window may have fetched a retained entry again. Both then are one entry of the log.
	if retained := s.node.retainedEntries[streamPosition{s.name, deleted.GetPosition()}]; retained == nil ||
		retained.getKey() != deleted.getKey() {
		s.node.deleteFromLog(s.name, deleted)
	}
}

func (w *window) getLogKey(key entryKey) segmentlog.Key {
	return segmentlog.Key{Stream: w.stream.name, Epoch: key.epoch, Number: key.position}
}
