package ownership_test

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// expectEndWithin requires that the stream stays live for 90 s from uploadedAt, and for at most extension longer.
func (sim *simulation) expectEndWithin(t *testing.T, uploadedAt time.Time, extension time.Duration) {
	t.Helper()
	sim.runUntil(5*time.Minute, func() bool { return !sim.record.Live })
	if actual, limit := sim.now.Sub(uploadedAt), 90*time.Second+extension; actual < 90*time.Second || actual > limit {
		t.Errorf("the broadcast ended %v after its upload, expected 90 s to %v", actual, limit)
	}
	sim.requireNoViolation(t)
}

func (sim *simulation) restartHolders(downtime time.Duration) {
	for _, holder := range sim.listHolders() {
		holder.killProcess(downtime)
	}
}

func TestRestartOfBothHoldersKeepsTheIdleTime(t *testing.T) {
	// A recovery near the timeout adds its duration, one segment duration and 6 s for the publisher's failover.
	const allowance = 12 * time.Second
	for name, test := range map[string]struct {
		fail     func(*simulation)
		duration time.Duration
	}{
		"restart": {func(sim *simulation) { sim.restartHolders(time.Second) }, time.Second},
		"restart with one empty disk": {func(sim *simulation) {
			sim.listHolders()[1].killProcess(time.Second)
			sim.listHolders()[0].replaceDisk()
		}, time.Second},
		"two restarts before the recovery": {func(sim *simulation) {
			holders := sim.listHolders()
			holders[0].killProcess(0)
			holders[1].killProcess(3 * time.Second)
			sim.scheduleEvent(time.Second, func() { holders[0].killProcess(0) })
		}, 3 * time.Second},
		"one holder stays away": {func(sim *simulation) {
			sim.listHolders()[0].killProcess(time.Second)
			sim.listHolders()[1].killProcess(20 * time.Second)
		}, 11 * time.Second},
		"restore": {func(sim *simulation) {
			sim.restoreRecord(sim.record)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			uploadedAt := sim.now
			for range 2 {
				sim.runFor(40 * time.Second)
				test.fail(sim)
			}
			sim.expectEndWithin(t, uploadedAt, 2*(test.duration+allowance))
		})
	}
}

func TestOutdatedIdleTimeDoesNotEndABroadcast(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(80 * time.Second)
	owner, backup := sim.listHolders()[0], sim.listHolders()[1]
	ownerStreams, backupStreams, backupDisk := owner.node.ListHeldStreams(), backup.node.ListHeldStreams(), maps.Clone(backup.disk)
	sim.waitForOutcome(owner.submitRequest(newRequest("a", 1)))
	uploadedAt := sim.now
	sim.restartHolders(time.Second)
	owner.heldStreams, backup.heldStreams, backup.disk = ownerStreams, backupStreams, backupDisk
	sim.expectEndWithin(t, uploadedAt, 3*time.Second)
}

func TestRetryThatOnlyTheOwnerHasSeenOutlastsARestart(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(80 * time.Second)
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 0)))
	uploadedAt := sim.now
	sim.restartHolders(time.Second)
	sim.expectEndWithin(t, uploadedAt, 3*time.Second)
}

// No upload can reach a server that is down, or whose partner has failed while no takeover is possible.
func TestOutageBeforeARestartIsNoIdleTime(t *testing.T) {
	for holderIndex := range 2 {
		sim := startIdleBroadcast(t)
		holders := sim.listHolders()
		sim.metadataDownUntil = sim.now.Add(3 * time.Minute)
		holders[holderIndex].killProcess(3 * time.Minute)
		holders[holderIndex].heldStreams = nil
		sim.runFor(2 * time.Minute)
		holders[1-holderIndex].killProcess(time.Minute)
		sim.runFor(time.Minute + 70*time.Second)
		if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))); outcome.Problem != nil || outcome.Number == 0 {
			t.Errorf("upload after the failure of holder %d = %+v, expected a save", holderIndex, outcome)
		}
	}
}

func TestRunningBroadcastDoesNotChangeItsHeldStream(t *testing.T) {
	sim := startIdleBroadcast(t)
	for index := range uint64(20) {
		sim.runFor(4 * time.Second)
		if slices.ContainsFunc(sim.listHolders(), func(s *server) bool { return !s.node.ListHeldStreams()[0].IdleSince.IsZero() }) {
			t.Fatalf("a holder stores an idle time before upload %d, expected none", index+1)
		}
		sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", index+1)))
	}
}

// The competitor seals the epoch, and has left when the swap succeeds.
func TestFailedStartOfAnotherBroadcastKeepsTheIdleTime(t *testing.T) {
	sim := startIdleBroadcast(t)
	uploadedAt := sim.now
	sim.runFor(80 * time.Second)
	sim.failsAtNextSwap = true
	if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("b", 0))); outcome.Problem == nil {
		t.Fatalf("upload during the outage = %+v, expected 503", outcome)
	}
	sim.runFor(3 * time.Second)
	sim.metadataDownUntil = sim.now
	sim.expectEndWithin(t, uploadedAt, 12*time.Second)
}
