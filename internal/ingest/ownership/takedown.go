package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// BuildTakedownRecord returns the retired successor of record, without a window. It needs no seal,
// because it closes every number that the holders may still assign.
func BuildTakedownRecord(record metadata.StreamRecord) metadata.StreamRecord {
	confirmPresumedEnd(&record)
	endBroadcast(&record)
	lastNumber := max(record.Ceiling+1, record.FirstNumber) - 1
	return metadata.StreamRecord{
		Stream: record.Stream, Retired: true, Epoch: record.Epoch + 1, EndedBroadcasts: record.EndedBroadcasts,
		Ceiling: lastNumber, ExpiredThrough: lastNumber, FirstNumber: lastNumber + 1,
	}
}

// RefreshRecord reads the record of a stream again, if the server has any state of it.
func (n *Node) RefreshRecord(now time.Time, name string) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	if s != nil {
		s.requestRead()
	}
	n.endEvent(s)
}

// DeleteRetained deletes the segments of earlier generations up to lastNumber, which no record would remove.
func (n *Node) DeleteRetained(name string, lastNumber uint64) {
	n.deleteRetainedEntries(func(key streamNumber) bool { return key.stream == name && key.number <= lastNumber })
}
