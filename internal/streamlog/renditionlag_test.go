package streamlog

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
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
		if len(refusedIndexes) > 0 {
			t.Errorf("indexes %v got 409, expected 201 at a lag below 20 s", refusedIndexes)
		}
	})
}

func TestSilentRenditionGetsAGapAtTheFirstSaveAfterSixSeconds(t *testing.T) {
	for seconds, saveCount := range map[int]int{2: 3, 3: 2, 4: 2, 6: 1, 8: 1, 10: 1} {
		t.Run(strconv.Itoa(seconds), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				server, startedAt := startCluster(t, 2, 3).servers[0], time.Now()
				uploadSegment := func(rendition string, index int, lag time.Duration) *httptest.ResponseRecorder {
					time.Sleep(time.Until(startedAt.Add(time.Duration(index*seconds)*time.Second + lag)))
					request := newRenditionUpload(rendition, index)
					request.Header.Set(api.HeaderDuration, strconv.Itoa(seconds))
					return server.serveRequest(request)
				}
				// low saves only index 0, with a lag of 1.5 s. high closes index 1, and then saves saveCount more.
				for index := range 2 + saveCount {
					if response := uploadSegment("high", index, time.Duration(index)*10*time.Millisecond); response.Code != http.StatusCreated {
						t.Fatalf("status of index %d = %d, expected 201", index, response.Code)
					}
					if index == 0 {
						uploadSegment("low", 0, 1500*time.Millisecond)
					}
				}
				time.Sleep(time.Second)
				expectProblem(t, uploadSegment("low", 1, 0), http.StatusConflict, api.ProblemIndexPassed)
			})
		})
	}
}
