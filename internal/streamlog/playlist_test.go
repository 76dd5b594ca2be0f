package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

var holderReplacements = map[string]func(*testCluster){
	"no fault":                               func(*testCluster) {},
	"restart of the owner":                   func(c *testCluster) { c.restartWithHeldStreams(c.servers[0]) },
	"restart of the backup":                  func(c *testCluster) { c.restartWithHeldStreams(c.servers[1]) },
	"restart of both holders":                func(c *testCluster) { c.restartWithHeldStreams(c.servers...) },
	"each holder with an empty disk in turn": (*testCluster).replaceDisksInTurn,
}

// runWithEachReplacement calls test on two servers. replaceHolders returns once they serve again.
func runWithEachReplacement(t *testing.T, test func(t *testing.T, c *testCluster, replaceHolders func())) {
	for name, replace := range holderReplacements {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				test(t, c, func() {
					replace(c)
					time.Sleep(5 * time.Second)
				})
			})
		})
	}
}

func (c *testCluster) expectProvenEnd(t *testing.T, isFinal bool) {
	t.Helper()
	for _, server := range c.servers {
		if _, proof := server.origin.getState(); !proof.Ended || proof.IsFinal != isFinal {
			t.Errorf("server %d proves %+v, expected an end with IsFinal = %v", server.index, proof, isFinal)
		}
	}
}

func TestFinalEndOutlastsTheHolders(t *testing.T) {
	runWithEachReplacement(t, func(t *testing.T, c *testCluster, replaceHolders func()) {
		// The end is final 15 s after the last segment, and 5 s after the end of a silent broadcast.
		for index, times := range []struct{ silence, delay time.Duration }{{2 * time.Second, 13 * time.Second}, {30 * time.Second, 5 * time.Second}} {
			broadcastID := "ab"[index : index+1]
			c.servers[0].expectSaved(t, broadcastID, 0, http.StatusCreated, uint64(index+1))
			time.Sleep(times.silence)
			c.servers[0].endBroadcast(t, broadcastID)
			time.Sleep(times.delay - 200*time.Millisecond)
			c.expectProvenEnd(t, false)
			time.Sleep(400 * time.Millisecond)
			c.expectProvenEnd(t, true)
			replaceHolders()
			c.expectProvenEnd(t, true)
		}
	})
}

func TestRestartOfBothHoldersGivesABroadcasterItsTimeToReturnAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].expectSaved(t, "a", 0, http.StatusCreated, 1)
		c.servers[0].endBroadcast(t, "a")
		time.Sleep(14 * time.Second)
		c.restartWithHeldStreams(c.servers...)
		for _, isFinal := range []bool{false, true} {
			time.Sleep(14 * time.Second)
			c.expectProvenEnd(t, isFinal)
		}
	})
}

// saveWithDuration returns the description of a new segment.
func (s *testServer) saveWithDuration(t *testing.T, broadcastID string, index int, duration time.Duration) segment.Info {
	t.Helper()
	result, err := s.UploadSegment(t.Context(), ingest.Upload{Stream: testStream, Key: testKey, BroadcastID: broadcastID, Index: uint64(index), Duration: duration, Body: makeBody(broadcastID, index)})
	if err != nil {
		t.Fatal(err)
	}
	return s.readInfo(t, result.Number)
}

func TestListedSegmentsStayUntilTheNextSave(t *testing.T) {
	runWithEachReplacement(t, func(t *testing.T, c *testCluster, replaceHolders func()) {
		c.servers[0].publishSegments(t, 0, 169)
		start := c.servers[0].readInfo(t, 170).WindowStart
		if start < 21 || start > 25 {
			t.Fatalf("WindowStart = %d at segment 170, expected the segment of 290 to 300 s earlier", start)
		}
		expectProblem(t, c.servers[0].fetchSegment(10), http.StatusGone, api.ProblemSegmentExpired)
		time.Sleep(30 * time.Second)
		replaceHolders()
		c.servers[0].expectSegment(t, int(start-1))
		if actual := c.servers[0].saveWithDuration(t, "a", 170, 2*time.Second).WindowStart; actual < start {
			t.Errorf("WindowStart = %d after %d, expected no decrease", actual, start)
		}
		time.Sleep(5 * time.Second)
		c.servers[0].expectSegment(t, int(start-1))
		time.Sleep(ownership.Retention)
		if status := c.servers[0].fetchSegment(start).Code; status == http.StatusOK {
			t.Errorf("segment %d outlasts the newest one", start)
		}
	})
}

func TestTargetDurationOutlastsItsSegmentAndTheHolders(t *testing.T) {
	runWithEachReplacement(t, func(t *testing.T, c *testCluster, replaceHolders func()) {
		c.servers[0].saveWithDuration(t, "a", 0, 8600*time.Millisecond)
		c.servers[0].publishSegments(t, 1, 200)
		replaceHolders()
		peaks := c.servers[0].saveWithDuration(t, "a", 201, 2*time.Second).DurationPeaks
		if peaks.GetTargetDuration(1) != 9*time.Second || peaks.GetTargetDuration(2) != 2*time.Second {
			t.Errorf("DurationPeaks = %v, expected 9 s for segment 1 only", peaks)
		}
	})
}

func TestTargetDurationOutlastsTheLossOfItsSegmentWithBothHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 1)
		long := c.servers[0].saveWithDuration(t, "a", 2, 9*time.Second)
		time.Sleep(time.Second)
		_, _, server := c.stopHoldersUntilForcedFailover()
		next := server.saveWithDuration(t, "b", 0, 2*time.Second)
		if peaks := next.DurationPeaks; peaks.GetTargetDuration(long.Number) != 9*time.Second || peaks.GetTargetDuration(next.Number) != 2*time.Second {
			t.Errorf("DurationPeaks = %v, expected 9 s before the forced failover and 2 s after it", peaks)
		}
	})
}

// On low-latency.m3u8, Shaka Player stops at a jump of the media sequence numbers.
func TestMediaSequenceNumbersStayConsecutiveAcrossARestartOfBothHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 1)
		c.restartWithHeldStreams(c.servers...)
		time.Sleep(5 * time.Second)
		next := c.servers[0].saveWithDuration(t, "a", 2, 2*time.Second)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if actual := next.GetMediaSequence(); actual != 3 {
				t.Errorf("media sequence number = %d, expected 3", actual)
			}
		})
	})
}
