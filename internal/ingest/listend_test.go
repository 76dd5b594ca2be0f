package ingest

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/ingest/segmentlog/memfs"
	"bitlark.example/bitlark/internal/segment"
)

func (c *testCluster) expectListedEnd(t *testing.T, expected segment.BroadcastEnd) {
	t.Helper()
	for _, reader := range c.servers {
		listing, err := reader.ListWindow(t.Context(), testStream)
		if err != nil || listing.End.LastNumber != expected.LastNumber || listing.End.ReturnDeadline.Sub(expected.ReturnDeadline).Abs() > 200*time.Millisecond {
			t.Errorf("ListWindow() has End %v and the error %v, expected %v", listing.End, err, expected)
		}
	}
}

func (c *testCluster) replaceDisksInTurn() {
	for index, server := range c.servers {
		server.stop()
		c.startServer(index, memfs.New())
		time.Sleep(20 * time.Second)
	}
}

func TestListingKeepsTheTimeOfAnEndAcrossRestartsAndHandovers(t *testing.T) {
	for name, replaceProcesses := range map[string]func(c *testCluster){
		"restart of one holder": func(c *testCluster) { c.restartWithHeldStreams(c.servers[0]) },
		"restart of both holders": func(c *testCluster) {
			time.Sleep(segment.EndListDelay) // Only a deadline that has passed is stored.
			c.restartWithHeldStreams(c.servers...)
		},
		"each holder with an empty disk in turn": (*testCluster).replaceDisksInTurn,
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				c.servers[0].expectSaved(t, "a", 0, http.StatusCreated, 1)
				end := segment.BroadcastEnd{LastNumber: 1, ReturnDeadline: time.Now().Add(segment.EndListDelay)}
				time.Sleep(2 * time.Second)
				c.servers[0].endBroadcast(t, "a")
				synctest.Wait() // The answer does not wait for the backup, which may answer a listing first.
				c.expectListedEnd(t, end)
				time.Sleep(2 * time.Second)
				replaceProcesses(c)
				time.Sleep(20 * time.Second)
				c.expectListedEnd(t, end)

				c.servers[0].expectSaved(t, "b", 0, http.StatusCreated, 2)
				time.Sleep(2 * segment.EndListDelay)
				c.expectListedEnd(t, segment.BroadcastEnd{})
				c.servers[0].endBroadcast(t, "b")
				synctest.Wait()
				c.expectListedEnd(t, segment.BroadcastEnd{LastNumber: 2, ReturnDeadline: time.Now().Add(segment.RestartDelay)})
			})
		})
	}
}

func TestRestartOfBothHoldersGivesABroadcasterItsTimeToReturnAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].expectSaved(t, "a", 0, http.StatusCreated, 1)
		c.servers[0].endBroadcast(t, "a")
		time.Sleep(segment.EndListDelay - time.Second)
		c.restartWithHeldStreams(c.servers...)
		earliest := time.Now().Add(segment.RestartDelay)
		time.Sleep(20 * time.Second)
		if listing, err := c.servers[0].ListWindow(t.Context(), testStream); err != nil || listing.End.ReturnDeadline.Before(earliest) {
			t.Errorf("ListWindow() has End %v and the error %v, expected a deadline from %v", listing.End, err, earliest)
		}
	})
}
