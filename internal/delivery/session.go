package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

const (
	// maxResponseTime is when response headers leave at the latest. Clients give up after 2.9 s.
	maxResponseTime = 2250 * time.Millisecond
	// holdTime is how long a request waits for a segment.
	holdTime = 2100 * time.Millisecond
	// startupTimeout is how long a request waits for a replica. It leaves time for a redirect.
	startupTimeout = maxResponseTime - routeTimeout
	// maxProofAge is the age of the freshness proof at which a server gives up its viewers.
	maxProofAge = 4500 * time.Millisecond
	// maxJoinProofAge keeps a first segment within 6 s of the newest.
	maxJoinProofAge = 2500 * time.Millisecond
	// pollInterval is the period of waits for a state change that has no notification.
	pollInterval = 50 * time.Millisecond
)

// SessionRequest is the viewer's part of one HTTP request.
type SessionRequest struct {
	// Stream is a validated name.
	Stream string
	// Token may be empty, invalid or expired: the viewer is then new, unless its slot is in use.
	Token string
	// Region is the viewer's region, or "" for the region of this server.
	Region string
	// Hops is the Hops of the Redirect that led here, or 0.
	Hops int

	// isRemeasuring is true from a redirect that lets a first segment measure the link again, until
	// the link has a trusted sample or a lookup follows. It travels in the URL, so it outlasts the slot and the server.
	isRemeasuring bool
}

// Session is one request of an admitted viewer. It is not safe for concurrent use, but a slot
// may have several sessions. An error of its methods is a *Redirect, an *api.Problem, or means
// that the request failed.
type Session struct {
	service    *Service
	request    SessionRequest
	viewer     admissionRequest
	receivedAt time.Time
	hints      api.ViewerHints
	// hasSlot is true if the viewer had a slot on this server before this request.
	hasSlot bool
	// bodySize is the size of the segment that a live response carries, or 0.
	bodySize int
	attachment
}

// OpenSession finds the viewer's slot, switches its stream, or admits the viewer. The caller must
// Close the Session. The slot of a new viewer outlives it only if SignToken was called.
func (s *Service) OpenSession(httpRequest *http.Request, request SessionRequest) (*Session, error) {
	session := s.newSession(request)
	if err := session.openSlot(httpRequest); err != nil {
		return nil, err
	}
	return session, nil
}

func (s *Service) newSession(request SessionRequest) *Session {
	session := &Session{service: s, request: request, receivedAt: time.Now()}
	session.identifyViewer()
	return session
}

func (s *Session) openSlot(httpRequest *http.Request) error {
	if s.request.Token != "" {
		s.attachment, s.hasSlot = s.service.slots.resumeSlot(s.receivedAt, s.viewer)
	}
	if s.hasSlot {
		s.viewer.kind = placement.ViewerDisplaced
	} else if redirect := s.followForward(); redirect != nil {
		return redirect
	}
	if s.slot == nil {
		s.viewer.address = s.service.options.GetClientAddress(httpRequest)
		return s.admitViewer(httpRequest.Context())
	}
	if redirect := s.completeMove(); redirect != nil {
		s.Close()
		return redirect
	}
	return nil
}

func (s *Session) identifyViewer() {
	s.viewer = admissionRequest{kind: placement.ViewerNew, stream: s.request.Stream, region: s.request.Region}
	claims, err := s.service.options.Signer.VerifyToken(s.request.Token, s.receivedAt)
	switch {
	case err == nil:
		s.viewer.claims, s.viewer.kind = claims, placement.ViewerDisplaced
	case errors.Is(err, token.ErrExpired):
		s.viewer.claims = claims
	default:
		// The signature protects the ID, so it need not be unpredictable.
		s.viewer.claims.ViewerID, s.request.Token = rand.Uint64()|1, ""
	}
}

// isSwitch reports whether the viewer's token is for another stream.
func (s *Session) isSwitch() bool {
	return s.viewer.claims.Stream != "" && s.viewer.claims.Stream != s.request.Stream
}

func (s *Session) admitViewer(ctx context.Context) error {
	startupContext, cancel := context.WithDeadline(ctx, s.limitWait(startupTimeout))
	defer cancel()
	var err error
	s.attachment, err = s.service.acquireSlot(startupContext, s.viewer)
	switch {
	case err == nil:
		s.service.metrics.countAdmission(s.viewer.kind, s.hasSlot)
		return nil
	case errors.Is(err, cluster.ErrStreamUnknown):
		return api.NewOfflineProblem(s.request.Stream)
	case errors.Is(err, errAddressLimit):
		s.service.metrics.refusals.WithLabelValues("address_limit").Inc()
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity,
			"address %s already has %d viewers on server %s", s.viewer.address,
			s.service.options.MaxSlotsPerAddress, s.service.options.Self.ID).WithRetryAfter(slotIdleTimeout)
	case errors.Is(err, errServerFull):
		return s.redirectOrRefuse(ctx, causeFull)
	default:
		return s.redirectOrRefuse(ctx, causeStale)
	}
}

