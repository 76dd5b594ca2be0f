package peer_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// sessionRecorder needs only its session with neededPeer, and reports the end of each.
type sessionRecorder struct {
	self, neededPeer cluster.NodeID
	ended            chan<- [2]cluster.NodeID
}

func (sessionRecorder) HandleMessage(cluster.NodeID, []byte, []byte) {}
func (r sessionRecorder) HandleDisconnect(id cluster.NodeID) {
	r.ended <- [2]cluster.NodeID{r.self, id}
}
func (r sessionRecorder) NeedsSession(id cluster.NodeID) bool { return id == r.neededPeer }

// measureIdleMesh connects all pairs of nodeCount nodes. Each node needs its successor, and keeps writing to the next one.
// It returns the mean number of a node's sessions after a minute.
func measureIdleMesh(t *testing.T, nodeCount int) (sessionCount int) {
	synctest.Test(t, func(t *testing.T) {
		members := make([]cluster.Member, nodeCount)
		for index := range members {
			members[index].ID = cluster.NodeID(fmt.Sprint(index))
		}
		getID := func(index int) cluster.NodeID { return members[index%nodeCount].ID }
		fabric, ended := peertest.NewFabric(members...), make(chan [2]cluster.NodeID, nodeCount*nodeCount)
		var messengers []*peer.Messenger
		for index := range nodeCount {
			messenger := peer.NewMessenger(fabric.StartNetwork(t, getID(index)), "test", sessionRecorder{getID(index), getID(index + 1), ended})
			peertest.StartService(t, messenger.Run)
			for _, earlier := range members[:index] {
				messenger.SendMessage(earlier.ID, wrapperspb.Int64(0), nil)
			}
			messengers = append(messengers, messenger)
		}
		for range 6 {
			time.Sleep(10 * time.Second)
			for index, messenger := range messengers {
				messenger.SendMessage(getID(index+2), wrapperspb.Int64(0), nil)
			}
		}
		synctest.Wait()
		sessionCount = nodeCount - 1 - len(ended)/nodeCount
		for range len(ended) {
			pair := <-ended
			for index := range nodeCount {
				if pair[0] == getID(index) && (pair[1] == getID(index+1) || pair[1] == getID(index+2)) {
					t.Errorf("the session of %v has ended, expected a needed or active one to stay", pair)
				}
			}
		}
	})
	return sessionCount
}

func TestIdleSessionsDoNotGrowWithTheFleet(t *testing.T) {
	// With the race detector, Go crashes if two threads of one bubble run due timers at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if actual := measureIdleMesh(t, 11); actual != 10 {
		t.Errorf("each of 11 nodes has %d sessions, expected all 10", actual)
	}
	if actual := measureIdleMesh(t, 50); actual < 12 || actual > 20 {
		t.Errorf("each of 50 nodes has %d sessions, expected 4 in use and 8 to 16 idle ones", actual)
	}
}
