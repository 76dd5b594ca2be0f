package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

// A fault concerns many streams at once, and delay looks like a fault. So each reaction has a budget for the process. The
// limits exceed what the 100 streams of a server at full scale need for the loss of a region. See journal/save-overload.md.
const (
	// maxReadsInFlight fills the batches of the metadata store.
	maxReadsInFlight = 128
	// A poll is a periodic read, or any read while the metadata store fails.
	pollsPerTick = 10
	maxPollBurst = 400

	// maxTransitionsInFlight applies to the replacements of holders, and separately to all other epochs.
	maxTransitionsInFlight = 128
	// maxTransitionsWithoutCPU replaces it for the other epochs while this server lacks CPU time.
	maxTransitionsWithoutCPU = 16
	// A transition counts for at most transitionSlotTime, so that those which cannot end block no others.
	transitionSlotTime = 2 * time.Second

	// While this server lacks CPU time, repair has at most minFetchBudget fetches in flight. The limit then grows by a sixteenth
	// at each tick, so that it passes the rate which the saves leave slowly.
	minFetchBudget = maxFetchesPerNode
	maxFetchBudget = 1 << 16

	// Maintenance is a change of the voters, or a former holder's inspection. No upload waits for it.
	maintenancePerTick           = 10
	maintenancePerTickWithoutCPU = 1
	maxMaintenanceBurst          = 100

	// A partner whose failure is doubtful loses one stream in each doubtfulTakeoverInterval.
	doubtfulTakeoverInterval = 500 * time.Millisecond
	maxDoubtfulTakeoverBurst = 8
)

// budget grants units in the order of the first requests. A stream repeats its request at every tick until it succeeds.
type budget struct {
	availableCount int
	waiting        []*ticket
}

// ticket is the request of one stream for a unit of one budget.
type ticket struct {
	isWaiting bool
	// isRequested is true if the stream has requested the unit since the last tick.
	isRequested bool
	// grantedAt is the time of the tick in which the stream may take the unit.
	grantedAt time.Time
}

// takeUnit reports whether the stream of t may act now.
func (b *budget) takeUnit(now time.Time, t *ticket) bool {
	switch {
	case t.grantedAt.Equal(now):
		t.grantedAt = time.Time{}
		return true
	case b.availableCount > 0:
		b.availableCount--
		return true
	case !t.isWaiting:
		b.waiting = append(b.waiting, t)
	}
	t.isWaiting, t.isRequested = true, true
	return false
}

// refillUnits sets the available units at the start of a tick, and grants them to the tickets that have waited longest.
func (b *budget) refillUnits(now time.Time, availableCount int) {
	b.availableCount = availableCount
	b.waiting = slices.DeleteFunc(b.waiting, func(t *ticket) bool {
		if t.isRequested && b.availableCount > 0 {
			b.availableCount, t.grantedAt, t.isRequested = b.availableCount-1, now, false
		}
		t.isWaiting, t.isRequested = t.isRequested, false
		return !t.isWaiting
	})
}

// transitionBudget bounds the transitions in flight.
type transitionBudget struct {
	budget
	admitted []*stream
}

func (b *transitionBudget) refillSlots(now time.Time, limit int) {
	b.admitted = slices.DeleteFunc(b.admitted, func(s *stream) bool {
		return !s.coordinator.hasSlot()
	})
	b.refillUnits(now, limit-len(b.admitted))
}

// budgets are those of one Node.
type budgets struct {
	reads, polls budget
	readCount    int // In flight.
	// isMetadataFailing is true if the latest read or swap has failed.
	isMetadataFailing bool

	takeovers, otherEpochs transitionBudget
	doubtfulTakeovers      budget
	nextDoubtfulTakeoverAt time.Time
	fetchBudget            int
	maintenance            budget
	// areMostPeersLate is the result of Node.areMostPeersLate at the last tick.
	areMostPeersLate bool
	// timelyRemotePingAt is the result of Node.findTimelyRemotePing at the last tick.
	timelyRemotePingAt time.Time
}

func newBudgets() budgets {
	slots := transitionBudget{budget: budget{availableCount: maxTransitionsInFlight}}
	return budgets{
		reads: budget{availableCount: maxReadsInFlight}, polls: budget{availableCount: maxPollBurst},
		fetchBudget: maxFetchBudget, maintenance: budget{availableCount: maxMaintenanceBurst},
		takeovers: slots, otherEpochs: slots, doubtfulTakeovers: budget{availableCount: maxDoubtfulTakeoverBurst},
	}
}

