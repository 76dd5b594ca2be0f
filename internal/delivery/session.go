package delivery

import (
	"errors"
	"net/http"
	"net/netip"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// Session is one request of an admitted viewer. It is not safe for concurrent use, but a slot
// may have several sessions. An error of its exported methods is a *Redirect, an *api.Problem, or means
// that the request failed.
type Session struct {
	SessionRequest
	service    *Service
	receivedAt time.Time
	// steppedAt is the latest step of the wall clock before the request, or zero.
	steppedAt time.Time
	// claims has only ViewerID if the viewer has no authentic token.
	claims token.Claims
	kind   placement.ViewerKind
	// address is set only if the viewer needs admission.
	address netip.Addr
	// burstNumber is the segment for which reserveBurstTime has succeeded.
	burstNumber uint64
	// enteredAt is that of the slot from which a reservation moves the viewer.
	enteredAt time.Time
	// isReservation is true if another server asks, ahead of a planned move.
	isReservation bool
	// hasSlot is true if the viewer had a slot on this server before this request, for any stream.
	hasSlot bool
	// isHead is true for a HEAD request, whose response has no body.
	isHead bool
	// preferredWait is how long the client can wait for the response headers, or 0 if it has not said so.
	preferredWait time.Duration
	// bypassesQueue is the result of updateQueueBypass.
	bypassesQueue bool
	// holdReduction is the result of computeHoldReduction.
	holdReduction time.Duration
	// hasSpentLookupTime is true if the wait for a proof leaves no time for a redirect.
	hasSpentLookupTime bool

	// requiredNumber is the answer to the request's query for the newest number, or 0.
	requiredNumber uint64

	slot *slot
	// audience is that of the slot when it was attached. Another request may change the slot's rendition meanwhile.
	audience *audience
	// servedRendition replaces Rendition if the server has no capacity for the rise to that.
	servedRendition string
	// hasLoweredRendition is true if the request has moved the slot to a lower bitrate.
	hasLoweredRendition bool
	// moveTarget and otherRequestCount are the state of the slot's lease at the start of the request.
	moveTarget        cluster.NodeID
	otherRequestCount int
	// abandonedTarget is the target of the move from which this request returns, or "".
	abandonedTarget cluster.NodeID
	// grantedBytes of the response need no further grant of the egress scheduler.
	grantedBytes int
}

// OpenSession finds the viewer's slot, switches its stream, or admits the viewer. The caller must
// Close the Session. The slot of a new viewer outlives it only if CommitSlot or SignToken was called.
func (s *Service) OpenSession(httpRequest *http.Request, request SessionRequest) (*Session, error) {
	session := s.newSession(request)
	if err := session.openSlot(httpRequest); err != nil {
		return nil, session.redirectOrRefuse(httpRequest.Context(), err)
	}
	if redirect := session.completeMove(); redirect != nil {
		session.Close()
		return nil, redirect
	}
	return &session, nil
}

func (s *Service) newSession(request SessionRequest) Session {
	session := Session{
		SessionRequest: request, service: s, receivedAt: time.Now(), steppedAt: s.options.Hub.GetStepTime(), kind: placement.ViewerNew,
	}
	var err error
	if session.claims, err = s.options.Signer.VerifyToken(request.Token, session.receivedAt); err == nil {
		session.kind = placement.ViewerDisplaced
	} else if !errors.Is(err, token.ErrExpired) {
		session.claims.ViewerID, session.Token = s.arbiter.newViewerID(s.options.Roster.GetRoster(), &s.options.Self), ""
	}
	return session
}

func (s *Session) openSlot(httpRequest *http.Request) error {
	s.isHead = httpRequest.Method == http.MethodHead
	existing := s.service.slots.getSlot(s.claims.ViewerID)
	s.hasSlot = existing != nil
	if s.hasSlot {
		s.kind = placement.ViewerDisplaced
	} else if redirect := s.followForward(); redirect != nil {
		return redirect
	}
	if !s.attachSlot(existing) {
		s.address = s.service.options.GetClientAddress(httpRequest)
		if err := s.admitViewer(httpRequest.Context()); err != nil {
			return err
		}
	}
	s.slot.pinConnection(httpRequest.Context())
	err := s.followRendition(httpRequest.Context())
	if err != nil {
		s.CloseWithError(err)
	}
	return err
}

// attachSlot begins the request on candidate, which may be nil, if that is a valid slot for the stream.
func (s *Session) attachSlot(candidate *slot) (isAttached bool) {
	if candidate == nil || candidate.stream != s.Stream {
		return false
	}
	candidate.mu.Lock()
	defer candidate.mu.Unlock()
	isAttached = candidate.isValid()
	if isAttached {
		s.beginRequest(candidate)
	}
	return isAttached
}

// beginRequest requires exclusive access to attached.
func (s *Session) beginRequest(attached *slot) {
	s.slot, s.audience, s.otherRequestCount, attached.region = attached, attached.audience, attached.lease.GetRequestCount(), s.getRegion()
	s.shareNames(attached.stream)
	if s.isReservation {
		attached.lease.BeginReservation()
	} else {
		if s.Policy.KeepsToken && s.Token != "" && s.Token == attached.departure.arrivalToken {
			s.Hops, s.StaleOrigin = 0, StaleNowhere
		}
		requestGap := s.computeRequestGap(attached.lease.GetIdleSince())
		s.holdReduction, s.bypassesQueue = s.computeHoldReduction(requestGap), s.updateQueueBypass(attached, requestGap)
		if !s.Policy.KeepsToken && s.after > attached.history.GetHighestNumber() { // Another server has served and counted the viewer.
			attached.watchTime.countedUntil = time.Time{}
		}
		s.moveTarget = attached.lease.BeginRequest(s.receivedAt)
		s.advanceDeparture()
		if s.Policy.KeepsToken && attached.firstServer == "" {
			attached.firstServer = s.service.options.Self.ID
		}
	}
}

// shareNames replaces names that the request has brought by equal ones that all viewers share. After a hold, its own have
// left the CPU's caches.
func (s *Session) shareNames(stream string) {
	if s.Stream = stream; s.claims.Stream == stream {
		s.claims.Stream = stream
	}
	if self := s.service.options.Self.ID; s.claims.Server == self {
		s.claims.Server = self
	}
}

// Close ends the request, and with it a slot that was never committed.
func (s *Session) Close() { s.CloseWithError(nil) }

// CloseWithError is Close for a request whose result is err, which may be nil. A client that gets only 404 or 410 for
// timeouts.SlotLease loses its slot, which it would otherwise keep through any drain.
func (s *Session) CloseWithError(err error) {
	now, slots := time.Now(), s.service.slots
	problem, isProblem := errors.AsType[*api.Problem](err)
	s.slot.mu.Lock()
	if isProblem && (problem.Status == http.StatusNotFound || problem.Status == http.StatusGone) {
		s.slot.lease.RejectRequest(now)
	} else {
		s.slot.lease.EndRequest(now)
	}
	isExpired := s.slot.lease.GetState(now) == admission.LeaseExpired
	s.slot.mu.Unlock()
	if isExpired {
		slots.updateSlot(s.slot.viewerID, func(current *slot) { slots.removeIfExpired(now, current) })
	}
}

// isSwitch reports whether the viewer's token is for another stream.
func (s *Session) isSwitch() bool { return s.claims.Stream != "" && s.claims.Stream != s.Stream }

// followsSwitch reports whether a viewer of api.RouteLive has had no segment since a switch. That may have been
// answered with 204, so its token may name this stream already.
func (s *Session) followsSwitch() bool { return s.after == 0 && s.Token != "" }

// isResume reports whether the viewer has lost its slot, and has a valid token.
func (s *Session) isResume() bool { return !s.hasSlot && s.kind == placement.ViewerDisplaced }

// getRegion returns the viewer's region if a member has it, and otherwise this server's.
func (s *Session) getRegion() string {
	ownRegion := s.service.options.Self.Region
	if s.Region != "" && s.Region != ownRegion {
		if _, isKnown := s.service.options.Roster.GetRoster().GetCoordinates(s.Region); isKnown {
			return s.Region
		}
	}
	return ownRegion
}

// getHoldDeadline returns when every wait of the request ends.
func (s *Session) getHoldDeadline() time.Time {
	return s.receivedAt.Add(timeouts.HoldTime - s.holdReduction)
}

// GetRaidNotice returns the announced raid that applies to the viewer, if any.
func (s *Session) GetRaidNotice() raid.Notice {
	notice := s.service.options.Raids.GetNotice(s.Stream, s.slot.viewerID, s.slot.enteredAt)
	if notice.To != "" && s.audience.replica.IsEndedByTakedown() { // The raid's cancellation may arrive later.
		return raid.Notice{}
	}
	return notice
}

// CommitSlot makes the slot outlive the request, and makes it the viewer's only slot.
func (s *Session) CommitSlot() {
	s.slot.mu.Lock()
	isSettled := s.slot.formerServer == "" && s.slot.lease.GetState(s.receivedAt) != admission.LeaseTentative
	if s.Policy.KeepsToken {
		if s.slot.departure.servedToken = s.Token; s.Hops > 0 {
			s.slot.departure.arrivalToken = s.Token
		}
	}
	s.slot.mu.Unlock()
	// A viewer that renews its token, and has one of another server, has been there since its slot began.
	hasReturned := !s.Policy.KeepsToken && s.claims.Server != "" && s.claims.Server != s.service.options.Self.ID
	if isSettled && !hasReturned {
		return
	}
	if otherServers, isCommitted := s.service.slots.commitSlot(s.slot); isCommitted {
		s.service.sendRelocated(s.slot.viewerID, s.service.options.Self.ID, s.claims.Server, otherServers[0], otherServers[1])
		// A new ID has no other slot, and a switch keeps its registration.
		if s.claims.Server != "" && (hasReturned || !s.hasSlot || otherServers[0] != "") {
			s.service.registerSlot(s.slot)
		}
	}
}

// SignToken commits the slot, and returns a renewed token for it.
func (s *Session) SignToken() string {
	s.CommitSlot()
	return s.signTokenFor(s.Stream, s.service.options.Self.ID)
}

func (s *Session) signTokenFor(stream string, server cluster.NodeID) string {
	claims := s.claims
	claims.Stream, claims.Server = stream, server
	claims.RenewExpiry(time.Now())
	return s.service.options.Signer.SignToken(claims)
}
