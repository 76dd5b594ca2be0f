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
