package store

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/timing"
)

func TestHedgesStopWhileAllMembersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := &Conn{endpointSet: &endpointSet{clients: []*clientv3.Client{{}, {}, {}}, hedgeLimiter: rate.NewLimiter(hedgesPerSecond, hedgeBurst)}}
		sendRequests := func(requestCount int, latency time.Duration, silent *clientv3.Client) int {
			var attemptCount atomic.Int32
			for range requestCount {
				if _, err := CallEtcd(t.Context(), set, func(ctx context.Context, client *clientv3.Client) (bool, error) {
					if attemptCount.Add(1); client == silent {
						<-ctx.Done()
					}
					return timing.SleepFor(ctx, latency), ctx.Err()
				}); err != nil {
					t.Fatal(err)
				}
			}
			return int(attemptCount.Load())
		}
		if actual := sendRequests(50, 2*time.Second, nil); actual > 60 {
			t.Errorf("50 requests to a slow etcd took %d attempts, expected at most 60", actual)
		}
		sendRequests(10, 0, nil)
		startedAt := time.Now()
		sendRequests(1, 0, set.clients[set.preferred.Load()])
		if actual := time.Since(startedAt); actual != MinHedgeDelay {
			t.Errorf("failover after etcd has recovered took %v, expected %v", actual, MinHedgeDelay)
		}
	})
}
