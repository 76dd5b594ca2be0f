package store

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"an etcd lease survives three lost renewals":            {Shorter: 4*LeaseRenewalInterval + MinHedgeDelay, Longer: LeaseTTLSeconds * time.Second},
		"a distant member can answer before a hedge":            {Shorter: timeouts.PathAllowance, Longer: MinHedgeDelay},
		"a fence reaches etcd before any node uses its results": {Shorter: 2 * timeouts.PathAllowance, Longer: FencingDelay},
		"a loss of data is detected while every lease lasts":    {Shorter: DetectionTime, Longer: LeaseTTLSeconds * time.Second},
	})
}
