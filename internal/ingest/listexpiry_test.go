package ingest

import (
	"maps"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/segment"
)

// restartWithHeldStreams stops all of servers, and starts them again with their disks and state files.
func (c *testCluster) restartWithHeldStreams(servers ...*testServer) {
	c.metadata.setDownSince(time.Now())
	for _, server := range servers {
		server.stop()
	}
	c.metadata.setDownSince(time.Time{})
	for _, server := range servers {
		c.changeOptions = func(options *Options) { options.HeldStreams = server.ListHeldStreams() }
		c.startServer(server.index, server.disk.SimulateRestart())
	}
}

// A restart gives every stored segment a new retention. The other holder's earlier expiry may still delete it.
func TestListingKeepsTheExpiryAcrossARestartOfOneHolder(t *testing.T) {
	for index := range 2 {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 2)
			c.servers[0].publishSegments(t, 0, 4)
			previous, err := c.servers[0].ListWindow(t.Context(), testStream)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
			c.restartWithHeldStreams(c.servers[index])
			time.Sleep(20 * time.Second)
			for _, reader := range c.servers {
				listing, err := reader.ListWindow(t.Context(), testStream)
				if err != nil || len(listing.Segments) != len(previous.Segments) {
					t.Fatalf("ListWindow() = %d segments, %v; expected %d", len(listing.Segments), err, len(previous.Segments))
				}
				for position, listed := range listing.Segments {
					if delay := listed.ExpiresAt.Sub(previous.Segments[position].ExpiresAt); delay.Abs() > time.Second {
						t.Errorf("after a restart of server %d, server %d lists segment %d with an expiry that is %v later", index, reader.index, listed.Number, delay)
					}
				}
			}
		})
	}
}

func TestListingKeepsTheExpiryIfOnlyTheRestartedHolderAnswers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		var isMuted atomic.Bool
		c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return mutedConn{connection, isMuted.Load} }
		expiresAt := time.Now().Add(ownership.Retention)
		c.servers[0].publishSegments(t, 0, 4)
		time.Sleep(time.Minute)
		c.restartWithHeldStreams(c.servers[0])
		time.Sleep(20 * time.Second)
		isMuted.Store(true)
		listing, err := c.servers[0].ListWindow(t.Context(), testStream)
		if err != nil || len(listing.Segments) != 5 {
			t.Fatalf("ListWindow() = %d segments, %v; expected 5", len(listing.Segments), err)
		}
		if delay := listing.Segments[0].ExpiresAt.Sub(expiresAt); delay.Abs() > 5*time.Second {
			t.Errorf("segment 1 is listed with an expiry that is %v later", delay)
		}
	})
}

// Each process has run together with one that knows the expiry.
func TestListingKeepsTheExpiryAcrossARollingRestart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		expiresAt := time.Now().Add(ownership.Retention)
		c.servers[0].publishSegments(t, 0, 4)
		for index := range 2 {
			time.Sleep(time.Minute)
			c.restartWithHeldStreams(c.servers[index])
		}
		time.Sleep(20 * time.Second)
		listing, err := c.servers[0].ListWindow(t.Context(), testStream)
		if err != nil || len(listing.Segments) != 5 {
			t.Fatalf("ListWindow() = %d segments, %v; expected 5", len(listing.Segments), err)
		}
		if delay := listing.Segments[0].ExpiresAt.Sub(expiresAt); delay.Abs() > 5*time.Second {
			t.Errorf("segment 1 is listed with an expiry that is %v later", delay)
		}
	})
}

func TestListingKeepsTheExpiryIfBothHoldersRestartTogether(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		expiresAt := time.Now().Add(ownership.Retention)
		c.servers[0].publishSegments(t, 0, 4)
		time.Sleep(time.Minute)
		c.restartWithHeldStreams(c.servers...)
		time.Sleep(20 * time.Second)
		listing, err := c.servers[0].ListWindow(t.Context(), testStream)
		if err != nil || len(listing.Segments) != 5 {
			t.Fatalf("ListWindow() = %d segments, %v; expected 5", len(listing.Segments), err)
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if delay := listing.Segments[0].ExpiresAt.Sub(expiresAt); delay > 5*time.Second {
				t.Errorf("segment 1 is listed with an expiry that is %v later", delay)
			}
		})
	})
}

func TestListingReturnsNoSegmentToTheWindowAfterARestartOfBothHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		startedAt := time.Now()
		c.servers[0].publishSegments(t, 0, 19)
		time.Sleep(time.Until(startedAt.Add(segment.WindowDuration + 9*time.Second))) // The window of segments 1 to 5 has ended.
		for range 2 {
			c.restartWithHeldStreams(c.servers...)
			time.Sleep(5 * time.Second)
			listing, err := c.servers[0].ListWindow(t.Context(), testStream)
			if err != nil || len(listing.Segments) != 20 {
				t.Fatalf("ListWindow() = %d segments, %v; expected 20", len(listing.Segments), err)
			}
			for _, listed := range listing.Segments {
				isInWindow := time.Until(listed.ExpiresAt) > ownership.Retention-segment.WindowDuration
				if listed.Number <= 5 && isInWindow || listed.Number > 7 && !isInWindow {
					t.Errorf("segment %d expires in %v, expected the window to start at 6 to 8", listed.Number, time.Until(listed.ExpiresAt))
				}
			}
		}
	})
}

// publishExpiredLongSegment saves segment 1 with 8.6 s, and segments of 2 s until it has expired and its log file is removed.
func (c *testCluster) publishExpiredLongSegment(t *testing.T) {
	upload := newUpload("a", 0, makeBody("a", 0))
	upload.Header.Set(api.HeaderDuration, "8.6")
	if status := c.servers[0].serveRequest(upload).Code; status != http.StatusCreated {
		t.Fatalf("the upload got status %d, expected 201", status)
	}
	c.servers[0].publishSegments(t, 1, 200)
}

func TestListingHasTheDurationsOfExpiredSegments(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.publishExpiredLongSegment(t)
		for _, reader := range c.servers {
			listing, err := reader.ListWindow(t.Context(), testStream)
			if err != nil {
				t.Fatal(err)
			}
			if expected := map[int64]uint64{9: 1, 2: listing.Segments[0].Number - 1}; !maps.Equal(listing.ExpiredNumbers, expected) {
				t.Errorf("server %d lists the expired numbers %v, expected %v", reader.index, listing.ExpiredNumbers, expected)
			}
		}
	})
}

func TestListingKeepsTheDurationsOfExpiredSegmentsAcrossRestartsAndHandovers(t *testing.T) {
	for name, replaceProcesses := range map[string]func(c *testCluster){
		"restart of both holders":                func(c *testCluster) { c.restartWithHeldStreams(c.servers...) },
		"each holder with an empty disk in turn": (*testCluster).replaceDisksInTurn,
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				c.publishExpiredLongSegment(t)
				replaceProcesses(c)
				time.Sleep(20 * time.Second)
				listing, err := c.servers[0].ListWindow(t.Context(), testStream)
				if err != nil || listing.ExpiredNumbers[9] != 1 {
					t.Errorf("ListWindow() has the expired numbers %v and the error %v, expected number 1 for 9 s", listing.ExpiredNumbers, err)
				}
			})
		})
	}
}
