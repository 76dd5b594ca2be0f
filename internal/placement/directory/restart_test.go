package directory_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
)

const (
	// initialBootID is the BootID of the fixture's members. It is not 0, so that a session that loses its bootID differs from it.
	initialBootID   = 1
	restartedBootID = 2
)

func TestServerWithAnEmptyDiskKeepsCapacityForItsFormerViewers(t *testing.T) {
	for name, testCase := range map[string]struct {
		outageTime    time.Duration
		isRestart     bool
		admittedCount uint64
		expectedBps   int64
	}{
		"restart":                  {6 * time.Second, true, 0, 88e6},
		"pause":                    {6 * time.Second, false, 88, 0},
		"restart after the tokens": {token.Lifetime + time.Second, true, 0, 0},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			server := f.servers["west-server-0"]
			server.updateState(func() { server.admittedCount, server.viewerBps = 88, 88e6 })
			time.Sleep(time.Second)
			var resume func()
			if testCase.isRestart {
				server.stopAgent()
				resume = func() { server.startAgent(restartedBootID) }
			} else {
				resume = server.pauseServer(t)
			}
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

// A server opens a second session when its roster shows that the directory node has restarted.
func TestDirectoryNodeTakesNoEarlierSessionOfAProcessForItsPredecessor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.servers["west-server-0"]
		countAnnouncements := func(bootID cluster.BootID) int64 {
			time.Sleep(time.Second)
			server.stopAgent()
			server.startAgent(bootID)
			time.Sleep(time.Second)
			return server.restartReserveCount.Swap(0)
		}
		member, _ := f.metadata.GetRoster().GetMember(server.id)
		if actual := countAnnouncements(member.BootID); actual != 0 {
			t.Errorf("a second session of the same process got %d announcements, expected none", actual)
		}
		if actual := countAnnouncements(restartedBootID); actual != 2 {
			t.Errorf("a new process got %d announcements, expected one from each of 2 directory nodes", actual)
		}
	})
}
