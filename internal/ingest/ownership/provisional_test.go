package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
)

// lastRestoreID names the restore of restoreProvisionally.
const lastRestoreID = "last"

// restoreProvisionally starts a generation with record, which is provisional. It restarts the running servers with their held streams.
func (sim *simulation) restoreProvisionally(record metadata.StreamRecord) {
	sim.store = store{numberFloor: restoredNumberFloor}
	sim.record = record
	sim.record.Revision, sim.record.Writer, sim.record.IsProvisional, sim.record.RestoreID = 1, metadata.Writer{}, true, lastRestoreID
	for _, s := range sim.servers {
		if s.node != nil {
			s.killProcess(0)
		}
	}
}

func TestOutdatedRecordStartsNoEpochWhileServersAreAwaited(t *testing.T) {
	for name, crashCount := range map[string]int{"former owner": 1, "both former holders": 2} {
		t.Run(name, func(t *testing.T) {
			sim := newSimulation(1, 1, 7)
			sim.runFor(15 * time.Second)
			sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("a", 0)))
			outdated, formerHolders := sim.record, sim.listHolders()[:crashCount]
			for _, s := range formerHolders {
				s.killProcess(time.Hour)
			}
			sim.listOtherServers(formerHolders...)[0].node.InspectStream(sim.now, streamName)
			sim.runFor(30 * time.Second)
			number := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("b", 0))).Number
			current, holders := sim.record, sim.listHolders()
			for _, s := range holders {
				s.killProcess(time.Minute)
			}
			sim.restoreProvisionally(outdated)
			for _, s := range formerHolders {
				s.startProcess()
			}
			for range 20 {
				sim.runFor(2 * time.Second)
				if outcome := sim.waitForOutcome(formerHolders[0].submitRequest(newRequest("b", 0))); outcome.Problem == nil || outcome.Problem.Type != api.ProblemUnavailable {
					t.Fatalf("retry while its holders are awaited = %+v, expected 503", outcome)
				}
			}
			sim.record = current
			sim.record.Revision, sim.record.Writer = 2, metadata.Writer{}
			sim.runFor(25 * time.Second)
			if actual := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("b", 0))); number == 0 || actual.Number != number {
				t.Errorf("retry = %+v, expected number %d", actual, number)
			}
			sim.requireNoViolation(t)
		})
	}
}

func TestBroadcastThatRanDuringTheFenceAwaitsNoServer(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.isFenced = true
	for _, s := range sim.servers {
		s.node.HandleRestoreStart(sim.now, lastRestoreID)
	}
	sim.runFor(time.Second)
	sim.restoreProvisionally(sim.record)
	sim.runFor(3 * time.Second)
	if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))); outcome.Number != restoredNumberFloor+1 {
		t.Errorf("upload = %v, expected the first number of the generation", outcome.Problem)
	}
	sim.requireNoViolation(t)
}

// The paused owner has missed a failover, so it has no proof from after the fence.
func TestHolderThatIsSupersededBeforeTheFenceAwaitsServers(t *testing.T) {
	sim := startIdleBroadcast(t)
	outdated, owner := sim.record, sim.listHolders()[0]
	owner.pausedUntil = sim.now.Add(5 * time.Second)
	sim.runFor(4 * time.Second)
	sim.isFenced = true
	for _, s := range sim.listHolders() {
		s.killProcess(time.Hour)
	}
	owner.scheduleCall(0, func(node *ownership.Node) { node.HandleRestoreStart(sim.now, lastRestoreID) })
	sim.runFor(5 * time.Second)
	sim.restoreProvisionally(outdated)
	if sim.runFor(time.Minute); sim.record.Epoch != outdated.Epoch {
		t.Errorf("record = %+v, expected no successor of the outdated one", sim.record)
	}
}

// The first restore is interrupted on a wrong volume, and the right one returns while the owner is down.
func TestHolderThatRanOnlyDuringAnEarlierFenceAwaitsServers(t *testing.T) {
	sim := startIdleBroadcast(t)
	outdated, owner := sim.record, sim.listHolders()[0]
	sim.isFenced = true
	owner.node.HandleRestoreStart(sim.now, "first")
	sim.runFor(time.Second)
	owner.killProcess(time.Hour)
	sim.isFenced = false
	if sim.runFor(10 * time.Second); sim.record.Epoch == outdated.Epoch || owner.heldStreams[0].RestoreID == "" {
		t.Fatalf("record = %+v and held stream = %+v, expected a failover and a restore ID", sim.record, owner.heldStreams[0])
	}
	for _, s := range sim.listHolders() {
		s.killProcess(time.Hour)
	}
	sim.restoreProvisionally(outdated)
	owner.startProcess()
	if sim.runFor(time.Minute); sim.record.Epoch != outdated.Epoch {
		t.Errorf("record = %+v, expected no successor of the outdated one", sim.record)
	}
}

func TestWindowOfAProvisionalRecordStaysOnTwoServers(t *testing.T) {
	for name, lostCount := range map[string]int{"both holders run": 0, "one holder is away": 1} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			for _, s := range sim.listHolders()[:lostCount] {
				s.killProcess(time.Hour)
			}
			sim.runFor(time.Millisecond)
			sim.restoreProvisionally(sim.record)
			sim.scheduleEvent(time.Second, sim.repairUnrecorded)
			sim.runFor(30 * time.Second)
			copyCount := 0
			for _, s := range sim.servers {
				if s.node != nil && s.node.LookUpSegment(sim.now, streamName, 1).Segment != nil {
					copyCount++
				}
			}
			if copyCount < 2 || copyCount > 2+2*lostCount {
				t.Errorf("%d running servers store number 1, expected 2, and more only after a loss", copyCount)
			}
		})
	}
}
