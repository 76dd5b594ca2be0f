package delivery

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// poll is a Session of api.RouteLive, in which the server chooses the segment.
type poll struct {
	Session
	// progress is a copy of the slot's.
	progress   viewerProgress
	report     api.TransferReport
	requestURL *url.URL
	requestKey uint64
	waiter     egress.Waiter
	// minAfter replaces a lower after, once the token has been replayed too often.
	minAfter uint64
	// isFirst is selection.State.IsFirst.
	isFirst bool
	// acceptsProcessing is true if the client takes a 102, which extends the hold to deferredUntil.
	acceptsProcessing bool
	deferredUntil     time.Time
	// skipsHold is true if the client needs to know at once that this server runs.
	skipsHold bool
	// hasFetched is true once findSuccessor has asked another server, and hasAwaitedSuccessor once waitForOvertakenSegment has.
	hasFetched, hasAwaitedSuccessor bool
	// body is the chosen segment. It and choice outlast the decision, because the kernel measures the transfer later.
	body   *segment.Segment
	choice selection.Choice
	// needsMeasurement is true if choice assumes an adequate link despite the times of small bodies.
	needsMeasurement bool
	// missingNumber is the newest number if that is a gap, and otherwise 0.
	missingNumber uint64
	streamed      streamedBody
	// headerValues saves an allocation for the Link and the timeout. The header may outlast the poll.
	headerValues []string
	// isObserver is true once the connection may call RecordTransfer, which it does after the request has ended.
	isObserver bool
}

// polls has zeroed ones. They would otherwise be most of a server's garbage.
var polls = sync.Pool{New: func() any { return new(poll) }}

// releasePoll is the last use of p.
func (p *poll) releasePoll() {
	if !p.isObserver {
		*p = poll{}
		polls.Put(p)
	}
}

// watchBody is httpserver.WatchBody for an observer that is nil, or refers to p.
func (p *poll) watchBody(ctx context.Context, size int, deadline time.Time, observer httpserver.BodyObserver) {
	p.isObserver = p.isObserver || observer != nil
	httpserver.WatchBody(ctx, size, deadline, observer)
}

func (s *Service) handleLive(writer http.ResponseWriter, request *http.Request) {
	query, err := parseLiveQuery(request)
	p := polls.Get().(*poll)
	p.Session, p.requestURL, p.report = s.newSession(query), request.URL, api.ParseTransferReport(request.Header.Get(api.HeaderTransfer))
	if err == nil {
		err = p.openPoll(request)
	}
	if err != nil {
		p.writeFailure(request.Context(), writer, err)
		p.releasePoll()
		return
	}
	p.ContinueRequest(request.Context(), writer)
}

// writeFailure sends a redirect or a problem.
func (p *poll) writeFailure(ctx context.Context, writer http.ResponseWriter, err error) {
	err = p.redirectOrRefuse(ctx, err)
	s, header, query := p.service, writer.Header(), p.SessionRequest
	s.setLiveHeaders(header)
	redirect, isRedirect := errors.AsType[*Redirect](err)
	if !isRedirect {
		s.options.Signer.RenewOnRefusal(header, p.requestURL, err)
		api.WriteError(writer, err)
		return
	}
	query.Token = redirect.Token
	query.Hops = redirect.Hops
	query.StaleOrigin = redirect.StaleOrigin
	if query.Region == "" && redirect.Target.Region != s.options.Self.Region {
		query.Region = s.options.Self.Region
	}
	header["Location"] = []string{string(query.appendURL(nil, redirect.Target.PublicURL))}
	header[api.HeaderRedirectReason] = []string{redirect.Reason}
	writer.WriteHeader(http.StatusTemporaryRedirect)
}

