package directory_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement/directory/wire"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestServerThatHearsNoDirectoryNodeLocatesAStreamInTimeForAJoin(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.servers["east-server-0"]
		time.Sleep(time.Second)
		f.unreachableServer.Store(server.id)
		time.Sleep(2 * time.Second)
		startedAt := time.Now()
		if location, _, err := server.LocateStream(t.Context(), "chess"); err != nil || location.Epoch != 3 || time.Since(startedAt) > timeouts.PathAllowance {
			t.Errorf("location = %+v, %v after %v, expected epoch 3 within %v", location, err, time.Since(startedAt), timeouts.PathAllowance)
		}
	})
}

func TestServerLocatesAStreamInEtcdOnceTheHeartbeatsStopDuringItsCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.servers["east-server-0"]
		time.Sleep(time.Second)
		f.unreachableServer.Store(server.id)
		unresponsiveSince := time.Now()
		time.Sleep(timeouts.PathAllowance) // The join's lookup.
		const maxDelay = 3 * wire.HeartbeatInterval
		if location, _, err := server.LocateStream(t.Context(), "chess"); err != nil || location.Epoch != 3 || time.Since(unresponsiveSince) > maxDelay {
			t.Errorf("location = %+v, %v after %v of silence, expected epoch 3 within %v", location, err, time.Since(unresponsiveSince), maxDelay)
		}
	})
}
