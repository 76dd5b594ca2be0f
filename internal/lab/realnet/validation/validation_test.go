package validation

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
)

// The test checks lower bounds only, which a busy machine cannot break.
func TestBothTestbedsApplyDelayAndServerRate(t *testing.T) {
	if _, err := exec.LookPath("tc"); err != nil || os.Geteuid() != 0 {
		t.Skip("network namespaces need root and iproute2")
	}
	for serverRateBps, access := range map[int64]workload.Access{
		1e9:  {Transport: workload.TransportTLS, Entry: workload.EntryDirectories, InitialWindow: 32, HLSShare: 1},
		20e6: {Transport: workload.TransportPlain, Entry: workload.EntryDirectories, InitialWindow: 10},
	} {
		scenario := Scenario{Access: access, ServerRateBps: serverRateBps, JoinCount: 1, BurstPackets: 1}
		roundTrip := linksim.ClientRoundTrip + workload.LocalRoundTrip
		path := linksim.Path{RoundTrip: roundTrip, RateBps: min(serverRateBps, linksim.ReferenceRateBps), InitialWindow: access.InitialWindow, TLS: access.UsesTLS()}
		minimum := time.Duration(0.9 * float64(linksim.ComputeJoinFloor(roundTrip, path, fullSegmentBytes)))

		emulatedJoins, err := MeasureEmulated(t.Context(), scenario)
		if err != nil {
			t.Fatal(err)
		}
		realJoins, statistics, err := MeasureReal(t.Context(), scenario, "cubic")
		if err != nil {
			t.Fatal(err)
		}
		if emulatedJoins[0] < minimum || realJoins[0] < minimum {
			t.Errorf("at %d bit/s, emulated join = %v and real join = %v, expected at least %v",
				serverRateBps, emulatedJoins[0], realJoins[0], minimum)
		}
		if minimumCount := int64(fullSegmentBytes / 1500); statistics.PacketCount < minimumCount {
			t.Errorf("forwarder carried %d packets, expected at least %d", statistics.PacketCount, minimumCount)
		}
	}
}
