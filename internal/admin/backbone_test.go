package admin

import (
	"testing"

	"bitlark.example/bitlark/internal/api"
)

func TestRegionLossNeedsSpareCapacityAndTwoFailureDomains(t *testing.T) {
	newServer := func(domain string, state api.NodeState, reservedBps int64) api.ServerStatus {
		return api.ServerStatus{FailureDomain: domain, State: state, CapacityBps: 1000, ReservedBps: reservedBps}
	}
	regions := []api.RegionStatus{
		{Servers: []api.ServerStatus{newServer("a", api.NodeServing, 100), newServer("b", api.NodeServing, 100)}},
		{Servers: []api.ServerStatus{newServer("c", api.NodeServing, 100), newServer("c", api.NodeServing, 930), newServer("d", api.NodeDraining, 0)}},
	}
	assessRegionLosses(regions)
	if actual, expected := regions[0].Loss, (api.RegionLoss{DisplacedBps: 200, SpareBps: 830}); actual != expected {
		t.Errorf("loss that leaves one failure domain = %+v, expected %+v", actual, expected)
	}
	for reservedBps, expected := range map[int64]bool{1660: true, 1661: false} {
		regions[1].Servers[0].ReservedBps = reservedBps - 930
		if assessRegionLosses(regions); regions[1].Loss.IsCovered != expected {
			t.Errorf("loss of %d bit/s = %+v, expected covered to be %t", reservedBps, regions[1].Loss, expected)
		}
	}
}
