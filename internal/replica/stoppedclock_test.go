package replica

import (
	"testing"
	"time"
)

// The source's anchor is ahead after the subscriber's machine has paused with all of its clocks, or while the source's clock runs fast.
func TestProofsAgeAgainAfterTheSubscribersClockHasStopped(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		const pause, silence = 10 * time.Second, 5 * time.Second
		subscriber := c.startReplica("a", "owner")
		time.Sleep(3 * time.Second)
		link := c.hubs["owner"].getLink("a")
		link.mu.Lock()
		link.anchor.sentAt += int64(pause)
		link.mu.Unlock()
		c.observeReplicas(3*time.Second, 2*proofInterval, subscriber)
		c.updateState(func() { c.silent = true })
		time.Sleep(silence)
		if age := time.Since(subscriber.GetCurrentAt()); age < silence {
			t.Errorf("proof age after %v without a new proof = %v, expected at least that", silence, age)
		}
	})
}
