package directory_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
)

// repeatRefusals makes each of directories refuse a displaced viewer of each of regions in every interval, for 20 s.
// It calls check every 50 ms.
func (f *fixture) repeatRefusals(directories, regions []string, interval time.Duration, check func()) {
	const step = 50 * time.Millisecond
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += step {
		for index := range len(directories) * len(regions) {
			if elapsed%interval != time.Duration(index)*step%interval {
				continue
			}
			signed := f.signer.SignToken(token.Claims{ViewerID: 1, Stream: "chess", Server: "lost-server", ExpiresAt: time.Now().Add(token.Lifetime)})
			f.lookUp(fmt.Sprintf("http://%s/v1/streams/chess/live?forwarded=1&region=%s&token=%s",
				directories[index/len(regions)], regions[index%len(regions)], signed), http.StatusServiceUnavailable)
		}
		time.Sleep(step)
		check()
	}
}

// Holds exist while a cluster is overloaded, so their messages must not prolong that.
func TestLastingHoldsAddLittleControlTraffic(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setFreeRate(0)
		measureBytes := func(regions ...string) int64 {
			before := f.receivedByteCount.Load()
			f.repeatRefusals([]string{"east-directory-0", "east-directory-1", "west-directory-0", "west-directory-1"}, regions, 400*time.Millisecond, func() {})
			return f.receivedByteCount.Load() - before
		}
		if idleBytes, heldBytes := measureBytes(), measureBytes("east", "west"); heldBytes > 5*idleBytes {
			t.Errorf("nodes received %d bytes during the holds, expected at most five times the %d without them", heldBytes, idleBytes)
		}
	})
}

func TestRelayedHoldLastsWhileOneViewerIsRefused(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 2500 * time.Millisecond} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.setFreeRate(0)
			f.isCut.Store(new(func(from, to cluster.NodeID) bool {
				return strings.HasPrefix(string(from), "west") && to == "east-directory-0"
			}))
			f.repeatRefusals([]string{"east-directory-0"}, []string{"east"}, interval, func() { f.checkWaitingViewers("east", true) })
		})
	}
}
