package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestUncertainFetchLeavesTimeToSendItsAnswer(t *testing.T) {
	const documentedBound = 2500 * time.Millisecond
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 2)
		c.servers[0].stop()
		c.servers[1].serveRequest(newUpload("a", 3, makeBody("a", 3)))
		startedAt := time.Now()
		expectProblem(t, c.servers[1].fetchSegment(4), http.StatusServiceUnavailable, api.ProblemUnavailable)
		if elapsed := time.Since(startedAt); elapsed >= documentedBound {
			t.Errorf("the handler returned after %v, expected less than %v", elapsed, documentedBound)
		}
	})
}
