package ownership_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	// idleEndTime is the timeout of a broadcast plus the latency of the swaps that pass it on.
	idleEndTime = 93 * time.Second
	// idleRecoveryTime covers a recovery after the end of a fault, one segment duration and 6 s.
	idleRecoveryTime = 14 * time.Second
)

// runIdleSchedule injects faults, one at a time, until an abandoned broadcast ends. That must be 90 s after its
// upload, or within idleRecoveryTime of the end of a fault. Neither the number nor the duration of earlier faults matters.
func runIdleSchedule(seed uint64) *simulation {
	shape := rand.New(rand.NewPCG(seed, 1))
	serverCount := 3 + shape.IntN(4)
	sim := newSimulation(seed, 1+shape.IntN(3), serverCount)
	sim.hasLostData = true // Keeps every disk intact.
	sim.runFor(15 * time.Second)
	sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("a", 0)))
	uploadedAt, limit := sim.now, idleEndTime
	hasEnded := func() bool { return !sim.record.Live }
	for sim.violation == nil && !sim.runUntil(15*time.Second+sim.drawDuration(30*time.Second), hasEnded) {
		if sim.now.Sub(uploadedAt) > limit {
			break
		}
		duration := sim.drawDuration(15 * time.Second)
		limit = max(limit, sim.now.Sub(uploadedAt)+duration+idleRecoveryTime)
		sim.injectIdleFault(duration)
		sim.runUntil(duration, hasEnded)
	}
	if actual := sim.now.Sub(uploadedAt); actual < 90*time.Second || actual > limit {
		sim.reportViolation("idle timeout: Live = %v after %v without an upload, expected the end after 90 s to %v", sim.record.Live, actual, limit)
	}
	return sim
}

func (sim *simulation) injectIdleFault(duration time.Duration) {
	targets, until := []*server{sim.drawTarget()}, sim.now.Add(duration)
	if sim.drawChance(0.3) {
		targets = sim.listHolders()
	}
	kinds := []string{"crash", "pause", "partition", "metadata outage", "metadata cut", "disk hang", "drain"}
	kind := kinds[sim.random.IntN(len(kinds))]
	for _, s := range targets {
		if s.node == nil {
			continue
		}
		sim.logEvent("%s of %s for %v", kind, s.member.ID, duration)
		switch kind {
		case "crash":
			s.killProcess(duration)
		case "pause":
			s.pausedUntil = until
		case "partition":
			sim.startPartition(targets, until)
		case "metadata outage":
			sim.metadataDownUntil = until
		case "metadata cut":
			s.metadataCutUntil = until
		case "disk hang":
			s.diskHangsUntil = until
		case "drain":
			s.startDrain()
			s.scheduleCall(duration, func(*ownership.Node) { s.killProcess(0) })
		}
	}
}

func TestIdleSchedules(t *testing.T) { runSchedules(t, runIdleSchedule) }

// runOverlappingIdleSchedule injects concurrent faults from 15 s after the upload. They end after 50 to 130 s.
// The limit is that of runIdleSchedule in about nine of ten schedules.
func runOverlappingIdleSchedule(seed uint64) *simulation {
	shape := rand.New(rand.NewPCG(seed, 1))
	sim := newSimulation(seed, 1+shape.IntN(3), 3+shape.IntN(4))
	sim.hasLostData = true // Keeps every disk intact.
	sim.runFor(15 * time.Second)
	sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("a", 0)))
	uploadedAt, faultsEnd := sim.now, 50*time.Second+sim.drawDuration(80*time.Second)
	for at := 15 * time.Second; at < faultsEnd; at += sim.drawDuration(12 * time.Second) {
		sim.scheduleEvent(at, func() { sim.injectIdleFault(min(sim.drawDuration(25*time.Second), faultsEnd-at)) })
	}
	limit := max(idleEndTime, faultsEnd+idleRecoveryTime)
	// The idle time of a record is relative to its swap, so it is lost with the holders that have witnessed that swap.
	previous, isUndated := sim.record, false
	sim.runUntil(5*time.Minute, func() bool {
		if record := sim.record; record.Epoch != previous.Epoch {
			isUndated = isUndated || previous.BroadcastID == "" && record.Live && record.Owner != previous.Owner && record.Owner != previous.Backup
			holders := sim.listHolders()
			sim.scheduleEvent(time.Second, func() {
				isUndated = isUndated || slices.ContainsFunc(holders, func(s *server) bool { return s.node == nil || s.node.GetRecord(streamName).Epoch < record.Epoch })
			})
		}
		previous = sim.record
		return !sim.record.Live
	})
	if isUndated {
		limit = faultsEnd + idleRecoveryTime + idleEndTime
	}
	if actual := sim.now.Sub(uploadedAt); actual < 90*time.Second || actual > limit {
		sim.reportViolation("idle timeout: Live = %v after %v without an upload, expected the end after 90 s to %v", sim.record.Live, actual, limit)
	}
	return sim
}

func TestOverlappingIdleSchedules(t *testing.T) { runSchedules(t, runOverlappingIdleSchedule) }
