package replica

import (
	"testing"
	"time"
)

const suspendedServer = "a"

func TestClockJumpAgesProofsAndSegmentsUntilTheNextProof(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		const jump = 20 * time.Second
		suspended := c.startReplica(suspendedServer, "owner")
		time.Sleep(3 * time.Second)
		c.updateState(func() { c.silent = true })
		time.Sleep(proofInterval / 2)
		c.clockOffset.Store(int64(jump))
		if age := time.Since(suspended.GetCurrentAt()); age < jump {
			t.Errorf("proof age before any tick = %v, expected at least %v", age, jump)
		}
		subscriber := c.startReplica("b", suspendedServer)
		time.Sleep(proofInterval / 2)
		for _, r := range []*Replica{suspended, subscriber} {
			if age := time.Since(r.GetSnapshot().Segments[0].SavedAt); age < jump {
				t.Errorf("segment age on server %s = %v, expected at least %v", r.hub.options.Self, age, jump)
			}
		}
		c.updateState(func() { c.silent = false })
		time.Sleep(2 * proofInterval)
		c.observeReplicas(5*time.Second, 2*proofInterval, suspended, subscriber)
	})
}

func TestReplicaRequestsAProofAfterAClockJump(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		suspended := c.startReplica(suspendedServer, "owner")
		time.Sleep(3*time.Second + tickInterval)
		c.updateState(func() { c.silent = true })
		c.clockOffset.Store(int64(time.Minute))
		time.Sleep(3 * tickInterval)
		if age := time.Since(suspended.GetCurrentAt()); age > 2*proofInterval {
			t.Errorf("proof age before the source's next heartbeat = %v, expected at most %v", age, 2*proofInterval)
		}
	})
}
