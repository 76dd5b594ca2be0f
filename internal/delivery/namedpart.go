package delivery

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

// partUsage is what a slot has received of one segment as named parts.
type partUsage struct {
	number uint64
	// isSent is by the index of the part.
	isSent [segment.MaxPartCount / 64]uint64
}

// claimPart records a request for a part. The parts of one segment together cost the credit of that segment, in any order.
// It requires s.mu.
func (s *slot) claimPart(now time.Time, number uint64, index int) bool {
	word, bit := index/64, uint64(1)<<(index%64)
	if s.namedParts == nil || s.namedParts.number != number || s.namedParts.isSent[word]&bit != 0 {
		if !s.history.ClaimSegment(now, number) {
			return false
		}
		if s.namedParts == nil || number > s.namedParts.number {
			s.namedParts = &partUsage{number: number}
		}
	}
	if s.namedParts.number == number {
		s.namedParts.isSent[word] |= bit
	}
	return true
}

// FetchPart returns a saved part of the session's stream. It waits for one that may be next, and returns within
// timeouts.HoldTime of the request. The error is segment.ErrNotSaved if the segment has no such part.
func (s *Session) FetchPart(ctx context.Context, number uint64, index int) (*segment.Part, error) {
	for {
		snapshot := s.audience.replica.GetSnapshot()
		if snapshot.Open.GetNumber() == number && index < len(snapshot.Open.Parts) && snapshot.Open.Info.IsSelectedBy(s.getSelector()) {
			return snapshot.Open.Parts[index], nil
		}
		if newest := snapshot.GetNewest(); newest != nil && number <= newest.Number {
			break
		} else if snapshot.IsFinal || newest != nil && number > newest.Number+MaxReloadLead {
			return nil, segment.ErrNotSaved
		}
		if err := s.waitForChange(ctx, snapshot.PartsChanged, s.getHoldDeadline()); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			return nil, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
				"server %s has not received part %d of segment %d of stream %s",
				s.service.options.Self.ID, index, number, s.Stream).WithRetryAfter(time.Second)
		}
	}
	whole, err := s.FetchSegment(ctx, number)
	if err != nil {
		return nil, err
	}
	if index >= len(whole.Parts) {
		return nil, segment.ErrNotSaved
	}
	offset := 0
	for _, earlier := range whole.Parts[:index] {
		offset += earlier.Size
	}
	return &segment.Part{
		PartInfo: whole.Parts[index], Segment: whole.Info, SavedAt: whole.SavedAt, Body: whole.Body[offset:][:whole.Parts[index].Size],
	}, nil
}

// WritePart is WriteSegment for a result of FetchPart.
func (s *Session) WritePart(ctx context.Context, writer http.ResponseWriter, requested *segment.Part) error {
	body := &segment.Segment{Info: requested.Segment, SavedAt: requested.SavedAt, Body: requested.Body}
	body.Digest, body.Duration = requested.Digest, requested.Duration
	writer.Header()[api.HeaderPart] = []string{strconv.Itoa(requested.Index)}
	return s.writeNamedBody(ctx, writer, body, requested.IsLast, func(served *slot) bool {
		return served.claimPart(time.Now(), body.Number, requested.Index)
	})
}

// PlaylistPosition is what a blocking reload waits for.
type PlaylistPosition struct {
	// Rendition is SessionRequest.Rendition.
	Rendition     string
	MediaSequence uint64
	// PartCount is the number of that segment's parts, or 0 for the whole segment.
	PartCount int
}

// IsListed reports whether a playlist of snapshot, which must have a segment, reaches p. A part beyond the last one of its
// segment stands for the first of the next (draft-pantos-hls-rfc8216bis, 6.2.5.2).
func (p PlaylistPosition) IsListed(snapshot *replica.Snapshot) bool {
	newest, open := snapshot.GetNewest(), snapshot.GetOpenSuccessor()
	switch sequence := newest.GetMediaSequence(); {
	case p.PartCount == 0 || p.MediaSequence < sequence:
		return p.MediaSequence <= sequence
	case p.MediaSequence == sequence:
		return open != nil || newest.PartCount == 0 || p.PartCount <= newest.PartCount
	default:
		return p.MediaSequence == sequence+1 && open != nil && p.PartCount <= len(open.Parts)
	}
}
