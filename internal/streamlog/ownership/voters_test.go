package ownership_test

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// startBroadcastWithout starts a steady broadcast while late are down. They return 20 s later.
func (sim *simulation) startBroadcastWithout(late []*server) {
	sim.hasLostData = true // Keeps every disk intact.
	for _, s := range late {
		s.crashProcess(35 * time.Second)
	}
	sim.runFor(15 * time.Second)
	sim.startPinnedBroadcaster(sim.listOtherServers(late...))
	sim.runFor(10 * time.Second)
}

func (sim *simulation) requireNoViolation(t *testing.T) {
	t.Helper()
	if sim.hasReportedViolation() {
		t.Fatal(strings.Join(sim.trace, "\n"))
	}
}

func TestBroadcastOutlastsAMetadataOutageThatBeginsDuringAChangeOfVoters(t *testing.T) {
	sim := newSimulation(1, 1, 5)
	sim.startBroadcastWithout(nil)
	sim.broadcasters[0].side, sim.failsAtNextSwap = sim.listHolders(), true
	sim.findServer(sim.record.Voters[0].ID).crashProcess(time.Hour)
	if !sim.runUntil(time.Minute, func() bool { return !sim.failsAtNextSwap }) {
		t.Fatal("no swap was sent")
	}
	sim.expectSaves(30 * time.Second)
	sim.requireNoViolation(t)
}

func TestVotersSpreadToALaterRegion(t *testing.T) {
	sim := newSimulation(1, 3, 12)
	third := slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool { return s.member.Region != "r2" })
	sim.startBroadcastWithout(third)
	sim.runFor(140 * time.Second)
	for _, s := range sim.listOtherServers(third...) {
		s.crashProcess(time.Hour)
	}
	sim.expectNewBroadcast(third)
	sim.requireNoViolation(t)
}

func TestBackupWithOutdatedVotersSavesNothingAfterAForcedFailover(t *testing.T) {
	sim := newSimulation(1, 1, 10)
	early, late := sim.servers[:4], sim.servers[4:]
	sim.startBroadcastWithout(late)
	holders, until := sim.listHolders(), sim.now.Add(time.Hour)
	holders[1].metadataCutUntil, holders[1].dropsActivations = until, true
	if sim.runFor(20 * time.Second); len(sim.record.Voters) != 6 || len(holders[1].node.GetRecord(streamName).Voters) != 2 {
		t.Fatalf("record = %+v, expected six voters that the backup does not know", sim.record)
	}
	sim.cutLinks(early, late, until)
	for _, s := range early {
		s.metadataCutUntil = until
	}
	sim.startPinnedBroadcaster(late)
	sim.expectSaves(40 * time.Second)
	sim.requireNoViolation(t)
}

func TestChangeOfVotersNeedsNoNewReadOfTheKey(t *testing.T) {
	sim := startIdleBroadcast(t)
	keyRevision := sim.record.Revision
	sim.findServer(sim.record.Voters[0].ID).crashProcess(time.Hour)
	if sim.runFor(20 * time.Second); sim.record.Revision == keyRevision {
		t.Fatalf("record = %+v, expected other voters", sim.record)
	}
	request := newRequest("a", 1)
	request.IsKeyCurrent = func(revision int64) bool { return revision <= keyRevision }
	if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(request)); outcome.Number != 2 {
		t.Errorf("upload = %+v, expected number 2 with the key from the start of the epoch", outcome)
	}
}