// acquireSlot starts the replica if necessary, and attaches to a slot for it.
func (s *Service) acquireSlot(ctx context.Context, viewer admissionRequest) (attachment, error) {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	source, err := s.options.Hub.AcquireReplica(ctx, viewer.stream)
	if err != nil {
		return attachment{}, fmt.Errorf("acquire replica of stream %s: %w", viewer.stream, err)
	}
	if viewer.kind == placement.ViewerNew && s.options.Router.HasWaitingViewers(cmp.Or(viewer.region, s.options.Self.Region)) {
		source.ReleaseReference()
		return attachment{}, errServerFull
	}
	return s.slots.admitViewer(time.Now(), viewer, source)
}

// Close ends the request. The slot stays for slotIdleTimeout.
func (s *Session) Close() { s.service.slots.detachSession(time.Now(), s.attachment) }

// SignToken returns a renewed token for the slot.
func (s *Session) SignToken() string {
	if previousServer := s.service.slots.announceSlot(s.attachment); previousServer != "" {
		s.service.sendRelocated(previousServer, s.slot.viewerID, s.service.options.Self.ID)
	}
	return s.signTokenFor(s.service.options.Self.ID)
}

func (s *Session) signTokenFor(server cluster.NodeID) string {
	claims := token.Claims{
		ViewerID: s.viewer.claims.ViewerID, Stream: s.request.Stream, Server: server, ExpiresAt: time.Now().Add(token.Lifetime),
	}
	// A client that follows deadlines reports a link that is too slow, and tries it again after a refusal.
	if transferTime, size := s.link.getTrustedSample(); transferTime != 0 && (!s.hints.FollowsDeadlines() || transferTime <= deliveryBudget) {
		claims.TransferTime, claims.TransferBytes = transferTime, size
	} else if size := cmp.Or(s.bodySize, s.link.sampleSize); size > 0 { // After a 204, the next body may be as slow.
		claims.PendingBytes = s.bodySize
		claims.ExpiresAt = time.Now().Add(computeTokenLifetime(size, s.audience.getDeclaredBitrate()))
	}
	return s.service.options.Signer.SignToken(claims)
}

// WaitUntilCurrent returns a snapshot with a recent freshness proof, which has a segment unless its
// broadcast has ended. The proof of an end is younger than the request. It returns within maxResponseTime
// of the request. After an error the viewer must go elsewhere; a refusal keeps its slot.
func (s *Session) WaitUntilCurrent(ctx context.Context) (*replica.Snapshot, error) {
	for {
		snapshot, _, err := s.waitForProof(ctx, !s.hasSlot)
		if err != nil || !snapshot.IsEndUnconfirmed(s.receivedAt) {
			return snapshot, err
		}
		remainingTime := time.Until(s.limitWait(startupTimeout))
		if remainingTime <= 0 {
			return nil, s.redirectOrRefuse(ctx, causeStale)
		}
		if err := timing.WaitForChange(ctx, snapshot.Changed, remainingTime); err != nil {
			return nil, err
		}
	}
}

// waitForProof implements WaitUntilCurrent. It also returns when the proof expires.
func (s *Session) waitForProof(ctx context.Context, isFirstSegment bool) (*replica.Snapshot, time.Time, error) {
	for {
		currentAt := s.audience.replica.GetCurrentAt()
		snapshot := s.audience.replica.GetSnapshot()
		now := time.Now()
		releaseAt := currentAt.Add(s.getReleaseAge(now.Sub(currentAt)))
		expiresAt := releaseAt
		if isFirstSegment {
			expiresAt = currentAt.Add(maxJoinProofAge)
		}
		if now.Before(expiresAt) && (len(snapshot.Segments) > 0 || snapshot.Ended) {
			return snapshot, expiresAt, s.followBitrate(ctx, snapshot)
		}
		waitDeadline := s.limitWait(startupTimeout)
		if !currentAt.IsZero() {
			waitDeadline = timing.GetEarlier(waitDeadline, releaseAt)
		}
		if !now.Before(waitDeadline) {
			return nil, now, s.redirectOrRefuse(ctx, causeStale)
		}
		if err := timing.WaitForChange(ctx, snapshot.Changed, time.Until(timing.GetEarlier(waitDeadline, now.Add(pollInterval)))); err != nil {
			return nil, now, err
		}
	}
}

// followBitrate adapts the reservation to a change of the declared or the measured bitrate.
func (s *Session) followBitrate(ctx context.Context, snapshot *replica.Snapshot) error {
	bitrateBps := computeReservedBitrate(snapshot)
	if bitrateBps != s.bitrateBps && !s.service.slots.updateBitrate(s.attachment, bitrateBps, snapshot.Location.BitrateBps) {
		return s.redirectOrRefuse(ctx, causeFull)
	}
	s.bitrateBps = bitrateBps
	return nil
}
