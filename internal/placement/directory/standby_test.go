package directory_test

import (
	"maps"
	"testing"
	"time"
)

func TestServersLearnTheirRegionsStandbyShares(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(2 * time.Second)
		server := f.servers["east-server-0"]
		shares := server.GetStandbyShares()
		if expected := map[string]float64{"west": 1}; shares == nil || !maps.Equal(shares.ByRegion, expected) {
			t.Fatalf("shares = %v, expected %v", shares, expected)
		}
		if time.Sleep(2 * time.Second); server.GetStandbyShares() != shares {
			t.Error("equal shares have replaced the first ones")
		}
	})
}
