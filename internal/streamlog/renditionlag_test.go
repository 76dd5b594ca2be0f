package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestLaggingRenditionWithLongSegmentsLosesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server, startedAt := startCluster(t, 2, 3).servers[0], time.Now()
		var refusedIndexes []int
		// Segments last 8 s. The lag of low grows by 3 s with each of them, to 9 s.
		for _, upload := range []struct {
			second    time.Duration
			rendition string
			index     int
		}{
			{0, "high", 0}, {0, "low", 0}, {8, "high", 1}, {11, "low", 1}, {16, "high", 2}, {22, "low", 2},
			{24, "high", 3}, {32, "high", 4}, {33, "low", 3}, {40, "high", 5}, {41, "low", 4},
		} {
			time.Sleep(time.Until(startedAt.Add(upload.second * time.Second)))
			request := newRenditionUpload(upload.rendition, upload.index)
			request.Header.Set(api.HeaderDuration, "8")
			if response := server.serveRequest(request); response.Code != http.StatusCreated {
				expectProblem(t, response, http.StatusConflict, api.ProblemIndexPassed)
				refusedIndexes = append(refusedIndexes, upload.index)
			}
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if len(refusedIndexes) > 0 {
				t.Errorf("indexes %v got 409, expected 201 at a lag below 20 s", refusedIndexes)
			}
		})
	})
}
