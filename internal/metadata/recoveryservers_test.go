package metadata_test

import (
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/peer/peertest"
)

func TestPendingRecoveryOfAnEarlierProcessRetainsStoppedServers(t *testing.T) {
	t.Parallel()
	options := newReplayHarness(t).etcd.NewOptions(t, newMember("a"))
	options.RetainedHistory = metadata.RetainedHistory{Servers: []cluster.NodeID{"stopped"}, IsRecoveryPending: true}
	client, err := metadata.NewClient(options)
	requireSuccess(t, err)
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	client.ExpireKnownServers("stopped")
	if retained := client.GetRetainedHistory(); !retained.IsRecoveryPending || !slices.Contains(retained.Servers, "stopped") {
		t.Errorf("history during the recovery = %+v, expected a pending recovery and the stopped server", retained)
	}
	client.FinishRecovery()
	if retained := client.GetRetainedHistory(); retained.IsRecoveryPending || slices.Contains(retained.Servers, "stopped") {
		t.Errorf("history after the recovery = %+v, expected no pending recovery and no stopped server", retained)
	}
}
