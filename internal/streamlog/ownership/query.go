package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// ClassifyNumber returns what record proves about number: segment.ErrExpired, segment.ErrNotSaved
// or, if only a holder can tell, nil. ErrNotSaved holds only as long as record is current.
func ClassifyNumber(record metadata.StreamRecord, number uint64) error {
	if number == 0 || number <= record.ExpiredThrough {
		return segment.ErrExpired
	}
	if number < record.FirstNumber {
		if _, found := record.FindRange(number); !found {
			return segment.ErrExpired
		}
	} else if record.BroadcastID == "" || number > record.Ceiling {
		return segment.ErrNotSaved
	}
	return nil
}

// LookUpSegment returns what this server knows about a number. The response has no body.
func (n *Node) LookUpSegment(now time.Time, name string, number uint64) *logpb.ReadResponse {
	n.beginEvent(now)
	if retained := n.retainedEntries[streamPosition{name, number}]; retained != nil && retained.durable {
		return newStoredResponse(now, retained)
	}
	s, response := n.streamsByName[name], &logpb.ReadResponse{}
	if s == nil {
		return response
	}
	stored := s.window.byPosition[number]
	_, isInRange := s.record.FindRange(number)
	switch {
	case stored != nil:
		response = newStoredResponse(now, stored)
	case s.role == roleNone:
	case number <= s.window.expiredThrough && s.detector.isCurrent(), number < s.record.FirstNumber && !isInRange:
		response.Status = logpb.ReadStatus_READ_STATUS_EXPIRED
	case number >= s.getNextPosition() && s.isOpen() && s.detector.isTrusted():
		response.Status = logpb.ReadStatus_READ_STATUS_ABOVE_TAIL
	}
	response.Route = logpb.EncodeRoute(s.record)
	return response
}

func newStoredResponse(now time.Time, stored *entry) *logpb.ReadResponse {
	return &logpb.ReadResponse{
		Status: logpb.ReadStatus_READ_STATUS_STORED, Segment: logpb.EncodeSegment(stored.SegmentRecord), AgeNanos: int64(now.Sub(stored.savedAt)),
	}
}

// DescribeStream returns the route and the state of repair, and with listSegments also the intact
// segments in ascending order.
func (n *Node) DescribeStream(now time.Time, name string, listSegments bool) *logpb.DescribeResponse {
	n.beginEvent(now)
	s := n.streamsByName[name]
	if s == nil {
		return &logpb.DescribeResponse{}
	}
	response := &logpb.DescribeResponse{Route: logpb.EncodeRoute(s.record), Current: s.detector.isCurrent(), IsHolder: s.role != roleNone}
	if s.role != roleNone {
		response.MissingCount = int64(len(s.repair.listMissing()))
	}
	if listSegments {
		for _, number := range slices.Sorted(maps.Keys(s.window.byPosition)) {
			if stored := s.window.byPosition[number]; stored.isIntact() {
				response.Segments = append(response.Segments, logpb.EncodeSegment(stored.SegmentRecord))
			}
		}
	}
	return response
}

// GetRecord returns the newest record of a stream that this server knows, or the zero record.
func (n *Node) GetRecord(name string) metadata.StreamRecord {
	if s := n.streamsByName[name]; s != nil {
		return s.record
	}
	return metadata.StreamRecord{}
}

// ListStreams returns the streams that this server holds or stores segments of, ascending.
func (n *Node) ListStreams() []string {
	var names []string
	for _, s := range n.streams {
		if s.role != roleNone || len(s.window.entries) > 0 {
			names = append(names, s.name)
		}
	}
	return names
}

// Summary counts the state of a Node.
type Summary struct {
	// StateCount includes the streams that the server does not hold.
	StateCount    int
	OwnedCount    int
	BackedUpCount int
	EntryCount    int
	// AssignmentCount is the number of epochs whose newest assignment the server keeps.
	AssignmentCount int
	// UnrepairedCount is the number of segments that the server lacks, or holds while its partner
	// has failed.
	UnrepairedCount int
	// RepairAge is the longest time for which one stream has contributed to UnrepairedCount.
	RepairAge time.Duration
}

// GetCopyBps returns the sum of the declared bitrates that the server sends to backups.
func (n *Node) GetCopyBps() (copyBps int64) {
	for _, s := range n.streams {
		if s.role == roleOwner && s.record.Live {
			copyBps += s.record.BitrateBps
		}
	}
	return copyBps
}

// GetSummary returns the current counts.
func (n *Node) GetSummary() Summary {
	summary := Summary{StateCount: len(n.streams), EntryCount: len(n.retainedEntries)}
	for _, known := range n.assignments {
		summary.AssignmentCount += len(known)
	}
	for _, s := range n.streams {
		summary.EntryCount += len(s.window.entries)
		if missingCount := s.repair.countMissing(); missingCount > 0 {
			summary.UnrepairedCount += missingCount
			summary.RepairAge = max(summary.RepairAge, n.now.Sub(s.repair.startedAt))
		}
		if s.role != roleNone && s.detector.hasPartnerFailed() {
			summary.UnrepairedCount += len(s.window.byPosition)
			if s.coordinator.transition != nil {
				summary.RepairAge = max(summary.RepairAge, n.now.Sub(s.coordinator.transition.startedAt))
			}
		}
		switch s.role {
		case roleOwner:
			summary.OwnedCount++
		case roleBackup:
			summary.BackedUpCount++
		}
	}
	return summary
}
