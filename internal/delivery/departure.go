package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// maxReturnCount bounds the moves that one slot can abandon or postpone, so that a client that ignores redirects cannot block a drain.
const maxReturnCount = 3

// departure is the last stage of a planned move, at its source. The slot stays until the target has served the
// viewer. A request of api.RouteLive that arrives after the redirect has failed there, and cancels the move.
type departure struct {
	// isOwnStandby is true if the latest response has named this server as the viewer's first standby.
	isOwnStandby bool
	// redirectedTo is the target to which the viewer has been sent, and abandonedTarget the one from which it has returned.
	redirectedTo, abandonedTarget cluster.NodeID
	returnCount                   int
	// isPlayerRedirected is true if an HLS player has got the redirect of the latest move, and has not returned from its target.
	isPlayerRedirected bool
	// arrivalToken is that of the latest redirect after which an HLS player was served here. Some players
	// keep the URL of a redirect, so a later request with that token has followed none.
	arrivalToken string
	// servedToken is that of the latest request of an HLS player that was served here. It can name any server.
	servedToken string
	// awaitsReloadUntil is the time until which only a blocking reload moves an HLS player, and not the segment before it.
	awaitsReloadUntil time.Time
	// source is the server from which a planned move has brought the viewer here, at arrivedAt.
	source    cluster.NodeID
	arrivedAt time.Time
}

// takeAbandonedTarget reports whether server is the abandoned target, and if so forgets it.
func (d *departure) takeAbandonedTarget(server cluster.NodeID) (isAbandoned bool) {
	isAbandoned = server != "" && server == d.abandonedTarget
	if isAbandoned {
		d.abandonedTarget = ""
	}
	return isAbandoned
}

// beginMove precedes each move of startMoves. An HLS player's requests do not show a return, so in a drain
// a redirect without an arrival counts as one. Otherwise nothing waits for its slot, and it may be unable to reach the target.
func (d *departure) beginMove(isDraining bool) {
	if d.isPlayerRedirected && isDraining {
		d.returnCount++
	}
	d.isPlayerRedirected = false
}

// advanceDeparture decides whether the request is redirected to s.moveTarget. It requires s.slot.mu.
func (s *Session) advanceDeparture() {
	if s.slot.formerServer != "" && s.claims.Server == s.service.options.Self.ID {
		s.slot.departure.source, s.slot.departure.arrivedAt = s.slot.formerServer, s.receivedAt
	}
	switch state := &s.slot.departure; {
	case s.Policy.KeepsToken && s.Hops > 0 && s.moveTarget != "" && state.returnCount < maxReturnCount:
		// Another node has sent it here, which may be the target. The target is not abandoned, because the player may keep its URL.
		s.slot.lease.CancelMove()
		s.moveTarget, state.isPlayerRedirected = "", false
		state.returnCount++
	case s.Policy.KeepsToken && s.moveTarget != "" && !s.BlockedAt.IsZero() && s.receivedAt.Sub(s.BlockedAt) > timeouts.ProofInterval:
		// The player's timeout includes this wait, its handshake and the target's wait for a proof. BlockReload moves the next reload at once.
		s.moveTarget, state.awaitsReloadUntil = "", s.receivedAt.Add(timeouts.SegmentDuration)
	case s.Policy.KeepsToken && s.BlockedAt.IsZero() && s.receivedAt.Before(state.awaitsReloadUntil):
		s.moveTarget = ""
	case s.Policy.KeepsToken: // Its requests overlap, and some players send each one to their first server.
	case state.redirectedTo != "" && state.returnCount < maxReturnCount:
		s.slot.lease.CancelMove()
		s.moveTarget, s.abandonedTarget = "", state.redirectedTo
		state.redirectedTo, state.abandonedTarget = "", state.redirectedTo
		state.returnCount++
	case s.moveTarget != "" && s.Hops >= api.MaxHops && state.returnCount < maxReturnCount: // The Link leads to the move.
		s.moveTarget = ""
		state.returnCount++
	case state.isOwnStandby:
		state.redirectedTo = s.moveTarget
	default:
		s.moveTarget = ""
	}
}

// completeMove returns a *Redirect if another server has reserved a slot for the viewer, or a refusal at the hop limit.
func (s *Session) completeMove() error {
	s.service.sendRelocated(s.slot.viewerID, s.service.options.Self.ID, s.abandonedTarget)
	if s.moveTarget == "" {
		return nil
	}
	redirect := s.redirectToSlot(s.moveTarget, api.RedirectReasonMove)
	var mayReturn bool
	s.slot.applyUpdate(func(moved *slot) {
		mayReturn = moved.departure.returnCount < maxReturnCount
		if redirect != nil && s.Policy.KeepsToken {
			moved.departure.isPlayerRedirected = true
		}
	})
	if redirect != nil && !mayReturn {
		s.service.relocateViewer(s.slot.viewerID, s.moveTarget)
		if !s.Policy.KeepsToken && s.Hops >= api.MaxHops {
			return s.newRefusal(causeFull).WithRetryAfter(timeouts.ResumeAllowance)
		}
	}
	return redirect
}

// returnMovedViewer returns a *Redirect to the source of the viewer's planned move, or nil if this server has answered the viewer
// since. The source still has the slot, whereas a partition may have begun here after the reservation, and other servers may be full.
func (s *Session) returnMovedViewer() error {
	// With the source's own token, the viewer has not been sent here, and resumes because the source has failed.
	if s.slot == nil || s.claims.Server != s.service.options.Self.ID || s.followsStale() || s.Hops >= api.MaxHops {
		return nil
	}
	var source cluster.NodeID
	s.slot.applyUpdate(func(reserved *slot) { source = reserved.formerServer })
	return s.redirectToSlot(source, api.RedirectReasonMove)
}

// reverseCompletedMove returns a *Redirect to the source of the viewer's planned move, at most once, if the replica has had no proof
// since the viewer's arrival. This server may then have answered it from inside a partition, so that the source still has its slot.
func (s *Session) reverseCompletedMove() error {
	if s.slot == nil || s.followsStale() || s.Hops >= api.MaxHops {
		return nil
	}
	var arrival departure
	s.slot.applyUpdate(func(moved *slot) { arrival, moved.departure.source = moved.departure, "" })
	options := &s.service.options
	source, _ := options.Roster.GetRoster().GetMember(arrival.source)
	if !source.Live || s.audience.replica.GetCurrentAt().After(arrival.arrivedAt) ||
		source.Region == options.Self.Region && s.service.detectPartition() == partitionRegion {
		return nil
	}
	return s.newRedirect(source, api.RedirectReasonStale)
}

// isOutdatedArrival reports whether the viewer has returned from server. After a pause, that server
// still answers the request that the viewer has given up. The slot here then registers again, so that it is the newer one.
func (s *Service) isOutdatedArrival(viewerID uint64, server cluster.NodeID) (isOutdated bool) {
	var kept *slot
	s.slots.updateSlot(viewerID, func(current *slot) { kept, isOutdated = current, current.departure.takeAbandonedTarget(server) })
	if isOutdated {
		s.registerSlot(kept)
	}
	return isOutdated
}
