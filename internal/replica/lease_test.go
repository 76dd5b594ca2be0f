package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestLeaseFollowsTheSourcesWithoutBeingExtended(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("a", "owner")
		c.startReplica("b", "a")
		time.Sleep(segmentDuration)
		issued := access.Lease{IssuedAt: time.Now(), Policy: access.Policy{IsPrivate: true}}
		c.hubs["owner"].options.Leases.AddLease(testStream, issued)
		for range 4 {
			time.Sleep(2 * timeouts.ProofInterval)
			received := c.hubs["b"].options.Leases.GetLease(testStream)
			if lag := issued.IssuedAt.Sub(received.IssuedAt); received.Policy != issued.Policy || lag < 0 || lag > timeouts.PathAllowance {
				t.Fatalf("lease after two hops = %+v, expected %+v or a slightly earlier one", received, issued)
			}
		}
	})
}
