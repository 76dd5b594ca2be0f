package delivery

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/httpserver"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

// poll is a Session of api.RouteLive, in which the server chooses the segment.
type poll struct {
	Session
	// after is the viewer's last segment, or 0.
	after uint64
	// progress is a copy of the slot's.
	progress viewerProgress
	// joinKey identifies a plain client that has no token, or is 0.
	joinKey uint64
	// hasReport is true if the client has sent a measurement.
	hasReport   bool
	hasLostBody bool
	hasFetched  bool
}

func (s *Service) handleLive(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	s.setLiveHeaders(header)
	query, err := parseLiveQuery(request)
	if err == nil {
		err = s.serveLive(writer, request, &query)
	}
	if redirect, isRedirect := errors.AsType[*Redirect](err); isRedirect {
		query.Token, query.Hops, query.FollowsStale = redirect.Token, redirect.Hops, redirect.FollowsStale
		if query.Region == "" && redirect.Target.Region != s.options.Self.Region {
			query.Region = s.options.Self.Region
		}
		header["Location"] = []string{string(query.appendURL(nil, redirect.Target.PublicURL))}
		header[api.HeaderRedirectReason] = []string{redirect.Reason}
		writer.WriteHeader(http.StatusTemporaryRedirect)
	} else if err != nil {
		s.options.Signer.RenewOnRefusal(header, request, err)
		api.WriteError(writer, err)
	}
}

// serveLive returns an error only if it has sent nothing.
func (s *Service) serveLive(writer http.ResponseWriter, request *http.Request, query *liveQuery) error {
	p := poll{Session: s.newSession(query.SessionRequest)}
	if p.isSwitch() {
		query.after = 0 // The number belongs to the previous stream.
	}
	reportValue := request.Header.Get(api.HeaderTransfer)
	if p.after = query.after; reportValue == "" && p.request.Token == "" {
		p.joinKey = computeJoinKey(s.options.GetClientAddress(request), query.Stream)
	}
	if err := p.checkReset(); err != nil {
		return err
	}
	if err := p.openSlot(request); err != nil {
		return err
	}
	defer p.Close()
	p.loadProgress(api.ParseTransferReport(reportValue))
	if err := p.checkLostBody(); err != nil { // This refusal is due, so no redirect may precede it.
		return err
	}
	if redirect := p.completeMove(); redirect != nil {
		return redirect
	}
	for {
		if err := p.sendNext(request.Context(), writer, query); !errors.Is(err, egress.ErrExpired) {
			return err
		}
		clear(writer.Header())
		s.setLiveHeaders(writer.Header())
	}
}

func (s *Service) setLiveHeaders(header http.Header) {
	api.SetPlaybackHeaders(header)
	header["Cache-Control"] = s.noStoreValue
}

