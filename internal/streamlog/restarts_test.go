package streamlog

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// restartBroadcasts uploads size bytes under a new broadcast ID every 10 ms for duration, and returns the number of saves.
func (s *testServer) restartBroadcasts(t *testing.T, size int, duration time.Duration) (savedCount int) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		request := newUpload(fmt.Sprint("run-", savedCount), 0, make([]byte, size))
		request.Header.Set(api.HeaderDuration, "0.001")
		if response := s.serveRequest(request); response.Code == http.StatusCreated {
			savedCount++
		} else {
			expectProblem(t, response, http.StatusTooManyRequests, api.ProblemRateExceeded)
		}
	}
	return savedCount
}

func TestNewBroadcastsShareTheStreamsRateLimit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const size, seconds, burstSeconds = 4000, 15, 60
		savedCount := startCluster(t, 1, 2).servers[0].restartBroadcasts(t, size, seconds*time.Second)
		if limit := testBitrateBps / 8 * api.MaxRatePercent / 100 * (seconds + burstSeconds) / size; savedCount > limit || savedCount < limit-1 {
			t.Errorf("saved %d segments of %d bytes in %d s, expected %d", savedCount, size, seconds, limit)
		}
	})
}

func TestBroadcastStartsAreLimitedAndEndedOnesStayEnded(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[0]
		if actual, expected := server.restartBroadcasts(t, 1, 52*time.Second), 64+10; actual != expected {
			t.Errorf("%d broadcasts started in 52 s, expected %d", actual, expected)
		}
		expectProblem(t, server.serveRequest(newUpload("run-0", 1, []byte("x"))), http.StatusConflict, api.ProblemBroadcastEnded)
	})
}

// A record has the IDs of the last 256 ended broadcasts.
func TestForgottenBroadcastIDStartsANewBroadcastAndReusesNoNumber(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const broadcastCount = 258
		server := startCluster(t, 1, 2).servers[0]
		for index := range broadcastCount {
			time.Sleep(5 * time.Second)
			server.expectSaved(t, fmt.Sprint("run-", index), 0, http.StatusCreated, uint64(index+1))
		}
		expectProblem(t, server.serveRequest(newUpload("run-1", 1, []byte("x"))), http.StatusConflict, api.ProblemBroadcastEnded)
		expectProblem(t, server.serveRequest(newUpload("run-0", 1, []byte("x"))), http.StatusConflict, api.ProblemStreamBusy)

		time.Sleep(5 * time.Second)
		server.expectSaved(t, "run-0", 1, http.StatusCreated, broadcastCount+1)
		if newest, _ := server.origin.getState(); newest.Number != broadcastCount+1 || !newest.Discontinuity {
			t.Errorf("newest segment = %+v, expected number %d with a discontinuity", newest, broadcastCount+1)
		}
		if actual := server.fetchSegment(1).Code; actual != http.StatusGone {
			t.Errorf("fetch of the earlier segment of that ID = %d, expected 410", actual)
		}
		server.expectSaved(t, fmt.Sprint("run-", broadcastCount-1), 0, http.StatusOK, broadcastCount)
	})
}

func TestBroadcastStaysEndedAfterAnyNumberOfLaterOnes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[0]
		for index := range 258 {
			server.expectSaved(t, fmt.Sprint("run-", index), 0, http.StatusCreated, uint64(index+1))
			time.Sleep(5 * time.Second)
		}
		response := server.serveRequest(newUpload("run-0", 1, []byte("x")))
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if response.Code != http.StatusConflict {
				t.Errorf("upload to the first broadcast = %d %s, expected 409", response.Code, response.Body)
			}
		})
	})
}
