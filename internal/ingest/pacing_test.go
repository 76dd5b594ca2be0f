package ingest

import (
	"bytes"
	"net/http"
	"strconv"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestBacklogIsSavedAsFastAsViewersReceiveIt(t *testing.T) {
	const segmentCount, bitrateBps, fullSize = 8, 2000, 500 // A full segment lasts 2 s.
	for _, testCase := range []struct {
		name                       string
		size                       int
		confirmationTime, expected time.Duration
	}{
		{"no viewers", fullSize, 0, 0},
		{"fast viewers", fullSize, 300 * time.Millisecond, 2100 * time.Millisecond},
		{"no confirmation", fullSize, time.Minute, 13500 * time.Millisecond},
		{"small segments", fullSize / 50, time.Minute, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				server := startCluster(t, 1, 2).servers[0]
				server.origin.confirmationTime.Store(int64(testCase.confirmationTime))
				startedAt := time.Now()
				for index := range segmentCount {
					request := newUpload("a", index, bytes.Repeat([]byte{byte(index)}, testCase.size))
					request.Header.Set(api.HeaderBitrate, strconv.Itoa(bitrateBps))
					if response := server.serveRequest(request); response.Code != http.StatusCreated {
						t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
					}
				}
				if actual := time.Since(startedAt); actual < testCase.expected || actual > testCase.expected+200*time.Millisecond {
					t.Errorf("%d uploads took %v, expected %v", segmentCount, actual, testCase.expected)
				}
			})
		})
	}
}
