package ownership_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// startIdleBroadcast returns a cluster of four servers, in which broadcast "a" has saved one segment.
func startIdleBroadcast(t *testing.T) *simulation {
	return startIdleBroadcastOn(t, newSimulation(1, 1, 4))
}

func startIdleBroadcastOn(t *testing.T, sim *simulation) *simulation {
	sim.hasLostData = true // Keeps every disk intact.
	sim.runFor(15 * time.Second)
	if outcome := sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("a", 0))); outcome.Number != 1 {
		t.Fatalf("upload = %+v, expected number 1", outcome)
	}
	return sim
}

func (sim *simulation) listHolders() []*server {
	return []*server{sim.findServer(sim.record.Owner.ID), sim.findServer(sim.record.Backup.ID)}
}

func TestIdleBroadcastEndsDuringARollingRestart(t *testing.T) {
	for name, selectServer := range map[string]func(*simulation) *server{
		"voter":  func(sim *simulation) *server { return sim.listOtherServers(sim.listHolders()...)[0] },
		"owner":  func(sim *simulation) *server { return sim.listHolders()[0] },
		"backup": func(sim *simulation) *server { return sim.listHolders()[1] },
	} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			for range 8 {
				restarted := selectServer(sim)
				restarted.node.StartDrain()
				restarted.draining = true
				sim.runFor(3 * time.Second)
				restarted.crashProcess(time.Second)
				sim.runFor(8 * time.Second)
			}
			if !sim.record.Live || sim.record.Revision < 8 {
				t.Fatalf("record after 88 s = %+v, expected a live broadcast and a swap for each restart", sim.record)
			}
			if sim.runFor(6 * time.Second); sim.record.Live || sim.violation != nil {
				t.Errorf("the broadcast is live 94 s after its upload:\n%s", strings.Join(sim.trace, "\n"))
			}
		})
	}
}

func TestEndOfAnInterruptedBroadcastTakesTheStreamOffline(t *testing.T) {
	sim := startIdleBroadcast(t)
	survivor := sim.listOtherServers(sim.listHolders()...)[0]
	for _, holder := range sim.listHolders() {
		holder.crashProcess(time.Hour)
	}
	survivor.node.InspectStream(sim.now, streamName)
	if sim.runFor(20 * time.Second); sim.reasonCounts[ownership.ReasonForcedFailover] != 1 {
		t.Fatalf("record = %+v, expected a forced failover", sim.record)
	}
	for _, broadcastID := range []string{"other", "a"} {
		outcome := sim.waitForOutcome(survivor.submitRequest(ownership.Request{BroadcastID: broadcastID, Kind: ownership.KindEnd}))
		if expected := broadcastID != "a"; outcome.Problem != nil || sim.record.Live != expected {
			t.Errorf("end of %q = %v with Live = %v, expected success and %v", broadcastID, outcome.Problem, sim.record.Live, expected)
		}
	}
}

func TestBackupSucceedsAnOwnerThatLacksTheMetadataStore(t *testing.T) {
	sim := startIdleBroadcast(t)
	holders := sim.listHolders()
	holders[0].metadataCutUntil = sim.now.Add(time.Hour)
	if sim.runFor(15 * time.Second); !slices.Equal(sim.listHolders(), holders) {
		t.Fatalf("record = %+v, expected the owner to keep a stream that needs no new epoch", sim.record)
	}
	if outcome := sim.waitForOutcome(holders[0].submitRequest(newRequest("b", 0))); !outcome.Redirected {
		t.Fatalf("upload of the next broadcast = %v, expected a redirect", outcome.Problem)
	}
	sim.runFor(10 * time.Second)
	if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("b", 0))); outcome.Number != 2 || sim.violation != nil {
		t.Errorf("upload at the successor = %+v, expected number 2:\n%s", outcome, strings.Join(sim.trace, "\n"))
	}
}