// sendNext returns an error only if it has sent nothing.
func (p *poll) sendNext(ctx context.Context, writer http.ResponseWriter, query *liveQuery) error {
	s := p.service
	body, err := p.waitForNext(ctx)
	if notice := p.GetRaidNotice(); notice.SetHeaders(writer.Header(), err != nil && p.audience.replica.GetSnapshot().Ended) {
		p.slot.updateProgress(func(progress *viewerProgress) { progress.dueRaid = notice })
	}
	if err != nil {
		return err
	}
	header, link := writer.Header(), *query
	if link.Token, link.Hops = p.signTokenFor(s.options.Self.ID), 0; body.segment != nil {
		link.after = body.segment.Number
	}
	buffer := link.appendURL(append(make([]byte, 0, 256), '<'), s.options.Self.PublicURL)
	header["Link"] = []string{string(append(buffer, `>; rel="next"`...))}
	if body.segment == nil {
		p.commitResponse(header)
		header[api.HeaderServer] = s.serverValue
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	if err := p.sendBody(ctx, writer, body); errors.Is(err, egress.ErrExpired) {
		return err
	}
	return nil // The response has begun.
}

func (p *poll) sendBody(ctx context.Context, writer http.ResponseWriter, body plannedBody) error {
	header, sent := writer.Header(), body.segment
	transfer := egress.Transfer{Class: egress.ClassLive, Deadline: body.LatestStart, FlushAt: p.getHoldDeadline(), GrantedBytes: body.grantedBytes}
	// A link without headroom never recovers time that its body spends in the queue, and causes no burst.
	if body.isFirst || p.progress.estimate.Size > 0 && p.progress.estimate.PredictTransferTime(len(sent.Body)) >= sent.Duration {
		transfer.Class, transfer.Deadline = egress.ClassFirst, timing.GetEarlier(body.LatestStart, transfer.FlushAt)
	}
	if !p.service.options.IsSaturated() { // In a shortage, a second choice would be as late.
		transfer.ExpiresAt = body.Deadline
	}
	hasGap := p.after > 0 && sent.Number > p.after+1
	if hasGap {
		header[api.HeaderGap] = []string{strconv.FormatUint(p.after+1, 10) + "-" + strconv.FormatUint(sent.Number-1, 10)}
		p.service.metrics.gaps.Inc()
	}
	if hasGap || p.isResume() { // These headers have an earlier deadline than the body.
		transfer.FlushAt = p.receivedAt
	}
	// A switch may have been redirected or answered with 204, so its token may name this stream already.
	if followsSwitch := p.after == 0 && p.request.Token != ""; hasGap || sent.Discontinuity || followsSwitch {
		header[api.HeaderDiscontinuity] = []string{"1"}
	}
	chunkDeadline := transfer.Deadline
	transfer.PrepareHeaders = func(startAt time.Time) time.Time {
		p.commitResponse(header)
		p.startDeadline(ctx, header, body, startAt)
		return chunkDeadline
	}
	return p.sendSegment(ctx, writer, sent, transfer)
}

// commitResponse directly precedes the headers, so a request that is cancelled in the egress queue
// leaves no slot here, and takes none from another server.
func (p *poll) commitResponse(header http.Header) {
	p.CommitSlot()
	p.setStandbyHeader(header)
}

// startDeadline tells the client and the connection when body, which starts by startAt, must end.
func (p *poll) startDeadline(ctx context.Context, header http.Header, body plannedBody, startAt time.Time) {
	// A reset for this server's own delay would only add a handshake to its load.
	deadline := body.Deadline.Add(max(startAt.Sub(body.LatestStart), 0))
	if p.service.options.IsSaturated() {
		deadline = startAt.Add(timeouts.BodyDeadline)
	}
	now, size := time.Now(), len(body.segment.Body)
	header[api.HeaderBodyTimeout] = []string{strconv.FormatInt(max(deadline.Sub(now).Milliseconds(), 0), 10)}
	var observer httpserver.BodyObserver
	if !p.hasReport {
		observer = &bodyObserver{service: p.service, slot: p.slot, size: size, joinKey: p.joinKey, region: p.request.Region}
	}
	httpserver.WatchBody(ctx, size, deadline, observer)
	if !body.isFirst {
		p.service.metrics.segmentAge.Observe(now.Sub(body.segment.SavedAt).Seconds())
	}
}

func (s *Session) sendSegment(ctx context.Context, writer http.ResponseWriter, sent *segment.Segment, transfer egress.Transfer) error {
	header := writer.Header()
	api.SetSegmentHeaders(header, sent.Info)
	header[api.HeaderServer] = s.service.serverValue
	if err := s.service.options.Scheduler.WriteTransfer(ctx, writer, transfer, sent.Body); err != nil {
		s.service.metrics.failedDeliveries.Inc()
		return err
	}
	s.service.metrics.deliveries.Inc()
	return nil
}

func (s *Service) handleLeave(writer http.ResponseWriter, request *http.Request) {
	api.SetPlaybackHeaders(writer.Header())
	query, err := parseLiveQuery(request)
	if err != nil {
		api.WriteError(writer, err)
		return
	}
	claims, err := s.options.Signer.VerifyToken(query.Token, time.Now())
	if errors.Is(err, token.ErrInvalid) {
		api.WriteError(writer, api.NewProblem(http.StatusUnauthorized, api.ProblemUnauthorized, "%v", err))
		return
	}
	s.ReleaseSlot(claims)
	writer.WriteHeader(http.StatusNoContent)
}

// ReleaseSlot frees the slot of the viewer with the authentic claims, on whichever server it is.
func (s *Service) ReleaseSlot(claims token.Claims) {
	s.relocateViewer(claims.ViewerID, "")
	if claims.Server != s.options.Self.ID {
		s.sendRelocated(claims.Server, claims.ViewerID, "")
	}
}