func (n *Node) refillBudgets() {
	b := &n.budgets
	b.reads.refillUnits(n.now, maxReadsInFlight-b.readCount)
	pollCount := b.polls.availableCount
	if b.readCount < maxReadsInFlight {
		pollCount = min(pollCount+pollsPerTick, maxPollBurst)
	}
	b.polls.refillUnits(n.now, pollCount)

	b.takeovers.refillSlots(n.now, maxTransitionsInFlight)
	if n.lacksCPU() {
		b.otherEpochs.refillSlots(n.now, maxTransitionsWithoutCPU)
		b.fetchBudget = minFetchBudget
		b.maintenance.refillUnits(n.now, maintenancePerTickWithoutCPU)
	} else {
		b.fetchBudget = min(b.fetchBudget+b.fetchBudget/16, maxFetchBudget)
		b.maintenance.refillUnits(n.now, min(b.maintenance.availableCount+maintenancePerTick, maxMaintenanceBurst))
		b.otherEpochs.refillSlots(n.now, maxTransitionsInFlight)
	}
	doubtfulCount := b.doubtfulTakeovers.availableCount
	if !n.now.Before(b.nextDoubtfulTakeoverAt) {
		doubtfulCount, b.nextDoubtfulTakeoverAt = min(doubtfulCount+1, maxDoubtfulTakeoverBurst), n.now.Add(doubtfulTakeoverInterval)
	}
	b.doubtfulTakeovers.refillUnits(n.now, doubtfulCount)
	b.areMostPeersLate, b.timelyRemotePingAt = n.areMostPeersLate(), n.findTimelyRemotePing()
}

func (n *Node) isPeerLate(id cluster.NodeID) bool {
	return n.isSuspected(id) || n.peers[id].roundTrip.getValue(n.now) > silenceTimeout
}

// findTimelyRemotePing returns the send time of the newest answered ping of the peers in other regions that are not late.
func (n *Node) findTimelyRemotePing() (sentAt time.Time) {
	roster := n.membership.GetRoster()
	self, _ := roster.GetMember(n.self.ID)
	for id, p := range n.peers {
		if member, _ := roster.GetMember(id); member.Live && member.Region != self.Region && !n.isPeerLate(id) {
			sentAt = timing.GetLater(sentAt, p.answeredPingAt)
		}
	}
	return sentAt
}

// isFailureDoubtful reports whether this server or its region's network may be the cause of the partner's timeout. Neither is
// if this server has CPU time, and another region has answered in time after the partner was silent for silenceTimeout.
// The new backups of the first takeovers give such answers even if all former partners are silent.
func (s *stream) isFailureDoubtful() bool {
	n := s.node
	if !n.budgets.areMostPeersLate || s.detector.partnerRestarted || !s.mayPartnerRun() {
		return false
	}
	return n.lacksCPU() || !n.budgets.timelyRemotePingAt.After(n.openPeer(s.getPartner().ID).pongAt.Add(silenceTimeout))
}

// areMostPeersLate reports whether most of the pinged servers that have a lease and a connection are late, in more than
// one region. The cause is then more likely this server or the network than those servers.
func (n *Node) areMostPeersLate() bool {
	roster, peerCount := n.membership.GetRoster(), 0
	var lateRegions []string
	for id, p := range n.peers {
		member, _ := roster.GetMember(id)
		if !member.Live || p.disconnected || n.now.Sub(p.lastPingAt) > silenceTimeout {
			continue
		}
		if peerCount++; n.isPeerLate(id) {
			lateRegions = append(lateRegions, member.Region)
		}
	}
	return 2*len(lateRegions) > peerCount && slices.Min(lateRegions) != slices.Max(lateRegions)
}

// admitRead reports whether the needed read may start now.
func (ra *recordAccess) admitRead() bool {
	n := ra.stream.node
	switch {
	case !ra.readNeeded || n.budgets.isMetadataFailing:
		return n.budgets.polls.takeUnit(n.now, &ra.pollTicket)
	case ra.stream.coordinator.hasSlot():
		return true
	}
	return n.budgets.reads.takeUnit(n.now, &ra.readTicket)
}

// hasSlot reports whether a transition counts toward its budget.
func (co *coordinator) hasSlot() bool {
	return co.transition != nil && co.stream.node.now.Sub(co.transition.admittedAt) < transitionSlotTime
}

// admitTransition reports whether the transition may take its first step now. A sealed epoch saves nothing, so it never waits.
func (co *coordinator) admitTransition(reason Reason) bool {
	s, t := co.stream, co.transition
	n, b := s.node, &s.node.budgets
	slots, slotTicket := &b.otherEpochs, &t.otherEpochTicket
	if reason.IsFailure() || reason == ReasonHandover || reason == ReasonColdStart {
		slots, slotTicket = &b.takeovers, &t.takeoverTicket
	}
	switch {
	case s.sealReason != reasonNone:
	case reason == ReasonFailover && s.isFailureDoubtful():
		if !b.doubtfulTakeovers.takeUnit(n.now, &t.doubtfulTicket) {
			return false
		}
	case !slots.takeUnit(n.now, slotTicket):
		return false
	}
	t.admittedAt, slots.admitted = n.now, append(slots.admitted, s)
	return true
}

// mayPartnerRun reports whether the partner has its lease, and has not closed its heartbeat connection.
func (s *stream) mayPartnerRun() bool {
	return !s.node.openPeer(s.getPartner().ID).disconnected && isRunning(s.node.membership.GetRoster(), s.getPartner())
}
