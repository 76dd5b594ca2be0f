package directory_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
)

func TestServerWithAnEmptyDiskKeepsCapacityForItsFormerViewers(t *testing.T) {
	for name, testCase := range map[string]struct {
		outageTime    time.Duration
		admittedCount uint64
		expectedBps   int64
	}{
		"restart":                  {6 * time.Second, 0, 88e6},
		"pause":                    {6 * time.Second, 88, 0},
		"restart after the tokens": {token.Lifetime + time.Second, 0, 0},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			server := f.servers["west-server-0"]
			server.updateState(func() { server.admittedCount, server.viewerBps = 88, 88e6 })
			time.Sleep(time.Second)
			resume := server.pauseServer(t)
			time.Sleep(testCase.outageTime)
			server.updateState(func() {
				server.admittedCount, server.viewerBps = testCase.admittedCount, int64(testCase.admittedCount)*1e6
			})
			resume()
			time.Sleep(2 * time.Second)
			if actual := server.restartReserveBps.Load(); actual != testCase.expectedBps {
				t.Errorf("%s: reserve = %d bit/s, expected %d", name, actual, testCase.expectedBps)
			}
		})
	}
}

func TestDirectoryNodeDeniesFormerViewersOnlyWithEvidence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const unreportedBps = -1
		server := f.servers["west-server-0"]
		time.Sleep(time.Second)
		if actual := server.restartReserveCount.Load(); actual != 0 {
			t.Errorf("new directory nodes have announced %d reserves, expected none", actual)
		}
		server.restartReserveBps.Store(unreportedBps)
		resume := server.pauseServer(t)
		time.Sleep(2 * token.Lifetime)
		resume()
		time.Sleep(2 * time.Second)
		if actual := server.restartReserveBps.Load(); actual != 0 {
			t.Errorf("reserve after the expiry of all tokens = %d bit/s, expected the announcement of 0", actual)
		}
	})
}