// openPoll leaves the Session open only if it returns nil.
func (p *poll) openPoll(request *http.Request) error {
	if p.isSwitch() {
		p.after, p.parts.offset = 0, 0 // The number belongs to the previous stream.
	}
	// Without chunks, as over HTTP/1.0, an aborted body would look complete.
	p.streamed.isRefused = request.Method != http.MethodGet || !request.ProtoAtLeast(1, 1)
	p.acceptsProcessing = api.AcceptsProcessing(request)
	wait, hasWait := api.ParsePreferredWait(request.Header)
	p.preferredWait, p.skipsHold = wait, hasWait && wait == 0
	var joinAddress netip.Addr
	if p.Token == "" && request.Header[api.HeaderTransfer] == nil {
		joinAddress = p.service.options.GetClientAddress(request)
	}
	p.requestKey = p.computeRequestKey(joinAddress, request.UserAgent())
	if err := p.refuseLostRequest(); err != nil {
		return err
	}
	if err := p.openSlot(request); err != nil {
		return err
	}
	if err := p.loadProgress(); err != nil { // This refusal is due, so no redirect may precede it.
		p.Close()
		return err
	}
	if redirect := p.completeMove(); redirect != nil {
		p.Close()
		return redirect
	}
	return nil
}

// ContinueRequest implements httpserver.Continuation: it responds, or waits for a change of the replica.
func (p *poll) ContinueRequest(ctx context.Context, writer http.ResponseWriter) {
	scheduler := p.service.options.Scheduler
	p.grantedBytes = scheduler.FinishWait(&p.waiter)
	wait, err := p.sendNext(ctx, writer)
	if wait.Changed != nil {
		httpserver.SuspendRequest(ctx, writer, p, func(resumer httpserver.Resumer) {
			scheduler.StartWait(&p.waiter, resumer, wait)
		})
		return
	}
	if err != nil {
		p.writeFailure(ctx, writer, err)
	}
	p.releasePoll()
}

// sendNext returns a wait or an error only if it has sent nothing. Without a wait it closes the Session.
func (p *poll) sendNext(ctx context.Context, writer http.ResponseWriter) (wait egress.Wait, err error) {
	defer func() {
		if wait.Changed == nil {
			p.CloseWithError(err)
		}
	}()
	if p.streamed.hasBegun {
		return p.streamParts(ctx, writer), nil
	}
	header := writer.Header()
	for {
		decided, err := p.chooseNext(ctx, writer)
		if decided.action == actionWait {
			return decided.wait, nil
		}
		p.announceRaid(header, err != nil)
		if err != nil {
			return wait, err
		}
		p.service.setLiveHeaders(header)
		switch decided.action {
		case actionNoContent:
			p.writeNoContent(writer)
			return wait, nil
		case actionStreamParts:
			return p.streamParts(ctx, writer), nil
		}
		switch err := p.sendBody(ctx, writer, &decided); {
		case errors.Is(err, egress.ErrNoProcessor):
			clear(header)
			return wait, p.shedViewer()
		case !errors.Is(err, egress.ErrExpired):
			return wait, nil // The response has begun.
		}
		clear(header)
		p.grantedBytes = 0
	}
}

// announceRaid sets the headers of the viewer's raid, and records it in the slot once its countdown has ended.
func (p *poll) announceRaid(header http.Header, isFailure bool) {
	notice := p.GetRaidNotice()
	if isDue := notice.SetHeaders(header, isFailure && p.audience.replica.GetSnapshot().Ended); isDue {
		p.slot.applyUpdate(func(notified *slot) { notified.dueRaid = notice })
	}
}

func (p *poll) writeNoContent(writer http.ResponseWriter) {
	p.commitResponse(writer.Header(), nil)
	writer.Header()[api.HeaderServer] = p.service.serverValue
	writer.WriteHeader(http.StatusNoContent)
}

func (s *Service) setLiveHeaders(header http.Header) {
	api.SetPlaybackHeaders(header)
	header["Cache-Control"] = s.noStoreValue
}

