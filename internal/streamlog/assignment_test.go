package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
)

// expectInterruptedFor repeats an upload of broadcast "a" for duration.
func (s *testServer) expectInterruptedFor(t *testing.T, duration time.Duration, index int, body []byte) {
	t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(time.Second) {
		expectProblem(t, s.serveRequest(newUpload("a", index, body)), http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
	}
}

func TestRetryRestoresTheLastSegmentWithoutItsHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		reservedLimit := c.metadata.getRecord(testStream).ReservedLimit
		formerOwner, formerBackup, server := c.stopHoldersUntilForcedFailover()

		server.expectSaved(t, "a", 4, http.StatusOK, 5)
		server.expectSegment(t, 4)
		expectProblem(t, server.fetchSegment(4), http.StatusServiceUnavailable, api.ProblemUnavailable)
		expectProblem(t, server.fetchSegment(6), http.StatusServiceUnavailable, api.ProblemUnavailable)
		owner, backup := c.getHolders()
		if _, proof := owner.origin.getState(); !proof.ValidAt.IsZero() {
			t.Fatalf("proof = %+v, expected none while a later number may be saved", proof)
		}
		server.expectSaved(t, "b", 0, http.StatusCreated, reservedLimit+1)
		if newest, _ := owner.origin.getState(); newest.PreviousNumber != 5 || !newest.Discontinuity {
			t.Fatalf("segment after the forced failover = %+v, expected a discontinuity after segment 5", newest)
		}

		owner.stop()
		backup.expectSegment(t, 4)
		c.startServer(formerOwner.index, formerOwner.disk.SimulateRestart())
		c.startServer(formerBackup.index, formerBackup.disk.SimulateRestart())
		time.Sleep(15 * time.Second)
		backup.expectWindow(t, 4)
		expectProblem(t, backup.fetchSegment(6), http.StatusGone, api.ProblemSegmentExpired)
	})
}

func TestOnlyTheAssignedUploadIsSavedAfterAForcedFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		_, _, server := c.stopHoldersUntilForcedFailover()

		server.expectInterruptedFor(t, time.Minute, 3, makeBody("a", 3))
		server.expectInterruptedFor(t, time.Minute, 4, []byte("other"))
		server.expectSaved(t, "a", 4, http.StatusOK, 5)
		server.expectInterruptedFor(t, time.Minute, 3, makeBody("a", 3))
	})
}

func TestSilentCompetitorDoesNotKeepAnInterruptedPublisherOffline(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		reservedLimit := c.metadata.getRecord(testStream).ReservedLimit
		_, _, server := c.stopHoldersUntilForcedFailover()
		server.expectSaved(t, "b", 0, http.StatusCreated, reservedLimit+1)

		time.Sleep(4 * time.Second) // Twice the segment duration.
		server.expectRejected(t, 5, http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
		server.expectSaved(t, "a", 4, http.StatusOK, 5)
		server.expectSaved(t, "c", 0, http.StatusCreated, reservedLimit+2)
	})
}

func TestRetryOfAnEndedBroadcastNeverGets409WhileItsHoldersAreAway(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		c.servers[0].endBroadcast(t, "a")
		_, _, server := c.stopHoldersUntilForcedFailover()
		server.expectInterruptedFor(t, time.Minute, 1, makeBody("a", 1))
	})
}

func TestRestoredSegmentHasAWholeWindow(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		_, _, server := c.stopHoldersUntilForcedFailover()
		time.Sleep(4 * time.Minute)
		server.expectSaved(t, "a", 4, http.StatusOK, 5)
		time.Sleep(segment.WindowDuration)
		server.expectSegment(t, 4)
	})
}

func TestTailThatAFormerHolderRestoresHasAWholeWindowFromItsFirstProof(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		formerOwner, formerBackup, server := c.stopHoldersUntilForcedFailover()
		for _, formerHolder := range []*testServer{formerOwner, formerBackup} {
			time.Sleep(time.Minute)
			c.startServer(formerHolder.index, formerHolder.disk.SimulateRestart())
		}
		time.Sleep(segment.WindowDuration + 5*time.Second)
		server.expectSegment(t, 4)
	})
}
