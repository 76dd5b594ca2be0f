// Package logpb defines the messages that servers exchange for ingest.
package logpb

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/segment/segmentpb"
)

// EncodeSegment returns the wire form of header.
func EncodeSegment(header metadata.EntryHeader) *Segment {
	message := &Segment{
		Epoch:              header.Epoch,
		Number:             header.Number,
		PreviousNumber:     header.PreviousNumber,
		Discontinuity:      header.Discontinuity,
		DiscontinuityCount: header.DiscontinuityCount,
		DurationNanos:      int64(header.Duration),
		ContentType:        header.ContentType,
		Size:               int64(header.Size),
		Digest:             header.Digest[:],
		Checksum:           uint32(header.Checksum),
		BroadcastId:        header.BroadcastID,
		Index:              header.Index,
		RequestId:          header.RequestID,
		Timeline:           segmentpb.EncodeTimeline(header.Timeline),
		PositionOffset:     header.PositionOffset,
		EarlierEntryCount:  header.EarlierEntryCount,
		PartCount:          uint32(header.PartCount),
		Renditions:         header.Renditions.String(),
		RenditionIndex:     uint32(header.RenditionIndex),
		IsGap:              header.IsGap,
		FollowsGap:         header.FollowsGap,
		BodyOffset:         int64(header.BodyOffset),
	}
	if header.Multiplex != nil {
		encodeMultiplex(*header.Multiplex, message)
	}
	for _, part := range header.Parts {
		message.Parts = append(message.Parts, &Part{
			Index: uint32(part.Index), DurationNanos: int64(part.Duration), Size: int64(part.Size), Digest: part.Digest[:],
			IsIndependent: part.IsIndependent, IsLast: part.IsLast, RequestId: part.RequestID,
		})
	}
	if open := header.Open; open != nil {
		message.Open = &OpenSegment{
			Sha256State: open.Hash.SHA256, CrcState: open.Hash.CRC, PreviousSize: int64(open.PreviousSize),
			PreviousDurationNanos: int64(open.PreviousDuration),
		}
	}
	return message
}

// DecodeSegment is the inverse of EncodeSegment. A nil message gives a header with Number 0.
func DecodeSegment(message *Segment) metadata.EntryHeader {
	header := metadata.EntryHeader{
		Multiplex: decodeMultiplex(message),
		Section: metadata.Section{
			Info: segment.Info{
				Number:             message.GetNumber(),
				PreviousNumber:     message.GetPreviousNumber(),
				Discontinuity:      message.GetDiscontinuity(),
				DiscontinuityCount: message.GetDiscontinuityCount(),
				Duration:           time.Duration(message.GetDurationNanos()),
				ContentType:        message.GetContentType(),
				Size:               int(message.GetSize()),
				Checksum:           segment.Checksum(message.GetChecksum()),
				PartCount:          int(message.GetPartCount()),
				Timeline:           segmentpb.DecodeTimeline(message.GetTimeline()),
				IsGap:              message.GetIsGap(),
				FollowsGap:         message.GetFollowsGap(),
			},
			Epoch:             message.GetEpoch(),
			BroadcastID:       message.GetBroadcastId(),
			Index:             message.GetIndex(),
			RequestID:         message.GetRequestId(),
			PositionOffset:    message.GetPositionOffset(),
			EarlierEntryCount: message.GetEarlierEntryCount(),
			BodyOffset:        int(message.GetBodyOffset()),
		},
	}
	header.Renditions, _ = segment.ParseRenditions(message.GetRenditions()) // The owner has validated the list.
	header.RenditionIndex = int(message.GetRenditionIndex())
	for _, part := range message.GetParts() {
		info := segment.PartInfo{
			Index: int(part.Index), Duration: time.Duration(part.DurationNanos), Size: int(part.Size),
			IsIndependent: part.IsIndependent, IsLast: part.IsLast,
		}
		copy(info.Digest[:], part.Digest)
		header.Parts = append(header.Parts, metadata.PartRecord{PartInfo: info, RequestID: part.RequestId})
	}
	if open := message.GetOpen(); open != nil {
		header.Open = &metadata.OpenSegment{
			Hash:         segment.HashState{SHA256: open.Sha256State, CRC: open.CrcState},
			PreviousSize: int(open.PreviousSize), PreviousDuration: time.Duration(open.PreviousDurationNanos),
		}
	}
	copy(header.Digest[:], message.GetDigest())
	return header
}

