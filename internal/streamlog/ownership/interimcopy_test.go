package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestInterimCopyRequiresItsRateFromTheSource(t *testing.T) {
	const segmentCount = 100
	sim := startIdleBroadcast(t)
	for index := range uint64(segmentCount - 1) {
		sim.runFor(2 * time.Second)
		sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", index+1)))
	}
	holders := sim.listHolders()
	sim.isFenced, sim.maxDelay = true, 400*time.Millisecond
	holders[0].killProcess(time.Hour)
	source := holders[1].node
	if !sim.runUntil(time.Minute, func() bool { return source.GetRequiredRepairBps(sim.now) > 0 }) {
		t.Error("required rate = 0 during the copy, expected a positive one")
	}
	sim.runFor(time.Minute)
	if copyCount, requiredBps := len(sim.listServersWithNumber(1)), source.GetRequiredRepairBps(sim.now); copyCount != 2 || requiredBps != 0 {
		t.Errorf("%d copies and a required rate of %d bit/s afterwards, expected 2 and 0", copyCount, requiredBps)
	}
	sim.requireNoViolation(t)
}

func (sim *simulation) sumUnrepairedCounts() (unrepairedCount int) {
	for _, s := range sim.servers {
		if s.node != nil {
			unrepairedCount += s.node.GetSummary().UnrepairedCount
		}
	}
	return unrepairedCount
}

// loseBothHolders leaves the window only as an interim copy, during a fence.
func (sim *simulation) loseBothHolders() {
	holders := sim.listHolders()
	sim.isFenced = true
	holders[1].killProcess(time.Hour)
	sim.runFor(40 * time.Second)
	holders[0].killProcess(time.Hour)
}

func TestLostInterimCopyIsReplacedUntilItExpires(t *testing.T) {
	sim := startIdleBroadcastOn(t, newSimulation(1, 1, 8))
	sim.loseBothHolders()
	for lossCount := range 3 {
		if sim.runFor(10 * time.Second); sim.sumUnrepairedCounts() != 1 {
			t.Errorf("unrepaired count = %d with one copy, expected 1", sim.sumUnrepairedCounts())
		}
		sim.runFor(50 * time.Second)
		storing := sim.listServersWithNumber(1)
		if len(storing) != 2 || sim.sumUnrepairedCounts() != 0 {
			t.Fatalf("%d copies and %d unrepaired segments after %d lost copies, expected 2 and 0", len(storing), sim.sumUnrepairedCounts(), lossCount)
		}
		if lossCount < 2 {
			storing[lossCount].killProcess(time.Hour)
		}
	}
	if sim.runFor(ownership.Retention - 2*time.Minute); len(sim.listServersWithNumber(1)) != 0 {
		t.Errorf("%d copies remain after the retention of the first, expected 0", len(sim.listServersWithNumber(1)))
	}
	sim.requireNoViolation(t)
}

func TestNewHoldersFetchAnInterimCopy(t *testing.T) {
	for name, isClosed := range map[string]bool{"unresolved range": false, "closed range": true} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcastOn(t, newSimulation(1, 1, 10))
			if isClosed {
				sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("b", 0)))
			}
			sim.loseBothHolders()
			sim.runFor(5 * time.Second)
			sim.isFenced = false
			sim.listOtherServers(append(sim.listHolders(), sim.listServersWithNumber(1)...)...)[0].node.InspectStream(sim.now, streamName)
			for lossCount := range 3 {
				sim.runFor(55 * time.Second)
				holders, storing := sim.listHolders(), sim.listServersWithNumber(1)
				if !slices.Contains(storing, holders[0]) || !slices.Contains(storing, holders[1]) || sim.sumUnrepairedCounts() != 0 {
					t.Fatalf("%d copies and %d unrepaired segments after %d lost holders, expected one on each holder and 0",
						len(storing), sim.sumUnrepairedCounts(), lossCount)
				}
				for _, s := range storing {
					if s != holders[lossCount%2] {
						s.killProcess(time.Hour)
					}
				}
			}
			sim.requireNoViolation(t)
		})
	}
}

func TestOnlyCopyOfARestartedHolderIsUnrepaired(t *testing.T) {
	sim := startIdleBroadcastOn(t, newSimulation(1, 1, 2))
	holders := sim.listHolders()
	holders[1].killProcess(time.Hour)
	holders[0].killProcess(time.Second)
	sim.runFor(time.Minute)
	if summary := holders[0].node.GetSummary(); summary.UnrepairedCount != 1 || summary.RepairAge < 50*time.Second {
		t.Errorf("summary = %+v, expected 1 segment that is unrepaired for about a minute", summary)
	}
}

func TestWindowWithAnInterimCopyIsRepaired(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.isFenced = true
	sim.listHolders()[1].killProcess(time.Hour)
	if sim.runFor(10 * time.Second); sim.sumUnrepairedCounts() != 1 {
		t.Errorf("unrepaired count = %d before the copy, expected 1", sim.sumUnrepairedCounts())
	}
	if sim.runFor(20 * time.Second); sim.sumUnrepairedCounts() != 0 {
		t.Errorf("unrepaired count = %d after the copy, expected 0", sim.sumUnrepairedCounts())
	}
}

func TestFormerHolderCopiesItsWindowIfBothHoldersAreLostInAFence(t *testing.T) {
	sim := startIdleBroadcastOn(t, newSimulation(1, 1, 6))
	former := sim.listHolders()[1]
	former.pausedUntil = sim.now.Add(5 * time.Second)
	if sim.runFor(10 * time.Second); slices.Contains(sim.listHolders(), former) {
		t.Fatal("the paused backup is a holder, expected its replacement")
	}
	sim.isFenced = true
	if sim.runFor(time.Minute); len(sim.listServersWithNumber(1)) != 3 || sim.sumUnrepairedCounts() != 0 {
		t.Fatalf("%d copies and %d unrepaired segments with running holders, expected 3 and 0", len(sim.listServersWithNumber(1)), sim.sumUnrepairedCounts())
	}
	for _, holder := range sim.listHolders() {
		holder.killProcess(time.Hour)
	}
	if sim.runFor(time.Minute); len(sim.listServersWithNumber(1)) != 2 || sim.sumUnrepairedCounts() != 0 {
		t.Errorf("%d copies and %d unrepaired segments, expected 2 and 0", len(sim.listServersWithNumber(1)), sim.sumUnrepairedCounts())
	}
	sim.requireNoViolation(t)
}

// After the restore of this schedule, two servers fetch an offered entry that they retain, and their next epoch excludes it.
func TestOfferedEntryOfAnEarlierGenerationStaysInTheLog(t *testing.T) {
	runRollbackSchedule(1157 | partsSeedBit).requireNoViolation(t)
}
