package access

import (
	"testing"

	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"a lease ends within the bound of a takedown": {Shorter: LeaseDuration + timeouts.PathAllowance, Longer: timeouts.FreshnessBound},
		"a renewal from etcd precedes the fallback":   {Shorter: renewalInterval + 2*timeouts.PathAllowance, Longer: fallbackAge},
		"a lease group answers before the lease ends": {Shorter: fallbackAge + 4*timeouts.PathAllowance + timeouts.ProofInterval, Longer: LeaseDuration},
		"a request waits for a lease within its hold": {Shorter: leaseWaitTimeout, Longer: timeouts.HoldTime},
	})
}
