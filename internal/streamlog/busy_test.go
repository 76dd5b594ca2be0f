package streamlog

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestRepetitionByANodeDoesNotKeepTheStreamBusy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[0]
		for range 2 {
			request := newUpload("a", 0, makeBody("a", 0))
			request.Header.Set(api.HeaderRequestID, "7")
			if actual := server.serveRequest(request).Code; actual != http.StatusCreated {
				t.Fatalf("status = %d, expected 201", actual)
			}
			time.Sleep(2100 * time.Millisecond)
		}
		server.expectSaved(t, "b", 0, http.StatusCreated, 2)
	})
}

// restartHolders returns a holder 5 s after the last upload, and 1 s after the restart of both.
func restartHolders(t *testing.T) (server *testServer, nextNumber uint64) {
	c := startCluster(t, 1, 2)
	c.servers[0].publishSegments(t, 0, 1)
	time.Sleep(2 * time.Second)
	nextNumber = c.metadata.getRecord(testStream).ReservedLimit + 1
	for _, stopped := range c.servers {
		stopped.stop()
	}
	for index, stopped := range c.servers {
		c.startServer(index, stopped.disk.SimulateRestart())
	}
	time.Sleep(time.Second)
	return c.servers[0], nextNumber
}

func TestNewHoldersDelayACompetitorInsteadOfRefusingIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server, nextNumber := restartHolders(t)
		server.expectSaved(t, "b", 0, http.StatusCreated, nextNumber)
	})
}

func TestBroadcastThatResumesOutranksADelayedCompetitor(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server, nextNumber := restartHolders(t)
		var competitor sync.WaitGroup
		defer competitor.Wait()
		competitor.Go(func() {
			if actual := server.serveRequest(newUpload("b", 0, makeBody("b", 0))); actual.Code != http.StatusConflict {
				t.Errorf("competing upload = %d %s, expected 409", actual.Code, actual.Body)
			}
		})
		time.Sleep(2 * time.Second)
		resumedAt := time.Now()
		server.expectSaved(t, "a", 2, http.StatusCreated, nextNumber)
		if elapsed := time.Since(resumedAt); elapsed > 100*time.Millisecond {
			t.Errorf("the upload took %v, expected it not to wait for the competitor", elapsed)
		}
	})
}
