package streamlog

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

func TestServerThatMissesATakedownGetsNoSegmentFromBeforeARestore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 3)
		c.restoreWithoutRecord(t)
		storing := c.listServersWithFirstSegment()
		uninformed := c.servers[slices.IndexFunc(c.servers, func(s *testServer) bool { return s.lifetime.Err() == nil && !slices.Contains(storing, s) })]
		uninformed.expectSegment(t, 0)
		for _, server := range storing {
			server.ApplyTakedown(testStream, metadata.Takedown{LastNumber: c.metadata.getRecord(testStream).ReservedLimit})
		}
		time.Sleep(5 * time.Second)
		if response := uninformed.fetchSegment(2); response.Code == http.StatusOK {
			t.Errorf("fetch of a taken-down segment = 200 %s, expected no segment", response.Body)
		}
		for _, server := range storing {
			if slices.ContainsFunc(server.options.Log.ListEntries(), func(entry segmentlog.Entry) bool { return entry.Number <= 5 }) {
				t.Errorf("the log of %s has a taken-down segment", server.options.Self.ID)
			}
		}
	})
}
