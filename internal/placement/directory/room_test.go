package directory_test

import (
	"testing"

	"bitlark.example/bitlark/internal/placement"
)

func TestQueryOfAServerGetsATargetOnlyIfItsRateFits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for queriedBps, expected := range map[int64]bool{1: true, capacityBps * int64(len(f.servers)+1): false} {
			target, _, err := f.servers["east-server-0"].RouteViewer(t.Context(), placement.RouteRequest{Stream: "chess", QueriedBps: queriedBps})
			if err != nil || (target.ID != "") != expected {
				t.Errorf("query for %d bit/s = %q, %v, expected a target: %t", queriedBps, target.ID, err, expected)
			}
		}
	})
}
