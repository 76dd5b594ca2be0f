package placement

import (
	"testing"
	"time"
)

func (f *fixture) setSilence(isUnresponsive bool) {
	for _, server := range f.servers {
		server.silent = isUnresponsive
	}
}

func TestPauseOfADirectoryNodeIsNoEvidenceOfMissingCapacity(t *testing.T) {
	for _, closesSessions := range []bool{false, true} {
		f := newFixture(t, 3, DefaultSettings())
		f.policies, f.now = f.policies[:1], f.now.Add(4*time.Second)
		if f.setSilence(true); closesSessions {
			f.closeSilentSessions()
		}
		for _, request := range []RouteRequest{{IsLastAttempt: true, MayReturn: true}, {IsRefused: true}} {
			request.Kind, request.ViewerID, request.ExcludedServer = ViewerDisplaced, 1, "far-server"
			if f.lookUp(request).LacksCapacity {
				t.Errorf("%+v lacks capacity on an idle fleet; sessions closed: %t", request, closesSessions)
			}
		}
		f.setSilence(false)
		f.advanceTime(PlanInterval)
		if !f.joinViewer(RouteRequest{}) {
			t.Errorf("join after the pause was refused; sessions closed: %t", closesSessions)
		}
	}
}

func TestLateReportsCauseNoReplicaMoveOrRefusal(t *testing.T) {
	f := newFixture(t, 8, DefaultSettings())
	f.addSummary("near", 1000)
	f.joinViewers(20, 1)
	f.advanceTime(time.Minute)
	f.commands = nil
	for tick := range 50 { // Each server reports every 2 s, at its own phase, and its proofs are late too.
		for index, server := range f.servers {
			server.silent, server.stale = tick < 4 || (tick+index)%10 != 0, true
		}
		if f.joinViewers(1, 1) > 0 {
			t.Fatalf("join in plan interval %d was refused or spilled", tick)
		}
	}
	if len(f.commands) > 0 {
		t.Errorf("commands = %+v, expected none", f.commands)
	}
}
