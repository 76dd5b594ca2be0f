package streamlog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

const (
	// queueTimeout is the longest wait of a request at its owner. It covers one takeover.
	queueTimeout = 4 * time.Second
	// forwardTime covers a round trip between regions and the caller's own egress queue.
	forwardTime = 500 * time.Millisecond
	// ownerAnswerTime is the time within which an owner answers a request that reaches it.
	ownerAnswerTime = queueTimeout + forwardTime
	// maxKeyLoadCount bounds the reads of a key for one call. A broadcast's start changes the record between two of them.
	maxKeyLoadCount = 3
)

var (
	errStopped     = errors.New("the server is shutting down")
	errKeyOutdated = errors.New("the cached key is older than the record")
)

// localHolder answers from the state of this server.
type localHolder struct{ service *Service }

func (h localHolder) SubmitUpload(ctx context.Context, request *logpb.SubmitRequest, _ ...grpc.CallOption) (*logpb.SubmitResponse, error) {
	for range maxKeyLoadCount {
		if response, err := h.submitWithCachedKey(ctx, request); !errors.Is(err, errKeyOutdated) {
			return response, err
		}
		if err := h.service.options.Metadata.LoadKey(ctx, request.Stream); err != nil {
			return nil, fmt.Errorf("load the key of stream %q: %w", request.Stream, err)
		}
	}
	return nil, fmt.Errorf("stream %q, after %d loads: %w", request.Stream, maxKeyLoadCount, errKeyOutdated)
}

func (h localHolder) submitWithCachedKey(ctx context.Context, request *logpb.SubmitRequest) (*logpb.SubmitResponse, error) {
	s := h.service
	if err := s.options.Metadata.VerifyKey(ctx, request.Stream, string(request.Key)); errors.Is(err, metadata.ErrInvalidKey) {
		// An earlier attempt of this request, here or at another server, may have started the broadcast.
		if currentID := s.getKnownRecord(request.Stream).BroadcastID; !request.End &&
			(currentID == request.BroadcastId || (request.Run != nil && strings.HasPrefix(currentID, request.BroadcastId))) {
			s.cancelStart(request.Stream, currentID)
		}
		return &logpb.SubmitResponse{Problem: logpb.EncodeProblem(api.NewInvalidKeyProblem(request.Stream))}, nil
	} else if err != nil {
		return nil, fmt.Errorf("verify the key of stream %q: %w", request.Stream, err)
	}
	renditions, err := segment.ParseRenditions(request.Renditions)
	if err != nil {
		return nil, fmt.Errorf("decode an upload of stream %q: %w", request.Stream, err)
	}
	outcomes := make(chan ownership.Outcome, 1)
	queued := ownership.Request{
		ID:          request.RequestId,
		Stream:      request.Stream,
		BroadcastID: request.BroadcastId,
		Kind:        decodeRequestKind(request),
		Run:         decodeRunFile(request.Run),
		Index:       request.Index,
		Deadline:    time.Now().Add(queueTimeout),
		IsKeyCurrent: func(revision int64) bool {
			return s.options.Metadata.IsKeyCurrent(request.Stream, string(request.Key), revision)
		},
		Respond: func(outcome ownership.Outcome) { outcomes <- outcome },
		Upload: ownership.Upload{
			UnusedIndexCount: request.UnusedIndexCount,
			Duration:         time.Duration(request.DurationNanos),
			Renditions:       renditions,
			Rendition:        request.Rendition,
			Discontinuity:    request.Discontinuity,
			BitrateBps:       request.BitrateBps,
			ContentType:      request.ContentType,
			Body:             request.Body,
			Digest:           sha256.Sum256(request.Body),
		},
	}
	if part := request.Part; part != nil {
		queued.Part = &ingest.PartUpload{
			Index: int(part.Index), IsIndependent: part.IsIndependent, IsLast: part.IsLast, Discontinuity: part.Discontinuity,
		}
	} else {
		queued.Checksum = segment.ComputeChecksum(queued.Body, queued.Digest)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.postToNode(classRequest, func(node *ownership.Node, now time.Time) {
		if ctx.Err() == nil { // The caller may have left during the wait.
			node.SubmitRequest(now, queued)
		}
	})
	select {
	case outcome := <-outcomes:
		if outcome.NeedsKey {
			return nil, errKeyOutdated
		}
		if err := s.saveReportedEnd(ctx, request.End, outcome); err != nil {
			return nil, err
		}
		if outcome.Created && (queued.Part == nil || queued.Part.IsLast) {
			s.recordSegment(queued, outcome)
		}
		return &logpb.SubmitResponse{
			Route:      logpb.EncodeRoute(outcome.Record),
			Redirected: outcome.Redirected,
			Problem:    logpb.EncodeProblem(outcome.Problem),
			Number:     outcome.Number,
			Created:    outcome.Created,
		}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.lifetime.Done():
		return nil, errStopped
	}
}

func decodeRequestKind(request *logpb.SubmitRequest) ownership.RequestKind {
	switch {
	case request.End:
		return ownership.KindEnd
	case request.Open:
		return ownership.KindOpen
	}
	return ownership.KindUpload
}

// recordSegment reports to the stream's health that upload has completed its segment.
func (s *Service) recordSegment(upload ownership.Request, outcome ownership.Outcome) {
	if whole := outcome.Whole; whole != nil {
		upload.Body, upload.Duration = whole.Body, whole.Duration
		if upload.Rendition != "" {
			s.options.Uploads.RecordRendition(upload.Stream, whole.Info, whole.Body)
		}
	}
	if !outcome.Record.Renditions.IsSelected(upload.Rendition, 0) {
		return
	}
	saved := metadata.EntryHeader{Section: metadata.Section{BroadcastID: upload.BroadcastID, Index: upload.Index}}
	if upload.Run.Name != 0 {
		saved.BroadcastID = outcome.Record.Run.BroadcastID
	}
	saved.Info = segment.Info{Number: outcome.Number, Size: len(upload.Body), Duration: upload.Duration}
	// A restore may have lost the record of a broadcast that continues at its minimum number.
	minNumber := s.options.Metadata.GetPosition().Generation.MinNumber
	if record := outcome.Record; saved.Number == record.FirstNumber && record.Tail.BroadcastID != saved.BroadcastID &&
		(minNumber == 0 || saved.Number != minNumber+1) {
		s.options.Uploads.RecordBroadcastStart(upload.Stream, saved)
	}
	s.options.Uploads.RecordSave(upload.Stream, saved, outcome.Record.Tail, upload.UnusedIndexCount)
	if upload.Part == nil || outcome.Whole != nil {
		s.options.Uploads.RecordMedia(upload.Stream, upload.Body, upload.Duration)
	}
}

// cancelStart takes stream offline if the key was revoked between the start of broadcastID and its first save. It does
// not wait. If it fails, the broadcast ends at its timeout.
func (s *Service) cancelStart(stream, broadcastID string) {
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) {
		node.SubmitRequest(now, ownership.Request{
			Stream: stream, BroadcastID: broadcastID, Kind: ownership.KindCancelStart,
			Deadline: now.Add(queueTimeout), Respond: func(ownership.Outcome) {},
		})
	})
}

