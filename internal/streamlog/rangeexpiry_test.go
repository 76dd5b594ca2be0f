package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
)

func TestRetryOfASavedUploadDoesNotProlongTheUnresolvedRangeAboveIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		_, _, server := c.stopHoldersUntilForcedFailover()
		time.Sleep(segment.WindowDuration)
		server.expectSaved(t, "a", 4, http.StatusOK, 5)
		server.expectRejected(t, 5, http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
		time.Sleep(20 * time.Second)
		server.expectRejected(t, 5, http.StatusConflict, api.ProblemBroadcastEnded)
		server.expectSegment(t, 4)
	})
}
