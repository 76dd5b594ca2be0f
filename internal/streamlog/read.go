package streamlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// readTimeout covers one takeover, and leaves 100 ms to send the answer that a client is promised within 2.5 s.
	readTimeout = 2400 * time.Millisecond
	// readHedgeDelay is the silence of one holder after which the next is asked too.
	readHedgeDelay = 400 * time.Millisecond
	readRetryDelay = 200 * time.Millisecond
	// maxRecordLookups bounds the load that unauthenticated fetches put on the metadata store.
	maxRecordLookups    = 8
	recordLookupTimeout = time.Second
)

// ReadRenditionSegment returns a segment of the window in the rendition that selector resolves to, from whichever server
// stores it. A gap is a segment with IsGap. Its error is segment.ErrNotSaved or segment.ErrExpired only if that is certain.
func (s *Service) ReadRenditionSegment(ctx context.Context, stream, selector string, number uint64) (*segment.Segment, error) {
	if s.isTakenDown(stream, number) {
		return nil, segment.ErrExpired
	}
	return s.readSegment(ctx, &logpb.ReadRequest{Stream: stream, Rendition: selector, Number: number})
}

// ReadPart is ReadRenditionSegment for one part. A segment that was uploaded whole is its own part 0.
func (s *Service) ReadPart(ctx context.Context, stream string, number uint64, index int) (*segment.Part, error) {
	return s.ReadRenditionPart(ctx, stream, "", number, index)
}

// ReadRenditionPart is ReadPart in the rendition that selector resolves to. A gap has no part, so its error is segment.ErrExpired.
func (s *Service) ReadRenditionPart(ctx context.Context, stream, selector string, number uint64, index int) (*segment.Part, error) {
	if s.isTakenDown(stream, number) || index < 0 || index >= segment.MaxPartCount {
		return nil, segment.ErrExpired
	}
	read, err := s.readSegment(ctx, &logpb.ReadRequest{Stream: stream, Rendition: selector, Number: number, PartIndex: new(uint32(index))})
	if err != nil {
		return nil, err
	}
	return &segment.Part{PartInfo: read.Parts[0], Segment: read.Info, SavedAt: read.SavedAt, Body: read.Body}, nil
}

// decodeStored returns the target of request. For a part, the result has only that part, and the Info of segment.Part.Segment.
func decodeStored(request *logpb.ReadRequest, response *logpb.ReadResponse, savedAt time.Time) *segment.Segment {
	entries := response.ListEntries()
	newest := entries[len(entries)-1]
	if request.PartIndex != nil {
		parts := newest.SplitBody(response.Body, savedAt)
		part := parts[int(*request.PartIndex)-parts[0].Index]
		return &segment.Segment{Info: part.Segment, SavedAt: savedAt, Body: part.Body, Parts: []segment.PartInfo{part.PartInfo}}
	}
	whole := &segment.Segment{Info: newest.Info, SavedAt: savedAt, Body: response.Body}
	for _, stored := range entries {
		for _, part := range stored.Parts {
			whole.Parts = append(whole.Parts, part.PartInfo)
		}
	}
	return whole
}

// IsSegmentStored reports whether ReadRenditionSegment finds the segment on this server.
func (s *Service) IsSegmentStored(stream string, number uint64) bool {
	return s.lookUpSegment(&logpb.ReadRequest{Stream: stream, Number: number}).Segment != nil
}

// readAnswer is the answer of one server or, with an empty server, of the metadata store.
type readAnswer struct {
	server         string
	askedAt        time.Time
	response       *logpb.ReadResponse // Nil if the server did not answer.
	classification error               // What the record proves about the number.
}

