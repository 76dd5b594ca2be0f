package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/placement"
)

// request is one HTTP request for a first segment. It is immutable, and only the viewer's region may
// use the viewer's state and join.
type request struct {
	viewer  *viewer
	join    *join
	attempt retry.AttemptID
	stream  *stream
	// previous is the slot of the viewer's token, or nil.
	previous              *slot
	hopCount              int
	isResume, isForwarded bool
	// sendAt is retry.Step.SendAt.
	sendAt time.Duration
}

// reportEvent calls record in the viewer's region at time at, if the attempt is still in flight then.
func (q *request) reportEvent(current *region, at time.Duration, record func(at time.Duration)) {
	current.scheduleCall(q.viewer.region, at, func(at time.Duration) {
		if q.isInFlight() {
			if record(at); q.viewer.join == q.join {
				q.viewer.advanceJoin(at)
			}
		}
	})
}

func (q *request) isInFlight() bool {
	return q.viewer.join == q.join && q.join.policy.IsInFlight(q.attempt)
}

// sendTo runs in the viewer's region. A paused node's kernel completes only the TCP handshake.
func (q *request) sendTo(at time.Duration, target *node) {
	home, policy := q.viewer.region, q.join.policy
	roundTrip, usesTLS := getClientRoundTrip(home, target.region), home.simulation.options.Access.UsesTLS()
	if target.state == nodeKilled {
		q.reportFailure(home, at+roundTrip)
		return
	}
	if q.join.connectedNode != target {
		home.countConnection(at)
		policy.RecordDial(at, q.attempt)
		at += roundTrip
		q.reportEvent(home, at, func(at time.Duration) { policy.RecordConnect(at, q.attempt) })
		if usesTLS {
			at += roundTrip
		}
		if !usesTLS || target.state != nodePaused {
			q.reportEvent(home, at, func(at time.Duration) { policy.RecordHandshake(at, q.attempt, usesTLS) })
		}
	}
	home.scheduleCall(target.region, max(at, q.sendAt)+roundTrip/2, func(at time.Duration) {
		switch {
		case target.state == nodePaused:
		case target.state == nodeKilled:
			q.reportFailure(target.region, at+roundTrip/2)
		case !q.stream.location.Live:
			q.reportOffline(target.region, at+roundTrip/2)
		default:
			target.handleRequest(at, q)
		}
	})
}

func (q *request) buildRouteRequest() placement.RouteRequest {
	route := placement.RouteRequest{Stream: q.stream.location.Stream, Region: q.viewer.region.name, Forwarded: q.isForwarded}
	route.IsLastAttempt = q.hopCount == api.MaxHops
	if q.previous != nil {
		route.Kind, route.ViewerID, route.ExcludedServer = placement.ViewerDisplaced, q.viewer.id, q.previous.replica.server.member.ID
	}
	return route
}

// sendDecision answers with a redirect or a refusal, which leaves sender at time at.
func (q *request) sendDecision(sender *node, at time.Duration, decision placement.Decision, hopCount int) {
	current := sender.region
	at += getClientRoundTrip(q.viewer.region, current) / 2
	if target := current.simulation.nodesByID[decision.Target]; target != nil {
		q.reportRedirect(current, at, target, hopCount)
		return
	}
	lacksCapacity := sender.state == nodeRunning
	q.reportEvent(current, at, func(at time.Duration) {
		if home := q.viewer.region; q.isResume && !q.join.isRefused && home.simulation.isMeasured(at) {
			home.measurements.DroppedViewerCount++
		}
		q.join.isRefused, q.join.connectedNode = true, sender
		q.join.policy.RecordRefusal(at, q.attempt, (decision.RetryAfter + time.Second - 1).Truncate(time.Second), lacksCapacity)
	})
}

func (q *request) reportRedirect(current *region, at time.Duration, target *node, hopCount int) {
	q.reportEvent(current, at, func(at time.Duration) {
		q.join.redirectCount++
		if q.join.policy.RecordRedirect(at, q.attempt, target, false); q.isInFlight() {
			next := *q
			next.hopCount, next.isForwarded = hopCount, q.viewer.region.simulation.serversByID[target.member.ID] == nil
			next.sendTo(at, target)
		}
	})
}

func (q *request) reportFailure(current *region, at time.Duration) {
	q.reportEvent(current, at, func(at time.Duration) { q.join.policy.RecordFailure(at, q.attempt) })
}

func (q *request) reportOffline(current *region, at time.Duration) {
	q.reportEvent(current, at, func(time.Duration) { q.viewer.finishJoin(workload.Never, nil, stageTimes{}) })
}