func (p *poll) sendBody(ctx context.Context, writer http.ResponseWriter, decided *decision) error {
	header := writer.Header()
	transfer := egress.Transfer{
		Class: egress.ClassLive, Deadline: p.choice.QueueDeadline, FlushAt: p.getHeaderDeadline(),
		ExpiresAt: p.choice.Deadline, RefuseAt: decided.refuseAt,
	}
	if p.hasFirstPriority() {
		transfer.Class, transfer.Deadline = egress.ClassFirst, timing.GetEarlier(transfer.Deadline, transfer.FlushAt)
	}
	hasSkipped := p.after > 0 && p.body.Number > p.after+1
	if hasSkipped {
		header[api.HeaderGap] = []string{strconv.FormatUint(p.after+1, 10) + "-" + strconv.FormatUint(p.body.Number-1, 10)}
		p.service.metrics.gaps.Inc()
	}
	if hasSkipped || p.isResume() || p.skipsHold { // These headers have an earlier deadline than the body.
		transfer.FlushAt = p.receivedAt
	}
	if decided.isOversized { // If it expires after its headers, the connection ends, and the viewer asks again.
		transfer.Class, transfer.FlushAt = egress.ClassCatchUp, p.receivedAt
		transfer.Deadline = timing.GetLater(p.choice.LatestStart, time.Now().Add(egress.MaxTimeoutDelay))
	}
	if hasSkipped || p.isDiscontinuous(&p.body.Info) || p.followsSwitch() {
		header[api.HeaderDiscontinuity] = []string{"1"}
	}
	p.recordShortSegment(p.body)
	if offset := p.getOmittedBytes(p.body); offset > 0 {
		header[api.HeaderOffset] = []string{strconv.Itoa(offset)}
		p.body = &segment.Segment{Info: p.body.Info, SavedAt: p.body.SavedAt, Body: p.body.Body[offset:]}
	}
	chunkDeadline := transfer.Deadline
	transfer.PrepareHeaders = func(startAt time.Time) time.Time {
		p.commitResponse(header, &p.body.Info)
		p.startDeadline(ctx, header, startAt)
		return chunkDeadline
	}
	err := p.sendSegment(ctx, writer, p.body, true, transfer)
	if errors.Is(err, egress.ErrLinkBusy) { // If the headers are still unsent, they must not describe an empty segment.
		header["Content-Length"] = []string{strconv.Itoa(len(p.body.Body))}
	}
	return err
}

// commitResponse directly precedes the headers, so a request that is cancelled in the egress queue
// leaves no slot here, and takes none from another server. sent is nil for a 204.
func (p *poll) commitResponse(header http.Header, sent *segment.Info) {
	if sent != nil {
		p.claims.BodyRendition = encodeBodyRendition(sent)
	}
	next := p.SessionRequest
	next.Rendition = p.getSelector()
	next.Token, next.Hops = p.SignToken(), 0
	if sent != nil {
		next.after, next.afterRendition = sent.Number, sent.GetRenditionName()
		p.recordFirstNumber(sent)
	}
	if sent != nil || !next.parts.isEnabled {
		next.parts.offset = 0
	}
	link := next.appendURL(append(make([]byte, 0, 256), '<'), p.service.options.Self.PublicURL)
	p.headerValues = []string{string(append(link, `>; rel="next"`...)), ""}
	header["Link"] = p.headerValues[:1:1]
	p.setStandbyHeader(header)
	p.setRenditionHeaders(header, sent != nil)
}

// setRenditionHeaders lists the broadcast's renditions. api.SetSegmentHeaders names that of a body.
func (p *poll) setRenditionHeaders(header http.Header, hasBody bool) {
	renditions := p.audience.replica.GetSnapshot().Location.Renditions
	if renditions.IsZero() {
		return
	}
	header[api.HeaderRenditions] = []string{renditions.String()}
	if hasBody {
		return
	}
	renditionIndex, _ := renditions.FindIndex(p.getSelector())
	header[api.HeaderRendition] = []string{renditions.GetRendition(renditionIndex).Name}
	if p.missingNumber != 0 {
		header[api.HeaderMissing] = []string{strconv.FormatUint(p.missingNumber, 10)}
	}
}

// startDeadline tells the client and the connection when the body, which starts by startAt, must end. It follows commitResponse.
func (p *poll) startDeadline(ctx context.Context, header http.Header, startAt time.Time) {
	deadline := p.choice.ComputeBodyDeadline(startAt)
	now := time.Now()
	p.headerValues[1] = strconv.FormatInt(max(deadline.Sub(now).Milliseconds(), 0), 10)
	header[api.HeaderBodyTimeout] = p.headerValues[1:]
	var observer httpserver.BodyObserver
	if p.report.Size == 0 || p.needsMeasurement {
		observer = p
	}
	p.watchBody(ctx, len(p.body.Body), deadline, observer)
	if !p.isFirst {
		p.service.metrics.segmentAge.Observe(now.Sub(p.body.SavedAt).Seconds())
	}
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