func (h localHolder) DescribeStream(
	ctx context.Context, request *logpb.DescribeRequest, _ ...grpc.CallOption,
) (*logpb.DescribeResponse, error) {
	describe := func() *logpb.DescribeResponse {
		response := &logpb.DescribeResponse{}
		h.service.useNode(func(node *ownership.Node, now time.Time) {
			if request.Inspect {
				node.InspectStream(now, request.Stream)
			}
			if request.UnreachableEpoch != 0 {
				node.HandleUnreachableOwner(now, request.Stream, request.UnreachableEpoch, ownerAnswerTime)
			}
			node.PinSegment(now, request.Stream, request.RefusedNumber)
			response = node.DescribeStream(now, request.Stream, request.ListSegments, request.Rendition)
			response.DiskFaults = node.ListDiskFaults(request.Stream)
			if len(request.Key) > 0 {
				response.IsKeyCurrent = h.service.isOwnedKey(node.GetRecord(request.Stream), string(request.Key))
			}
		})
		return response
	}
	if request.ListSegments {
		return h.service.events.shareListing(ctx, request.Stream, request.Rendition, describe)
	}
	var response *logpb.DescribeResponse
	h.service.events.runEvent(classProgress, func() { response = describe() })
	if request.SaveRecord && isNamedInRoute(response.Route, string(h.service.options.Self.ID)) && h.service.options.SaveRecord != nil {
		if err := h.service.saveRecord(ctx, request.Stream, response.Route.Epoch); err != nil {
			return nil, fmt.Errorf("store the record of stream %q: %w", request.Stream, err)
		}
	}
	return response, nil
}

func (h localHolder) ReadSegment(ctx context.Context, request *logpb.ReadRequest, _ ...grpc.CallOption) (*logpb.ReadResponse, error) {
	return h.service.attachBody(ctx, request, h.service.lookUpSegment(request)), nil
}

func (h localHolder) RetainSegment(_ context.Context, request *logpb.RetainRequest, _ ...grpc.CallOption) (*logpb.RetainResponse, error) {
	response := &logpb.RetainResponse{}
	h.service.runWithNodeLock(func(node *ownership.Node, now time.Time) {
		if request.Segment == nil {
			response.IsAccepting, response.Numbers = node.CanRetain(), node.ListRetained()[request.Stream]
		} else if number := request.Segment.Number; h.service.mayBeRetained(number) && !h.service.isTakenDown(request.Stream, number) {
			node.RetainSegment(now, request.Stream, logpb.DecodeSegment(request.Segment), request.Body)
		}
	})
	return response, nil
}

