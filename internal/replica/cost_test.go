package replica

import (
	"context"
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// newProofReceiver returns a function that passes a new routine proof of each of streamCount replicas to their hub, in one message.
func newProofReceiver(tb testing.TB, streamCount int) (receiveProofs func()) {
	fabric := peertest.NewFabric(cluster.Member{ID: "a"}, cluster.Member{ID: "owner", Live: true})
	fabric.NewOptions("owner")
	hub := New(Options{Self: "a", Network: peer.NewNetwork(fabric.NewOptions("a")), Roster: fabric.Roster,
		Leases: access.NewLeases(new(accesstest.Policies))})
	stopped, stop := context.WithCancel(tb.Context())
	stop()
	_ = hub.Run(stopped) // It sends no message from now on.
	batch := &replicapb.Batch{SenderClockId: 1, ReceiverClockId: hub.clock.id}
	for index := range streamCount {
		location := cluster.StreamLocation{Stream: fmt.Sprint("stream-", index), Epoch: 1, Owner: "owner", Live: true}
		hub.HoldReplica(location, nil, time.Hour)
		hub.updateReplica(location.GetReplicaKey(), func(r *Replica) { r.addSegment(makeSegment(1, 0), time.Now()) })
		batch.RoutineStatuses = append(batch.RoutineStatuses,
			&replicapb.Status{Stream: location.Stream, HasProof: true, NewestNumber: 1, Epoch: 1, HasLease: true})
	}
	return func() {
		reading := hub.clock.getReading(time.Now())
		for _, status := range batch.RoutineStatuses {
			status.ValidAt, status.LeaseIssuedAt = reading, reading
		}
		encoded, _ := batch.MarshalVT()
		controlHandler{hub}.HandleMessage("owner", encoded, nil)
	}
}

func TestRoutineProofAllocatesOnlyItsMessage(t *testing.T) {
	const streamCount = 100
	if actual := testing.AllocsPerRun(10, newProofReceiver(t, streamCount)) / streamCount; actual > 2.5 {
		t.Errorf("allocations for each proof = %v, expected its status and its name", actual)
	}
}

// BenchmarkReceiveProofs has warm caches. A server's are cold, so journal/cost-of-replicas.md uses the lab.
func BenchmarkReceiveProofs(b *testing.B) {
	receiveProofs := newProofReceiver(b, 5)
	b.ReportAllocs()
	for b.Loop() {
		receiveProofs()
	}
}
