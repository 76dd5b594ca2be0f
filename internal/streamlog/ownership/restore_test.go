package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// restoreRecord starts a generation with record. It restarts the running servers with their held streams.
func (sim *simulation) restoreRecord(record metadata.StreamRecord) {
	sim.store = store{minNumber: restoredNumberFloor}
	sim.record = record
	sim.record.Revision, sim.record.Writer = 1, metadata.Writer{}
	for _, s := range sim.servers {
		if s.node != nil {
			s.killProcess(0)
		}
	}
}

func TestHeldBroadcastIsRestoredAsEndedAfterTheRetention(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		owner.pausedUntil = sim.now.Add(ownership.Retention + 2*time.Second)
		sim.runFor(ownership.Retention + time.Second)
		if record := backup.node.ListHeldStreams()[0].BuildRestoredRecord(sim.now); !record.Live || record.BroadcastID == "" {
			sim.reportViolation("record of a current holder = %+v, expected it to be live", record)
		}
		if record := owner.node.ListHeldStreams()[0].BuildRestoredRecord(sim.now); record.Live || record.BroadcastID != "" || record.PresumedEnd == 0 {
			sim.reportViolation("record of a former holder = %+v, expected its broadcast to have ended", record)
		}
	})
}

func TestPresumedEndIsFinalWithoutALaterRecord(t *testing.T) {
	sim := startIdleBroadcast(t)
	held := sim.listHolders()[0].node.ListHeldStreams()[0]
	sim.restoreRecord(held.BuildRestoredRecord(sim.now.Add(time.Hour)))
	sim.runFor(5 * time.Second)
	problem := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))).Problem
	if problem == nil || problem.Type != api.ProblemBroadcastEnded || len(sim.record.EndedBroadcasts) != 1 || sim.record.PresumedEnd != 0 {
		t.Errorf("upload = %v with record %+v, expected 409 and one ended broadcast", problem, sim.record)
	}
}

func TestRestoredBroadcastWithAKnownEndDoesNotStayLive(t *testing.T) {
	sim := startIdleBroadcast(t)
	restored := sim.record
	restored.EndedBroadcasts = []uint64{metadata.HashBroadcastID("a")}
	sim.restoreRecord(restored)
	if sim.runFor(3 * time.Second); sim.record.Live || sim.record.BroadcastID != "" || len(sim.record.EndedBroadcasts) != 1 {
		t.Errorf("record 3 s after the restore = %+v, expected no broadcast and one end", sim.record)
	}
	if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 0))); outcome.Number != 1 {
		t.Errorf("retry = %+v, expected number 1", outcome)
	}
	sim.requireNoViolation(t)
}

func TestSuspicionWhileTheMetadataStoreIsFullStopsNothing(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, backup *server) {
		sim.record.Store.IsReadOnly, backup.pausedUntil = true, sim.now.Add(5*time.Second)
		sim.runFor(10 * time.Second) // checkRecovery then requires saves and proofs while the store stays full.
	})
}

func TestBroadcastOutlastsAMetadataOutageThatBeginsDuringASwap(t *testing.T) {
	sim := newSimulation(1, 1, 3)
	sim.runFor(time.Second)
	owner := sim.servers[0]
	sim.waitForOutcome(owner.submitRequest(newRequest("a", 0)))
	sim.failsAtNextSwap = true
	owner.node.StartDrain()
	if sim.runFor(5 * time.Second); sim.failsAtNextSwap {
		t.Fatal("no swap was sent")
	}
	outcome := sim.waitForOutcome(owner.submitRequest(newRequest("a", 1)))
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if outcome.Number != 2 {
			t.Errorf("upload = %v, expected number 2", outcome.Problem)
		}
	})
}

func TestWindowIsRepairedWhileARestoreWaitsForItsOtherHolder(t *testing.T) {
	for name, loseCopy := range map[string]func(sim *simulation, owner, backup *server){
		"owner":  func(_ *simulation, owner, _ *server) { owner.killProcess(time.Hour) },
		"backup": func(_ *simulation, _, backup *server) { backup.killProcess(time.Hour) },
		"disk":   func(_ *simulation, owner, _ *server) { owner.replaceDisk() },
		"owner, and a restart of the backup": func(_ *simulation, owner, backup *server) {
			owner.killProcess(time.Hour)
			backup.killProcess(time.Second)
		},
		"owner, and then the first copy": func(sim *simulation, owner, backup *server) {
			owner.killProcess(time.Hour)
			sim.runFor(30 * time.Second)
			for _, s := range slices.DeleteFunc(sim.listServersWithNumber(1), func(s *server) bool { return s == backup }) {
				s.killProcess(time.Hour)
			}
		},
	} {
		sim := startIdleBroadcast(t)
		sim.isFenced = true
		loseCopy(sim, sim.listHolders()[0], sim.listHolders()[1])
		sim.runFor(time.Minute)
		if actual := len(sim.listServersWithNumber(1)); actual != 2 {
			t.Errorf("loss of the %s: %d servers store number 1 in the fence, expected 2", name, actual)
		}
		sim.requireNoViolation(t)
	}
}

func TestRestartOfBothHoldersInAFenceMakesNoThirdCopy(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.isFenced = true
	sim.restartHolders(time.Second)
	sim.runFor(time.Minute)
	if actual := len(sim.listServersWithNumber(1)); actual != 2 {
		t.Errorf("%d servers store number 1, expected 2", actual)
	}
}
