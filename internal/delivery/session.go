package delivery

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/token"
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
	// FollowsStale is true if the first of those redirects came from a stale replica.
	FollowsStale bool
	// IsPlayer is true for an HLS player.
	IsPlayer bool
}

// Session is one request of an admitted viewer. It is not safe for concurrent use, but a slot
// may have several sessions. An error of its methods is a *Redirect, an *api.Problem, or means
// that the request failed.
type Session struct {
	service    *Service
	request    SessionRequest
	viewer     admissionRequest
	receivedAt time.Time
	// hasSlot is true if the viewer had a slot on this server before this request.
	hasSlot bool
	attachment
}

// OpenSession finds the viewer's slot, switches its stream, or admits the viewer. The caller must
// Close the Session. The slot of a new viewer outlives it only if CommitSlot or SignToken was called.
func (s *Service) OpenSession(httpRequest *http.Request, request SessionRequest) (*Session, error) {
	session := s.newSession(request)
	if err := session.openSlot(httpRequest); err != nil {
		return nil, err
	}
	if redirect := session.completeMove(); redirect != nil {
		session.Close()
		return nil, redirect
	}
	return &session, nil
}

func (s *Service) newSession(request SessionRequest) Session {
	now := time.Now()
	viewer := admissionRequest{kind: placement.ViewerNew, stream: request.Stream, region: request.Region}
	var err error
	if viewer.claims, err = s.options.Signer.VerifyToken(request.Token, now); err == nil {
		viewer.kind = placement.ViewerDisplaced
	} else if !errors.Is(err, token.ErrExpired) {
		// The signature protects the ID, so it need not be unpredictable.
		viewer.claims.ViewerID, request.Token = rand.Uint64()|1, ""
	}
	return Session{service: s, request: request, viewer: viewer, receivedAt: now}
}

func (s *Session) openSlot(httpRequest *http.Request) error {
	slots := s.service.slots
	if s.attachment, s.hasSlot = slots.resumeSlot(s.receivedAt, &s.viewer); s.hasSlot {
		s.viewer.kind = placement.ViewerDisplaced
	} else if redirect := s.followForward(); redirect != nil {
		return redirect
	}
	if !s.address.IsValid() {
		s.viewer.address = s.service.options.GetClientAddress(httpRequest)
	}
	if s.slot == nil {
		return s.admitViewer(httpRequest.Context())
	}
	if s.viewer.address.IsValid() { // A slot that was reserved for a move has no address yet.
		slots.updateSlot(s.slot.viewerID, func(arrived *slot) {
			slots.addresses.AddUsage(arrived.address, -1, -arrived.bitrateBps)
			arrived.address = s.viewer.address
			slots.addresses.AddUsage(arrived.address, 1, arrived.bitrateBps)
		})
	}
	return nil
}

// isSwitch reports whether the viewer's token is for another stream.
func (s *Session) isSwitch() bool {
	return s.viewer.claims.Stream != "" && s.viewer.claims.Stream != s.request.Stream
}

// isResume reports whether the viewer has lost its slot, and has a valid token.
func (s *Session) isResume() bool { return !s.hasSlot && s.viewer.kind == placement.ViewerDisplaced }

// getHoldDeadline returns when every wait of the request ends.
func (s *Session) getHoldDeadline() time.Time { return s.receivedAt.Add(timeouts.HoldTime) }

// GetRaidNotice returns the announced raid that applies to the viewer, if any.
func (s *Session) GetRaidNotice() raid.Notice {
	return s.service.options.Raids.GetNotice(s.request.Stream, s.slot.viewerID, s.enteredAt)
}

// Close ends the request.
func (s *Session) Close() { s.service.slots.detachRequest(time.Now(), s.slot) }

// CommitSlot makes the slot outlive the request, and makes it the viewer's only slot.
func (s *Session) CommitSlot() {
	if previousServer := s.slot.commitLease(admission.LeaseActive); previousServer != "" {
		s.service.sendRelocated(previousServer, s.slot.viewerID, s.service.options.Self.ID)
	}
}

// SignToken commits the slot, and returns a renewed token for it.
func (s *Session) SignToken() string {
	s.CommitSlot()
	return s.signTokenFor(s.service.options.Self.ID)
}

func (s *Session) signTokenFor(server cluster.NodeID) string {
	claims := s.viewer.claims
	claims.Stream, claims.Server = s.request.Stream, server
	claims.RenewExpiry(time.Now())
	return s.service.options.Signer.SignToken(claims)
}
