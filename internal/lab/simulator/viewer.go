package simulator

import (
	"cmp"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/timeouts"
)

// viewer belongs to its own region. Other regions read only the fields of its profile.
type viewer struct {
	profile
	stream   *stream
	leaveAt  time.Duration
	switches []workload.Switch
	// slot is the last slot that has served the viewer, or nil.
	slot *slot
	// join is nil while the viewer has a slot and its first segment.
	join *join
}

// profile is immutable.
type profile struct {
	id                      uint64
	region                  *region
	isSilent, isSlow, isHLS bool
}

// join is the wait for one first segment, across redirects and retries.
type join struct {
	arrivedAt time.Duration
	policy    *retry.Policy[*node]
	// wakeAt is the time of the earliest scheduled call of advanceJoin.
	wakeAt time.Duration
	// connectedNode has an open connection, after a refusal or as a spare.
	connectedNode *node
	redirectCount int32
	// isResume is true if the viewer has lost its server.
	isRaid, isResume, isRefused, hasFailedRegion bool
}

func (s *simulation) addViewers() {
	for spec := range s.scenario.GenerateViewers() {
		isHLS := s.options.Access.IsHLSViewer(spec.Index)
		added := &viewer{
			profile: profile{id: uint64(spec.Index)<<1 | 1, region: s.regions[spec.Region], isSilent: spec.Silent || isHLS, isSlow: spec.Slow, isHLS: isHLS},
			stream:  s.streams[spec.Stream], leaveAt: spec.LeaveAt, switches: spec.Switches,
			join: &join{arrivedAt: spec.JoinAt, isRaid: spec.Origin == workload.OriginRaid},
		}
		if spec.Origin == workload.OriginInitial {
			added.join.arrivedAt = -s.options.Settle - 1 - time.Duration(s.random.Int64N(int64(s.options.Ramp)))
		}
		s.viewers, added.region.arrivals = append(s.viewers, added), append(added.region.arrivals, added)
	}
}

// startJoin gives started the product's retry policy. If current is not nil, the policy is in the
// state of a viewer that current has just served.
func (v *viewer) startJoin(at time.Duration, started *join, current *server) {
	r := v.region
	v.join, started.wakeAt, started.hasFailedRegion = started, retry.Never, r.hasFailed
	if started.arrivedAt >= 0 {
		r.pendingJoinCount++
	}
	started.policy = retry.NewPolicy(r.drawCandidates(started.arrivedAt), timeouts.SilenceTimeout, r.random.Uint64())
	if current == nil {
		return
	}
	id := started.policy.Advance(at).Attempt
	started.policy.RecordRedirect(at, id, &current.node, false)
	started.policy.RecordHandshake(at, id, r.simulation.options.Access.UsesTLS())
	started.policy.RecordCompletion(at, id, false)
}

func (v *viewer) handleArrival() {
	v.startJoin(v.join.arrivedAt, v.join, nil)
	v.advanceJoin(v.join.arrivedAt)
}

// advanceJoin sends the attempt that the retry policy starts at time at, if any.
func (v *viewer) advanceJoin(at time.Duration) {
	j := v.join
	if step := j.policy.Advance(at); step.Attempt != 0 {
		started := &request{viewer: v, join: j, attempt: step.Attempt, stream: v.stream, previous: v.slot, isResume: j.isResume, sendAt: step.SendAt}
		if step.ForbidsRedirect {
			started.hopCount = api.MaxHops
		}
		started.sendTo(at, step.Node)
	}
	if wakeAt := max(j.policy.GetWakeTime(), at); wakeAt < j.wakeAt {
		j.wakeAt = wakeAt
		v.region.scheduleCall(v.region, wakeAt, func(at time.Duration) {
			if v.join == j && j.wakeAt == at {
				j.wakeAt = retry.Never
				v.advanceJoin(at)
			}
		})
	}
}

// adoptSlot schedules the viewer's next action on adopted.
func (v *viewer) adoptSlot(at time.Duration, adopted *slot) {
	v.slot = adopted
	actionAt, runAction := v.leaveAt, v.leaveStream
	if len(v.switches) > 0 {
		actionAt, runAction = v.switches[0].At, v.switchChannel
	}
	if actionAt != workload.Never {
		v.region.scheduleCall(v.region, max(at, actionAt), func(at time.Duration) {
			if v.isServedBy(adopted) {
				runAction(at)
			}
		})
	}
}

func (v *viewer) isServedBy(serving *slot) bool { return v.slot == serving && v.join == nil }

// sendToSlot calls run in the region of v.slot, after a one-way trip.
func (v *viewer) sendToSlot(at time.Duration, run func(at time.Duration)) {
	destination := v.slot.replica.server.region
	v.region.scheduleCall(destination, at+getClientRoundTrip(v.region, destination)/2, run)
}

func (v *viewer) leaveStream(at time.Duration) {
	if v.isSilent {
		v.sendToSlot(at, v.slot.endRequest)
	} else {
		v.sendToSlot(at, v.slot.releaseSlot)
	}
	v.slot = nil
}

// switchChannel interrupts a long poll, so the viewer opens a new connection to its server.
func (v *viewer) switchChannel(at time.Duration) {
	v.sendToSlot(at, v.slot.endRequest)
	v.startJoin(at, &join{arrivedAt: v.switches[0].At, isRaid: true}, v.slot.replica.server)
	v.join.policy.SetStandbys(v.slot.listUngroupedStandbys())
	v.stream, v.switches = v.region.simulation.streams[v.switches[0].Stream], v.switches[1:]
	v.join.policy.CancelAttempts(at)
	v.advanceJoin(at)
}

// loseServer starts the resume of a viewer whose poll has been open since polledAt, when its server
// fails in the manner of state.
func (v *viewer) loseServer(at, polledAt time.Duration, state nodeState, standbys []*node) {
	lost, resume := v.slot.replica.server, &join{arrivedAt: at, isResume: true}
	v.startJoin(polledAt, resume, lost)
	if resume.policy.SetStandbys(standbys); v.region.simulation.options.StandbyPreparation == PrepareConnections {
		resume.connectedNode = findFarStandby(standbys, lost.region)
	}
	resume.policy.SetExpectsParts(polledAt, v.stream.partCount > 1 && !v.isHLS)
	poll := &request{viewer: v, join: resume, attempt: resume.policy.Advance(polledAt).Attempt, stream: v.stream, previous: v.slot, isResume: true}
	switch {
	case state == nodeKilled:
		poll.reportFailure(v.region, at+getClientRoundTrip(v.region, lost.region)/2)
	case state == nodeIsolated && len(standbys) > 0:
		// The server answers polls until it redirects the viewer to a standby. Its last proof is taken as new.
		target := standbys[0]
		if target.state == nodeIsolated {
			target = cmp.Or(findFarStandby(standbys, lost.region), target)
		}
		isPartitioned := target.region == lost.region || len(v.region.simulation.regions) != 2
		minAge, spread := timeouts.GetEvacuationWindow(isPartitioned)
		poll.reportRedirect(v.region, at+minAge+v.region.drawDuration(spread), target, 0)
	default:
		v.advanceJoin(at)
	}
}