// readSegment asks one server after another without cancelling the slow ones. When all have been
// asked, it reads the record and starts again.
func (s *Service) readSegment(ctx context.Context, request *logpb.ReadRequest) (*segment.Segment, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()

	answers, startedAt := make(chan readAnswer), time.Now()
	inFlight, asked := make(map[string]bool), make(map[string]bool)
	aboveTailEpochs := make(map[string]uint64)
	route, round := s.findRoute(ctx, request.Stream), 0
	for {
		servers := append(s.listReadSources(route), "")
		mayAnswer := func(id string) bool { return (inFlight[id] || !asked[id]) && s.isInOwnRegion(id) }
		if time.Since(startedAt) >= readHedgeDelay && s.options.Locator.IsIsolated() && !slices.ContainsFunc(servers, mayAnswer) {
			return nil, fmt.Errorf("region %q is cut off, and none of its servers has segment %d of stream %q",
				s.options.Self.Region, request.Number, request.Stream)
		}
		if index := slices.IndexFunc(servers, func(id string) bool { return !asked[id] && !inFlight[id] }); index >= 0 {
			server, isRetry := servers[index], round > 0
			asked[server], inFlight[server] = true, true
			calls.Go(func() {
				select {
				case answers <- s.askForSegment(ctx, server, request, isRetry):
				case <-ctx.Done():
				}
			})
		}

		var answer readAnswer
		select {
		case answer = <-answers:
		case <-time.After(readHedgeDelay):
			continue
		case <-ctx.Done():
			return nil, fmt.Errorf("no server of stream %q could tell about segment %d: %w", request.Stream, request.Number, ctx.Err())
		}
		delete(inFlight, answer.server)
		route = s.routes.mergeRoute(request.Stream, answer.response.GetRoute())
		if answer.classification != nil {
			return nil, answer.classification
		}
		if answer.server == "" {
			round++
			clear(asked)
		}
		switch response := answer.response; response.GetStatus() {
		case logpb.ReadStatus_READ_STATUS_STORED:
			return decodeStored(request, response, answer.askedAt.Add(-time.Duration(response.AgeNanos))), nil
		case logpb.ReadStatus_READ_STATUS_EXPIRED:
			return nil, segment.ErrExpired
		case logpb.ReadStatus_READ_STATUS_ABOVE_TAIL:
			// A later epoch needs a seal on one holder, so the word of both proves that there is none.
			own := response.Route
			aboveTailEpochs[answer.server] = own.Epoch
			if aboveTailEpochs[own.Owner] == own.Epoch && aboveTailEpochs[own.Backup] == own.Epoch {
				return nil, segment.ErrNotSaved
			}
		}
	}
}

func (s *Service) isInOwnRegion(id string) bool {
	member, found := s.options.Metadata.GetRoster().GetMember(cluster.NodeID(id))
	return found && member.Region == s.options.Self.Region
}

func (s *Service) askForSegment(ctx context.Context, server string, request *logpb.ReadRequest, isRetry bool) readAnswer {
	answer := readAnswer{server: server, askedAt: time.Now()}
	mayBeRetained := s.mayBeRetained(request.Number) // No record or holder can then prove its absence.
	if server != "" {
		answer.response = s.callReadSegment(ctx, server, request)
		if mayBeRetained && answer.response.GetSegment() == nil {
			answer.response = &logpb.ReadResponse{Route: answer.response.GetRoute()}
		}
		return answer
	}
	if isRetry && !timing.SleepFor(ctx, readRetryDelay) {
		return answer
	}
	record, err := s.lookUpRecord(ctx, request.Stream)
	mayBeInterimCopy := isRetry && err == nil && ownership.ClassifyTarget(record, getTarget(request)) == nil
	if mayBeRetained || mayBeInterimCopy || errors.Is(err, metadata.ErrHistoryLost) {
		answer.response = s.readByHints(ctx, request)
		if answer.response != nil {
			return answer
		}
	}
	if err != nil {
		s.locateRoute(ctx, request.Stream)
		return answer
	}
	if !mayBeRetained {
		answer.classification = ownership.ClassifyTarget(record, getTarget(request))
	}
	if answer.classification == nil && isRetry {
		s.inspectStream(request.Stream)
	}
	return answer
}

// lookUpRecord reads the record of stream and caches its route.
func (s *Service) lookUpRecord(ctx context.Context, stream string) (metadata.StreamRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, recordLookupTimeout)
	defer cancel()
	if err := s.recordLookups.Acquire(ctx, 1); err != nil {
		return metadata.StreamRecord{}, err
	}
	defer s.recordLookups.Release(1)
	record, err := s.readRecord(ctx, stream)
	s.metrics.countMetadataCall("lookup", err)
	if err == nil {
		s.routes.mergeRoute(stream, logpb.EncodeRoute(record))
	}
	return record, err
}

// listReadSources returns the holders of route, the nearer one first, and then its former holders, those with a lease first.
func (s *Service) listReadSources(route *logpb.Route) []string {
	if route.GetOwner() == "" {
		return nil
	}
	roster := s.options.Metadata.GetRoster()
	getDistance := func(id string) float64 {
		member, _ := roster.GetMember(cluster.NodeID(id))
		if member.ID == s.options.Self.ID {
			return -1
		}
		return cluster.ComputeDistance(s.options.Self.Coordinates, member.Coordinates)
	}
	holders := []string{route.Owner, route.Backup}
	if getDistance(route.Backup) < getDistance(route.Owner) {
		slices.Reverse(holders)
	}
	var stopped []string // Each unresponsive server costs readHedgeDelay.
	for _, id := range route.FormerHolders {
		if member, _ := roster.GetMember(cluster.NodeID(id)); member.Live {
			holders = append(holders, id)
		} else {
			stopped = append(stopped, id)
		}
	}
	return append(holders, stopped...)
}
