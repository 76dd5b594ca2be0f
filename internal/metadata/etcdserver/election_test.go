package etcdserver

import (
	"crypto/rand"
	"io"
	"log"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

// runElection runs two of three raft members with the timeouts of StartMember, at a round trip of 200 ms. The second one's
// timer starts offsetTicks later. It reports the last term, and whether there is a leader within the freshness bound.
func runElection(t *testing.T, offsetTicks int) (term uint64, hasLeader bool) {
	const tickInterval = heartbeatMilliseconds * time.Millisecond
	const delayTicks = int(100 * time.Millisecond / tickInterval)
	checkError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	var nodes [2]*raft.RawNode
	storages := [2]*raft.MemoryStorage{raft.NewMemoryStorage(), raft.NewMemoryStorage()}
	for index, storage := range storages {
		snapshot, err := storage.Snapshot()
		checkError(err)
		snapshot.Metadata.ConfState.Voters = []uint64{1, 2, 3}
		checkError(storage.ApplySnapshot(snapshot))
		nodes[index], err = raft.NewRawNode(&raft.Config{
			ID: uint64(index + 1), ElectionTick: electionMilliseconds / heartbeatMilliseconds, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
			Storage: storage, MaxInflightMsgs: 1, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		checkError(err)
	}
	deliveriesByTick := map[int][]func(){}
	for tick := range int(timeouts.FreshnessBound / tickInterval) {
		for _, deliverMessage := range deliveriesByTick[tick] {
			deliverMessage()
		}
		for index, node := range nodes {
			if tick >= index*offsetTicks {
				node.Tick()
			}
			for node.HasReady() {
				ready := node.Ready()
				checkError(storages[index].Append(ready.Entries))
				for _, message := range ready.Messages {
					if message.GetTo() != 3 {
						deliveriesByTick[tick+delayTicks] = append(deliveriesByTick[tick+delayTicks], func() { checkError(nodes[1-index].Step(message)) })
					}
				}
				node.Advance(ready)
			}
			status := node.BasicStatus()
			if term = status.GetTerm(); status.RaftState == raft.StateLeader {
				return term, true
			}
		}
	}
	return term, false
}

func TestMembersThatDrawEqualTimeoutsElectALeaderInTime(t *testing.T) {
	originalReader := rand.Reader
	defer func() { rand.Reader = originalReader }()
	rand.Reader = zeroReader{} // Raft draws each election timeout from it.
	if term, hasLeader := runElection(t, 8); !hasLeader || term != 1 {
		t.Fatalf("with timers that are 8 ticks apart, term = %d and hasLeader = %t, expected a leader in term 1", term, hasLeader)
	}
	term, hasLeader := runElection(t, 0)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !hasLeader {
			t.Errorf("no leader after %v and %d terms", timeouts.FreshnessBound, term)
		}
	})
}