func (s *Service) lookUpSegment(request *logpb.ReadRequest) *logpb.ReadResponse {
	if s.isTakenDown(request.Stream, request.Number) { // The server that asks may not know of the takedown.
		return &logpb.ReadResponse{Status: logpb.ReadStatus_READ_STATUS_EXPIRED}
	}
	response := &logpb.ReadResponse{}
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) {
		response = node.LookUpTarget(now, request.Stream, getTarget(request))
	})
	return response
}

// attachBody reads the entries that response describes, if any. An unreadable one makes it unknown.
func (s *Service) attachBody(ctx context.Context, request *logpb.ReadRequest, response *logpb.ReadResponse) *logpb.ReadResponse {
	if response.Segment == nil {
		return response
	}
	entries := response.ListEntries()
	if len(entries) > 1 {
		response.Body = make([]byte, 0, response.Segment.Size)
	}
	for _, stored := range entries {
		if stored.IsGap {
			continue
		}
		body, isReadable := s.readBody(ctx, segmentlog.Key{Stream: request.Stream, Epoch: stored.Epoch, Number: stored.GetPosition()})
		switch size := stored.GetBodySize(); {
		case !isReadable:
			return &logpb.ReadResponse{Route: response.Route}
		case len(entries) == 1 && len(body) == size:
			response.Body = body
		default:
			response.Body = append(response.Body, body[stored.BodyOffset:][:size]...)
		}
	}
	return response
}

func getTarget(request *logpb.ReadRequest) ownership.Target {
	return ownership.Target{
		Number: request.Number, Rendition: request.Rendition, PartIndex: int(request.GetPartIndex()), IsPart: request.PartIndex != nil,
	}
}

// holderServer serves localHolder to other servers.
type holderServer struct {
	logpb.UnimplementedHolderServer
	service *Service
}

func (h holderServer) SubmitUpload(ctx context.Context, request *logpb.SubmitRequest) (*logpb.SubmitResponse, error) {
	upload := h.service.options.UploadBudget.BeginUpload(request.Stream, string(request.Key))
	defer upload.Close()
	if problem, isRefused := errors.AsType[*api.Problem](upload.ReserveBytes(len(request.Body))); isRefused {
		return &logpb.SubmitResponse{Problem: logpb.EncodeProblem(problem)}, nil
	}
	if target := request.RelayTarget; target != "" {
		request.RelayTarget = ""
		h.service.options.Egress.ChargeBytes(len(request.Body))
		return callHolder(ctx, h.service.holders, target, holder.SubmitUpload, request)
	}
	return localHolder{h.service}.SubmitUpload(ctx, request)
}

func (h holderServer) DescribeStream(ctx context.Context, request *logpb.DescribeRequest) (*logpb.DescribeResponse, error) {
	if target := request.RelayTarget; target != "" {
		request.RelayTarget = ""
		return callHolder(ctx, h.service.holders, target, holder.DescribeStream, request)
	}
	return localHolder{h.service}.DescribeStream(ctx, request)
}

func (h holderServer) RetainSegment(ctx context.Context, request *logpb.RetainRequest) (*logpb.RetainResponse, error) {
	return localHolder{h.service}.RetainSegment(ctx, request)
}

// getGrantDeadline leaves the caller time to receive and forward a segment. An overloaded queue grants
// each read at the last moment, so all of its link time would otherwise go to reads that time out.
func getGrantDeadline(ctx context.Context) time.Time {
	deadline, found := ctx.Deadline()
	if !found {
		deadline = time.Now().Add(readTimeout)
	}
	return deadline.Add(-forwardTime)
}

func (h holderServer) ReadSegment(ctx context.Context, request *logpb.ReadRequest) (*logpb.ReadResponse, error) {
	s := h.service
	response := s.lookUpSegment(request)
	size := 0
	for _, stored := range response.ListEntries() {
		size += stored.GetBodySize()
	}
	switch {
	case size == 0:
	case s.options.MayBeTakenDown != nil && s.options.MayBeTakenDown(request.Number): // A caller with an empty disk awaits no former server.
		return nil, fmt.Errorf("server %s is recovering, and cannot tell whether segment %d of stream %q is taken down",
			s.options.Self.ID, request.Number, request.Stream)
	case request.LowPriority:
		if err := s.options.Egress.AcquireGrant(ctx, egress.ClassWindow, size, getGrantDeadline(ctx)); err != nil {
			return nil, err
		}
	default:
		s.options.Egress.ChargeBytes(size)
	}
	return s.attachLease(request.Stream, s.attachBody(ctx, request, response)), nil
}
