package streamlog

import (
	"net/http"
	"testing"
	"time"
)

func TestPlayableWindowIsIncompleteUntilTheHoldersFromBeforeAForcedFailoverReturn(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		reservedLimit := c.metadata.getRecord(testStream).ReservedLimit
		owner, backup, server := c.stopHoldersUntilForcedFailover()
		server.expectSaved(t, "b", 0, http.StatusCreated, reservedLimit+1)
		if listing, err := server.ListPlayableWindow(t.Context(), testStream, ""); err != nil || listing.IsComplete {
			t.Errorf("listing without both holders = %+v, %v; expected an incomplete one", listing, err)
		}
		c.startServer(owner.index, owner.disk.SimulateRestart())
		c.startServer(backup.index, backup.disk.SimulateRestart())
		time.Sleep(10 * time.Second)
		listing, err := server.ListPlayableWindow(t.Context(), testStream, "")
		if err != nil || !listing.IsComplete || len(listing.Segments) != 6 || listing.Segments[5].PreviousNumber != 5 {
			t.Errorf("listing after their return = %+v, %v; expected 6 segments, of which the last follows number 5", listing, err)
		}
	})
}

func TestPlayableWindowIsCompleteOnceTheSegmentsFromBeforeAForcedFailoverHaveExpired(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		reservedLimit := c.metadata.getRecord(testStream).ReservedLimit
		_, _, server := c.stopHoldersUntilForcedFailover()
		for index := range 11 {
			server.expectSaved(t, "b", index, http.StatusCreated, reservedLimit+1+uint64(index))
			time.Sleep(30 * time.Second)
		}
		if listing, err := server.ListPlayableWindow(t.Context(), testStream, ""); err != nil || !listing.IsComplete {
			t.Errorf("listing 330 s after the forced failover = %+v, %v; expected a complete one", listing, err)
		}
	})
}
