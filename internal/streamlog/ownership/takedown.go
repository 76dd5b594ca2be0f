package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// BuildTakedownRecord returns the retired successor of record, without a window. It needs no seal,
// because it closes every number and position that the holders may still assign.
func BuildTakedownRecord(record metadata.StreamRecord) metadata.StreamRecord {
	confirmPresumedEnd(&record)
	endBroadcast(&record)
	lastNumber := max(record.ReservedLimit+1, record.GetFirstPosition()) - 1
	return metadata.StreamRecord{
		Stream: record.Stream, Retired: true, Epoch: record.Epoch + 1, EndedBroadcasts: record.EndedBroadcasts,
		ReservedLimit: lastNumber, ExpiredThrough: lastNumber, FirstNumber: lastNumber + 1,
		TakedownEpoch: record.Epoch + 1, TakenDownThrough: lastNumber,
		Playlist: metadata.PlaylistState{
			SequenceOffset: record.Playlist.SequenceOffset, ReservedSequenceLimit: record.Playlist.ReservedSequenceLimit,
		},
	}
}

// RefreshRecord reads the record of a stream again, if the server has any state of it.
func (n *Node) RefreshRecord(now time.Time, name string) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	if s != nil {
		s.access.requestRead()
	}
	n.endEvent(s)
}

// SealEpoch stops this server's saves in epoch and all earlier ones, which a takedown has closed. It needs no metadata store.
func (n *Node) SealEpoch(now time.Time, name string, epoch uint64) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	if s != nil && s.role != roleNone && s.record.Epoch <= epoch {
		s.sealEpoch(ReasonFailover)
	}
	n.endEvent(s)
}

// IsEpochSealed reports whether this process will save no further segment in epoch.
func (n *Node) IsEpochSealed(name string, epoch uint64) bool {
	s := n.streamsByName[name]
	return s != nil && (s.record.Epoch > epoch || s.record.Epoch == epoch && !s.isOpen())
}

// HasStreamState reports whether this process could enter an epoch of a stream without reading its record.
func (n *Node) HasStreamState(name string) bool { return n.streamsByName[name] != nil }

// VoteForForcedFailover is a ForcedFailoverVoteRequest of a directory node. It reports whether this process has voted.
func (n *Node) VoteForForcedFailover(now time.Time, name string, epoch uint64) bool {
	n.beginEvent(now)
	return n.voteForForcedFailover(name, epoch)
}

// DeleteRetained deletes the segments of earlier generations up to lastNumber, which no record would remove.
func (n *Node) DeleteRetained(name string, lastNumber uint64) {
	n.deleteRetainedEntries(func(key streamPosition) bool { return key.stream == name && key.position <= lastNumber })
}
