package delivery

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsResumeInTheirOrderOfArrival(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const requestCount, tolerance = 1000, 100
		session, changed := &Session{service: f.servers["a"].Service, attachment: attachment{reservation: reservation{audience: &audience{}}}}, make(chan struct{})
		var requests sync.WaitGroup
		var resumedCount, misplacedCount atomic.Int64
		for index := range int64(requestCount) {
			timeout := time.Hour
			if index < maxConcurrentWakeups {
				timeout = time.Second // These pass their permits on.
			}
			requests.Go(func() {
				_ = session.waitForChange(t.Context(), changed, timeout)
				if offset := resumedCount.Add(1) - index; max(offset, -offset) > tolerance {
					misplacedCount.Add(1)
				}
			})
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		changedAt := time.Now()
		close(changed)
		requests.Wait()
		if actual := misplacedCount.Load(); actual > requestCount/20 || time.Since(changedAt) != 0 {
			t.Errorf("%d of %d requests resumed out of order within %v, expected few and no delay", actual, requestCount, time.Since(changedAt))
		}
	})
}
