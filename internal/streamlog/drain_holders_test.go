package streamlog

import (
	"context"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// agreeToHold makes the server answer a Prepare of coordinator, which blocks its drain for 10 s.
func (s *testServer) agreeToHold(stream string, coordinator *testServer) {
	prepare := &logpb.Message{Stream: stream, Kind: &logpb.Message_Prepare{Prepare: &logpb.Prepare{}}}
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) {
		node.HandleMessage(now, coordinator.options.Self.ID, prepare, nil)
	})
}

func TestDrainWaitsForANewHolderThatFailsAfterItsCheck(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 4)
		drained, backup := c.getHolders()
		drained.agreeToHold("other", backup)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- drained.DrainStreams(ctx) }()

		time.Sleep(9 * time.Second)
		owner, newBackup := c.getHolders()
		if owner == drained || !newBackup.storesFirstSegment() || len(result) > 0 {
			t.Fatal("after 9 s, expected a complete handover and a drain that waits for the other stream")
		}
		newBackup.stop()
		if time.Sleep(20 * time.Second); len(result) > 0 {
			t.Fatalf("DrainStreams() = %v while one other server has the window, expected it to wait", <-result)
		}
		c.startServer(newBackup.index, newBackup.disk.SimulateRestart())
		if err := <-result; err != nil {
			t.Fatal(err)
		}
	})
}
