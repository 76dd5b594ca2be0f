package streamlog

import (
	"fmt"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

func (s *testServer) expectListing(t *testing.T, segmentCount int, isComplete bool) {
	t.Helper()
	listing, err := s.ListPlayableWindow(t.Context(), testStream, "")
	if err != nil || len(listing.Segments) != segmentCount || listing.IsComplete != isComplete {
		t.Errorf("listing has %d segments, IsComplete %t and error %v; expected %d and %t",
			len(listing.Segments), listing.IsComplete, err, segmentCount, isComplete)
	}
}

func TestListingHasTheSegmentThatOnlyTheBackupHasExposed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startDistantPair(t, 150*time.Millisecond)
		c.servers[0].publishSegments(t, 0, 1)
		owner, backup := c.getHolders()
		var upload sync.WaitGroup
		defer upload.Wait()
		upload.Go(func() { owner.expectSaved(t, "a", 2, http.StatusCreated, 3) })
		for newest, _ := backup.origin.getState(); newest.Number < 3; newest, _ = backup.origin.getState() {
			time.Sleep(time.Millisecond)
		}
		owner.expectListing(t, 3, true)
	})
}

func TestPartitionedOwnerCallsNoListingComplete(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		var isMuted atomic.Bool
		c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return mutedConn{connection, isMuted.Load} }
		c.servers[0].publishSegments(t, 0, 1)
		owner, _ := c.getHolders()
		isMuted.Store(true)
		c.metadata.setDownSince(time.Now())
		owner.expectListing(t, 2, false)
	})
}

func TestOneHolderListsItsWindow(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 3)
		c.servers[0].endBroadcast(t, "a")
		time.Sleep(time.Second)
		owner, backup := c.getHolders()
		owner.stop()
		time.Sleep(12 * time.Second)
		backup.expectListing(t, 4, true)
		c.metadata.setDownSince(time.Now())
		backup.expectListing(t, 4, false)
		if listing, err := backup.ListWindow(t.Context(), testStream); err != nil || len(listing.Segments) != 4 || !listing.IsPrefix {
			t.Errorf("ListWindow() = %+v, %v; expected a prefix of 4 segments", listing, err)
		}
	})
}

func TestRunningBroadcastWithoutAWholeSegmentHasAnEmptyListing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 3).servers[0]
		server.publishRenditions(t, 0, "low")
		server.expectListing(t, 0, true)
	})
}

// isolateHolders leaves the holders only their connection to each other.
func isolateHolders(t *testing.T) (owner *testServer) {
	c := startCluster(t, 2, 3)
	var holders atomic.Pointer[[]cluster.NodeID]
	c.fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
		return mutedConn{connection, func() bool {
			isolated := holders.Load()
			return isolated != nil && slices.Contains(*isolated, from) != slices.Contains(*isolated, to)
		}}
	}
	c.servers[0].publishSegments(t, 0, 1)
	owner, backup := c.getHolders()
	holders.Store(&[]cluster.NodeID{owner.options.Self.ID, backup.options.Self.ID})
	c.metadata.setDownSince(time.Now())
	time.Sleep(20 * time.Second)
	return owner
}

func TestPairThatMayBeSupersededDeniesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		owner := isolateHolders(t)
		expectProblem(t, owner.serveRequest(newPartUpload(2, 1)), http.StatusServiceUnavailable, api.ProblemUnavailable)
		owner.expectListing(t, 2, false)
		time.Sleep(segment.WindowDuration + time.Minute)
		if response := owner.fetchSegment(1); response.Code == http.StatusGone {
			t.Errorf("fetch = %d %s, expected 200 or 503", response.Code, response.Body)
		}
	})
}

func TestMissingPredecessorIsReportedWhileOtherRenditionsSave(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startDistantPair(t, 300*time.Millisecond)
		c.servers[0].expectPartSaved(t, convertToRendition(newPartUpload(0, 0), "low"), http.StatusCreated, 1)
		owner, _ := c.getHolders()
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for partIndex := range 24 {
			uploads.Go(func() {
				time.Sleep(time.Duration(partIndex) * testPartDuration)
				owner.expectPartSaved(t, convertToRendition(newPartUpload(0, partIndex), "high"), http.StatusCreated, 1)
			})
		}
		expectProblem(t, owner.serveRequest(convertToRendition(newPartUpload(0, 2), "low")), http.StatusConflict, api.ProblemPredecessorMissing)
	})
}

