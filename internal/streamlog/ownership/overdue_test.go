package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// holderFailures interrupt the uploads of a stream for duration.
var holderFailures = map[string]func(sim *simulation, duration time.Duration){
	"owner crash": func(sim *simulation, duration time.Duration) {
		sim.metadataDownUntil = sim.now.Add(duration)
		sim.listHolders()[0].killProcess(duration)
	},
	"backup crash": func(sim *simulation, duration time.Duration) {
		sim.metadataDownUntil = sim.now.Add(duration)
		sim.listHolders()[1].killProcess(duration)
	},
	"pause of all servers": func(sim *simulation, duration time.Duration) {
		for _, s := range sim.servers {
			s.pausedUntil = sim.now.Add(duration)
		}
	},
	"restart": (*simulation).restartHolders,
	"restore": func(sim *simulation, duration time.Duration) {
		sim.restoreRecord(sim.record)
		sim.metadataDownUntil = sim.now.Add(duration)
	},
}

func TestFailureDoesNotPostponeTheEndOfAnOverdueBroadcast(t *testing.T) {
	for name, fail := range holderFailures {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			uploadedAt := sim.now
			for range 2 {
				sim.runFor(30 * time.Second)
				fail(sim, 8*time.Second)
			}
			sim.expectEndWithin(t, uploadedAt, 2*time.Second)
		})
	}
}

func TestOverdueBroadcastCanResumeAfterAFailureThatOutlastsItsTimeout(t *testing.T) {
	for name, fail := range holderFailures {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			sim.runFor(70 * time.Second)
			fail(sim, 30*time.Second)
			sim.runFor(37 * time.Second)
			if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))); outcome.Problem != nil || outcome.Number == 0 {
				t.Errorf("upload 7 s after the failure = %+v, expected a save", outcome)
			}
		})
	}
}

// forceFailoverPastHolders lets another server close the epoch, while interrupt keeps both holders away.
func (sim *simulation) forceFailoverPastHolders(t *testing.T, interrupt func(*server)) {
	t.Helper()
	forcedFailoverCount, survivor := sim.reasonCounts[ownership.ReasonForcedFailover], sim.listOtherServers(sim.listHolders()...)[0]
	for _, holder := range sim.listHolders() {
		interrupt(holder)
	}
	survivor.node.InspectStream(sim.now, streamName)
	if sim.runFor(20 * time.Second); sim.reasonCounts[ownership.ReasonForcedFailover] != forcedFailoverCount+1 {
		t.Fatalf("record = %+v, expected a forced failover", sim.record)
	}
}

func TestFormerHolderOfAForcedFailoverReportsTheIdleTime(t *testing.T) {
	for name, interrupt := range map[string]func(*server){
		"crash": func(s *server) { s.killProcess(25 * time.Second) },
		"pause": func(s *server) { s.pausedUntil = s.sim.now.Add(25 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			uploadedAt := sim.now
			sim.runFor(40 * time.Second)
			sim.forceFailoverPastHolders(t, interrupt)
			sim.expectEndWithin(t, uploadedAt, 2*time.Second)
		})
	}
}

func TestFormerHolderOfAForcedFailoverDoesNotEndTheNextBroadcast(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(60 * time.Second)
	sim.forceFailoverPastHolders(t, func(s *server) { s.killProcess(40 * time.Second) })
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("b", 0)))
	sim.expectEndWithin(t, sim.now, 2*time.Second)
}

// The servers see the same whether the publisher has left at the failure, or has uploaded to the failed holders until their return.
func TestBroadcastThatIsAbandonedAtAFailureEndsOneTimeoutAfterThatFailure(t *testing.T) {
	const downtime = 8 * time.Second
	for _, resumes := range []bool{true, false} {
		sim := startIdleBroadcast(t)
		sim.restartHolders(downtime)
		sim.runFor(downtime + 89*time.Second)
		if resumes {
			if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))); !outcome.Created {
				t.Errorf("upload 89 s after the failure = %+v, expected a save", outcome)
			}
		} else if sim.runFor(10 * time.Second); sim.record.Live {
			t.Error("the broadcast is live 99 s after the failure, expected its end")
		}
		sim.requireNoViolation(t)
	}
}

func TestAbandonedBroadcastEndsInTimeAfterTheLossOfBothHolders(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(time.Minute)
	holders := sim.listHolders()
	sim.restartHolders(time.Hour)
	for range 45 {
		sim.listOtherServers(holders...)[0].node.InspectStream(sim.now, streamName)
		sim.runFor(time.Second)
	}
	if sim.requireNoViolation(t); slices.Contains(holders, sim.listHolders()[0]) {
		t.Fatal("the owner is a lost holder, expected a forced failover")
	}
	if sim.record.Live {
		t.Error("the broadcast is live 105 s after its upload, expected its end")
	}
}

func TestBroadcastThatHasResumedGetsAWholeTimeoutAfterAForcedFailover(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(time.Minute)
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1)))
	sim.runFor(time.Second)
	sim.forceFailoverPastHolders(t, func(s *server) { s.killProcess(time.Hour) })
	if sim.runFor(75 * time.Second); !sim.record.Live {
		t.Error("the broadcast has ended 95 s after the loss of its holders, expected 90 s from the forced failover")
	}
}

func TestWrongClockOfOneRestartedHolderDoesNotEndABroadcastEarly(t *testing.T) {
	for holderIndex := range 2 {
		sim := startIdleBroadcast(t)
		uploadedAt := sim.now
		sim.runFor(30 * time.Second)
		sim.restartHolders(time.Second)
		held := &sim.listHolders()[holderIndex].heldStreams[0]
		held.IdleSince = held.IdleSince.Add(-time.Hour)
		sim.expectEndWithin(t, uploadedAt, 2*time.Second)
	}
}

func TestOverdueBroadcastEndsAfterItsOnlyHolderIsPausedPastTheTimeout(t *testing.T) {
	sim := startIdleBroadcast(t)
	uploadedAt, holders := sim.now, sim.listHolders()
	sim.runFor(15 * time.Second)
	sim.metadataDownUntil = sim.now.Add(85 * time.Second)
	holders[0].killProcess(time.Hour)
	sim.runFor(65 * time.Second)
	holders[1].pausedUntil = sim.now.Add(20 * time.Second)
	sim.expectEndWithin(t, uploadedAt, 25*time.Second)
}

func TestPauseDuringARecoveryDoesNotPostponeTheEndOfAnOverdueBroadcast(t *testing.T) {
	sim := startIdleBroadcast(t)
	uploadedAt := sim.now
	sim.runFor(30 * time.Second)
	sim.restartHolders(time.Second)
	holders := sim.listHolders()
	sim.runUntil(time.Minute, func() bool { return holders[0].sentTailReportCount+holders[1].sentTailReportCount > 0 })
	sender, receiver := holders[0], holders[1]
	if sender.sentTailReportCount == 0 {
		sender, receiver = receiver, sender
	}
	receiver.pausedUntil, sender.metadataCutUntil = sim.now.Add(8*time.Second), sim.now.Add(15*time.Second) // The receiver swaps.
	sim.expectEndWithin(t, uploadedAt, 2*time.Second)
}
