package ingest

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// createSegment uploads size bytes to broadcast "a", which declares bitrateBps, and expects 201.
func (s *testServer) createSegment(t *testing.T, index, size, bitrateBps int) (result api.UploadResult) {
	t.Helper()
	request := newUpload("a", index, bytes.Repeat([]byte{byte(index)}, size))
	request.Header.Set(api.HeaderBitrate, strconv.Itoa(bitrateBps))
	if response := s.serveRequest(request); response.Code != http.StatusCreated || json.Unmarshal(response.Body.Bytes(), &result) != nil {
		t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
	}
	return result
}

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
				var pacedTime time.Duration
				for index := range segmentCount {
					result := server.createSegment(t, index, testCase.size, bitrateBps)
					pacedTime += time.Duration(result.PacedMilliseconds) * time.Millisecond
				}
				if (pacedTime - testCase.expected).Abs() > 200*time.Millisecond {
					t.Errorf("sum of paced_ms = %v, expected %v", pacedTime, testCase.expected)
				}
				if actual := time.Since(startedAt); actual < testCase.expected || actual > testCase.expected+200*time.Millisecond {
					t.Errorf("%d uploads took %v, expected %v", segmentCount, actual, testCase.expected)
				}
			})
		})
	}
}

func TestUploadsInRealTimeStopWaitingAfterABacklog(t *testing.T) {
	const bitrateBps, fullSize, backlogCount = 2000, 500, 3 // A full segment lasts 2 s.
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[0]
		server.origin.confirmationTime.Store(int64(150 * time.Millisecond))
		var uploadedAt time.Time
		for index := range backlogCount + 5 {
			if index >= backlogCount {
				time.Sleep(time.Until(uploadedAt.Add(2 * time.Second)))
			}
			uploadedAt = time.Now()
			server.createSegment(t, index, fullSize, bitrateBps)
			if actual := time.Since(uploadedAt); index > backlogCount && actual > 50*time.Millisecond {
				t.Errorf("upload %d took %v, expected no wait", index, actual)
			}
		}
	})
}

func TestHandoverDoesNotLetABacklogPass(t *testing.T) {
	const bitrateBps, fullSize, expected = 2000, 500, 2 * time.Second // A full segment lasts 2 s.
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].createSegment(t, 0, fullSize, bitrateBps)
		savedAt := time.Now()
		owner, backup := c.getHolders()
		if err := owner.DrainStreams(t.Context()); err != nil {
			t.Fatal(err)
		}
		backup.createSegment(t, 1, fullSize, bitrateBps)
		if actual := time.Since(savedAt); (actual - expected).Abs() > 200*time.Millisecond {
			t.Errorf("time between the saves = %v, expected %v", actual, expected)
		}
	})
}

func TestRepairRateIsReservedBeforeDuringAndAfterAFailure(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 47)
		var expectedBps int64 // The window has 48 segments, which must be sent in 48 s.
		for index := range 48 {
			expectedBps += int64(8 * len(makeBody("a", index)))
		}
		expectedBps /= 48
		expectRate := func(phase string, holder *testServer) {
			t.Helper()
			if actual := holder.GetRepairBps(); actual != expectedBps {
				t.Errorf("GetRepairBps() %s = %d, expected %d", phase, actual, expectedBps)
			}
		}
		time.Sleep(time.Second)
		owner, backup := c.getHolders()
		expectRate("of the owner", owner)
		expectRate("of the backup", backup)
		owner.stop()
		time.Sleep(10 * time.Millisecond)
		expectRate("before the takeover", backup)
		time.Sleep(10 * time.Second)
		owner, backup = c.getHolders()
		expectRate("of the new owner", owner)
		expectRate("of the new backup", backup)
	})
}

func TestStreamAboveItsBitratePassesInRealTimeUnlessAServerIsOverloaded(t *testing.T) {
	// Each segment of 2 s needs 2.4 s at the declared bitrate.
	for isOverloaded, expected := range map[bool]time.Duration{false: 17500 * time.Millisecond, true: 21100 * time.Millisecond} {
		runInBubble(t, func(t *testing.T) {
			server := startCluster(t, 1, 2).servers[0]
			server.origin.confirmationTime.Store(int64(time.Minute))
			server.origin.isOverloaded.Store(isOverloaded)
			startedAt := time.Now()
			for index := range 10 {
				if response := server.serveRequest(newUpload("a", index, bytes.Repeat([]byte{byte(index)}, 1200))); response.Code != http.StatusCreated {
					t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
				}
			}
			if actual := time.Since(startedAt); actual < expected || actual > expected+200*time.Millisecond {
				t.Errorf("overloaded %v: 10 uploads took %v, expected %v", isOverloaded, actual, expected)
			}
		})
	}
}

func TestSaveAfterAConfirmedOneGetsNoLead(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[0]
		for index := range 2 {
			server.serveRequest(newUpload("a", index, make([]byte, 1000)))
		}
		server.origin.confirmationTime.Store(int64(time.Minute))
		startedAt := time.Now()
		server.serveRequest(newUpload("a", 2, make([]byte, 1000)))
		if actual, expected := time.Since(startedAt), 2*time.Second; actual < expected {
			t.Errorf("the unconfirmed save waited %v, expected %v", actual, expected)
		}
	})
}

func TestUploadThatIsCanceledWhileItWaitsIsNotSaved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[0]
		server.origin.confirmationTime.Store(int64(time.Minute))
		server.serveRequest(newUpload("a", 0, make([]byte, 1000)))
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		server.serveRequest(newUpload("a", 1, make([]byte, 1000)).WithContext(ctx))
		server.expectSaved(t, "a", 2, http.StatusCreated, 2)
	})
}

func TestBacklogThatPacingHasCausedIsNotRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		setConfirmationTime := func(duration time.Duration) {
			for _, server := range c.servers {
				server.origin.confirmationTime.Store(int64(duration))
			}
		}
		setConfirmationTime(time.Minute)
		for index := range 34 { // The first 20 wait for viewers, and the other 28 s of media pass at once.
			if index == 20 {
				setConfirmationTime(0)
			} else if index < 20 {
				time.Sleep(500 * time.Millisecond) // The acknowledgement and the upload cross a network.
			}
			if response := c.servers[0].serveRequest(newUpload("a", index, make([]byte, 1000))); response.Code != http.StatusCreated {
				t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
			}
		}
	})
}
