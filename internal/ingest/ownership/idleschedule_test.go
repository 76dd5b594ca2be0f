package ownership_test

import (
	"math/rand/v2"
	"testing"
	"time"
)

// runIdleSchedule injects faults, one at a time, until an abandoned broadcast ends. Each may postpone that by its duration plus 12 s.
func runIdleSchedule(seed uint64) *simulation {
	shape := rand.New(rand.NewPCG(seed, 1))
	serverCount := 3 + shape.IntN(4)
	sim := newSimulation(seed, 1+shape.IntN(3), serverCount)
	sim.hasLostData = true // Keeps every disk intact.
	sim.runFor(15 * time.Second)
	sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("a", 0)))
	uploadedAt, limit := sim.now, 91*time.Second
	jumpCount := 0
	hasEnded := func() bool {
		if len(sim.jumpedOwners) > jumpCount { // No server knows the idle time of two silent holders.
			jumpCount, limit = len(sim.jumpedOwners), max(limit, sim.now.Sub(uploadedAt)+91*time.Second)
		}
		return !sim.record.Live
	}
	for sim.violation == nil && !sim.runUntil(15*time.Second+sim.drawDuration(30*time.Second), hasEnded) {
		if sim.now.Sub(uploadedAt) > limit {
			break
		}
		duration := sim.drawDuration(15 * time.Second)
		limit += duration + 12*time.Second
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
			sim.scheduleEvent(duration, func() { s.killProcess(0) })
		}
	}
}

func TestIdleSchedules(t *testing.T) { runSchedules(t, runIdleSchedule) }