func encodeMultiplex(multiplex metadata.Multiplex, message *Segment) {
	for _, tail := range multiplex.Tails {
		message.RenditionTails = append(message.RenditionTails, EncodeSegment(metadata.EntryHeader{Section: tail}))
	}
	for _, pending := range multiplex.Pending {
		message.PendingNumbers = append(message.PendingNumbers, &PendingNumber{
			Number: pending.Number, Index: pending.Index, StartPosition: pending.StartPosition, ClosePosition: pending.ClosePosition,
			Discontinuity: pending.Discontinuity, DiscontinuityCount: pending.DiscontinuityCount, ProgramTimeNanos: pending.ProgramTimeNanos,
			ContentType: pending.ContentType, DurationNanos: int64(pending.Duration), IsComplete: pending.IsComplete,
		})
	}
}

func decodeMultiplex(message *Segment) *metadata.Multiplex {
	if len(message.GetRenditionTails()) == 0 {
		return nil
	}
	multiplex := &metadata.Multiplex{}
	for _, tail := range message.RenditionTails {
		multiplex.Tails = append(multiplex.Tails, DecodeSegment(tail).Section)
	}
	for _, pending := range message.PendingNumbers {
		multiplex.Pending = append(multiplex.Pending, metadata.PendingNumber{
			Number: pending.Number, Index: pending.Index, StartPosition: pending.StartPosition, ClosePosition: pending.ClosePosition,
			Discontinuity: pending.Discontinuity, DiscontinuityCount: pending.DiscontinuityCount, ProgramTimeNanos: pending.ProgramTimeNanos,
			ContentType: pending.ContentType, Duration: time.Duration(pending.DurationNanos), IsComplete: pending.IsComplete,
		})
	}
	return multiplex
}

// EncodeCheckpoint returns the stored form of checkpoint.
func EncodeCheckpoint(checkpoint metadata.Checkpoint) *Checkpoint {
	return &Checkpoint{WriterId: checkpoint.Writer.ID, MinNumber: checkpoint.Writer.MinNumber, Revision: checkpoint.Revision}
}

// DecodeCheckpoint is the inverse of EncodeCheckpoint. A nil message gives the zero Checkpoint.
func DecodeCheckpoint(message *Checkpoint) metadata.Checkpoint {
	return metadata.Checkpoint{
		Writer: metadata.Writer{ID: message.GetWriterId(), MinNumber: message.GetMinNumber()}, Revision: message.GetRevision(),
	}
}

// EncodeRoute returns the servers that record names.
func EncodeRoute(record metadata.StreamRecord) *Route {
	route := &Route{Epoch: record.Epoch}
	if !record.Retired {
		route.Owner, route.Backup = string(record.Owner.ID), string(record.Backup.ID)
		for _, id := range record.FormerHolders {
			route.FormerHolders = append(route.FormerHolders, string(id))
		}
	}
	return route
}

// EncodeProblem returns the wire form of problem, or nil for nil.
func EncodeProblem(problem *api.Problem) *Problem {
	if problem == nil {
		return nil
	}
	return &Problem{
		Status:          int32(problem.Status),
		Type:            string(problem.Type),
		Detail:          problem.Detail,
		RetryAfterNanos: int64(problem.RetryAfter),
	}
}

// DecodeProblem is the inverse of EncodeProblem for a message that is not nil.
func DecodeProblem(message *Problem) *api.Problem {
	return api.NewProblem(int(message.Status), api.ProblemType(message.Type), "%s", message.Detail).
		WithRetryAfter(time.Duration(message.RetryAfterNanos))
}

// ListEntries returns the entries whose bodies r.Body joins, ascending. It is empty unless r has READ_STATUS_STORED.
func (r *ReadResponse) ListEntries() (headers []metadata.EntryHeader) {
	for _, earlier := range r.GetEarlierEntries() {
		headers = append(headers, DecodeSegment(earlier))
	}
	if r.GetSegment() != nil {
		headers = append(headers, DecodeSegment(r.Segment))
	}
	return headers
}
