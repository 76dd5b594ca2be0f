package simulator

import (
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// simulateContinents has four regions in each of two continents. Its busiest link carries 0.8 Gbit/s without relays or limits.
func simulateContinents(t *testing.T, policy, fleetKeys, events string) (*report.Report, backboneFigures) {
	t.Helper()
	text := fmt.Sprintf(`name: test
duration: 20s
fleet: {regions: 8, servers: 24, server_capacity_mbps: 10000%s}
background: {streams: 900, viewers: 9000, zipf_exponent: 0.9, viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4], home_region_share: 0.4, mean_watch_time: 600s}
events: [%s]`, fleetKeys, events)
	result := simulateFile(t, text, baseline.Flags{Policy: policy},
		Options{Access: workload.NewDefaultAccess(), DirectoryCount: 3, Ramp: 4 * time.Second, Settle: 20 * time.Second})
	return result, result.Details["backbone"].(backboneFigures)
}

func TestStreamsCrossBetweenContinentsOnce(t *testing.T) {
	_, figures := simulateContinents(t, baseline.ProductPolicy, "", "")
	if ratio := figures.IntercontinentalGbps / figures.IntercontinentalBoundGbps; ratio < 0.98 || ratio > 1.15 {
		t.Errorf("figures = %+v, expected 1 to 1.15 times the lower bound", figures)
	}
}

func TestLimitedLinksMakeNoDeliveryLate(t *testing.T) {
	const limit = ", region_link_gbps: 0.6"
	if result, _ := simulateContinents(t, "holder-first", limit, ""); result.ViolationCount == 0 {
		t.Fatal("a policy that ignores links has no late delivery, expected the limit to matter")
	}
	for _, fleetKeys := range []string{limit, limit + ", undeclared_links: true"} {
		if result, figures := simulateContinents(t, baseline.ProductPolicy, fleetKeys, ""); result.ViolationCount > 0 {
			t.Errorf("%d late deliveries with%s, expected none: %+v", result.ViolationCount, fleetKeys[1:], figures)
		}
	}
}