func TestBroadcastWithASilentDefaultRenditionStaysProtected(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 3).servers[0]
		for index := range 4 {
			upload := newRenditionUpload("low", index)
			upload.Header.Set(api.HeaderDuration, "6")
			server.expectPartSaved(t, upload, http.StatusCreated, uint64(index+1))
			time.Sleep(4500 * time.Millisecond)
			expectProblem(t, server.serveRequest(newUpload("b", 0, makeBody("b", 0))), http.StatusConflict, api.ProblemStreamBusy)
			time.Sleep(1500 * time.Millisecond)
		}
	})
}

func TestProofsContinueAboveAnAbandonedNumber(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 3)
		c.servers[0].publishRenditions(t, 0, listTestRenditions()...)
		c.servers[0].expectPartSaved(t, convertToRendition(newPartUpload(1, 0), "high"), http.StatusCreated, 2)
		firstNumber := c.metadata.getRecord(testStream).ReservedLimit + 1
		c.restartHolders()
		c.getBystander().expectPartSaved(t, convertToRendition(newPartUpload(2, 0, api.HeaderDiscontinuity), "high"), http.StatusCreated, firstNumber)
		time.Sleep(5 * time.Second)
		owner, _ := c.getHolders()
		if _, proof := owner.origin.getState(); proof.NewestNumber != 1 || proof.IsStarting || time.Since(proof.ValidAt) > time.Second {
			t.Errorf("proof = %+v at %v, expected a recent one of number 1", proof, time.Now())
		}
	})
}

func TestProofShowsABroadcastWithoutAWholeSegment(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 2 * segment.WindowDuration} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].expectSaved(t, "earlier", 0, http.StatusCreated, 1)
			c.servers[0].endBroadcast(t, "earlier")
			time.Sleep(pause)
			for partIndex, trueHeaders := range [][]string{nil, {api.HeaderLastPart}} {
				c.servers[0].expectPartSaved(t, newPartUpload(0, partIndex, trueHeaders...), http.StatusCreated, 2)
				time.Sleep(time.Second)
				owner, _ := c.getHolders()
				isStarting := partIndex == 0
				if _, proof := owner.origin.getState(); proof.Ended || proof.IsStarting != isStarting ||
					proof.IsExpired != (isStarting && pause > segment.WindowDuration) {
					t.Errorf("proof after a pause of %v and part %d = %+v", pause, partIndex, proof)
				}
			}
		})
	}
}

func TestLossOfOneRenditionGetsADiscontinuityTagInAll(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 3).servers[0]
		server.publishRenditions(t, 0, "high", "audio")
		server.expectPartSaved(t, convertToRendition(newPartUpload(0, 0), "low"), http.StatusCreated, 1)
		server.publishRenditions(t, 1, "high", "audio")
		server.publishRenditions(t, 1, "low")
		server.publishRenditions(t, 2, listTestRenditions()...)
		server.endBroadcast(t, "a")
		server.expectSaved(t, "b", 0, http.StatusCreated, 4)
		for rendition, expected := range map[string][]uint64{"low": {0, 0, 1, 2}, "high": {0, 0, 1, 2}, "audio": {0, 0, 1, 2}} {
			for index, sequence := range expected {
				read := server.readRendition(t, rendition, uint64(index+1))
				if read.DiscontinuityCount != sequence || read.HasGapTag() != (rendition == "low" && index == 1) ||
					read.HasDiscontinuityTag() != (sequence > expected[max(index-1, 0)]) {
					t.Errorf("segment %d of %s = %+v, expected discontinuity sequence %d", index+1, rendition, read.Info, sequence)
				}
			}
		}
	})
}

func TestLargestIndexIsRejected(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		upload := newUpload("a", 0, makeBody("a", 0))
		upload.URL.Path += fmt.Sprint(uint64(math.MaxUint64))
		expectProblem(t, startCluster(t, 1, 2).servers[0].serveRequest(upload), http.StatusBadRequest, api.ProblemInvalidRequest)
	})
}
