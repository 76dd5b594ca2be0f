package streamlog

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

const longSegmentDuration = 8300 * time.Millisecond

// RoundTrip sends each request of a client.Publisher to s, whatever its URL.
func (s *testServer) RoundTrip(request *http.Request) (*http.Response, error) {
	return s.serveRequest(request).Result(), nil
}

func (s *testServer) openPublisher(t *testing.T, key string) (*client.Publisher, error) {
	t.Helper()
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: []string{"http://server"}, Stream: testStream, Key: key, Transport: s})
	if err != nil {
		t.Fatal(err)
	}
	return publisher, publisher.OpenBroadcast(t.Context())
}

// connectedEncoder is an opened broadcast that sends heartbeats until isUnresponsive is set.
type connectedEncoder struct {
	*client.Publisher
	isUnresponsive atomic.Bool
	heartbeatErr   chan error
}

func (s *testServer) connectEncoder(t *testing.T) *connectedEncoder {
	t.Helper()
	publisher, err := s.openPublisher(t, testKey)
	if err != nil {
		t.Fatal(err)
	}
	encoder := &connectedEncoder{Publisher: publisher, heartbeatErr: make(chan error, 1)}
	go func() {
		encoder.heartbeatErr <- publisher.SendHeartbeats(t.Context(), func() bool { return !encoder.isUnresponsive.Load() })
	}()
	return encoder
}

func (e *connectedEncoder) expectPublished(t *testing.T, byteCount int, bitrateBps int64, expectedNumber uint64) {
	t.Helper()
	number, err := e.PublishSegment(t.Context(), client.Segment{Body: make([]byte, byteCount), Duration: longSegmentDuration, BitrateBps: bitrateBps})
	if err != nil || number != expectedNumber {
		t.Fatalf("PublishSegment = %d, %v, expected number %d", number, err, expectedNumber)
	}
}

func expectProblemType(t *testing.T, err error, expected api.ProblemType) {
	t.Helper()
	if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Type != expected {
		t.Fatalf("error = %v, expected type %s", err, expected)
	}
}

func TestOpenChecksTheKeyAndCloseEndsABroadcastWithoutSegments(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		_, err := c.servers[0].openPublisher(t, "wrong")
		expectProblemType(t, err, api.ProblemUnauthorized)
		publisher, err := c.servers[0].openPublisher(t, testKey)
		if record := c.metadata.getRecord(testStream); err != nil || !record.Live || record.GetLocation().Live {
			t.Fatalf("OpenBroadcast = %v with record %+v, expected a broadcast that is offline for viewers", err, record)
		}
		if err := publisher.Close(context.Background()); err != nil || c.metadata.getRecord(testStream).Live {
			t.Fatalf("Close = %v, expected an offline stream", err)
		}
	})
}

func TestOpenReplacesOnlyASilentBroadcast(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		first := c.servers[0].connectEncoder(t)
		for number := range uint64(2) {
			time.Sleep(5 * time.Second)
			_, err := c.getBystander().openPublisher(t, testKey)
			expectProblemType(t, err, api.ProblemStreamBusy)
			first.expectPublished(t, 100, 0, number+1)
		}
		first.isUnresponsive.Store(true)
		unresponsiveSince := time.Now()
		second := c.getBystander().connectEncoder(t)
		if elapsed := time.Since(unresponsiveSince); elapsed > 3*time.Second {
			t.Errorf("the reconnection took %v, expected at most 3 s", elapsed)
		}
		second.expectPublished(t, 100, 0, 3)

		second.isUnresponsive.Store(true)
		time.Sleep(2 * api.HeartbeatTimeout)
		_, err := first.PublishSegment(t.Context(), client.Segment{Body: []byte("late")})
		expectProblemType(t, err, api.ProblemBroadcastReplaced)
		first.isUnresponsive.Store(false)
		expectProblemType(t, <-first.heartbeatErr, api.ProblemBroadcastReplaced)
		second.expectPublished(t, 100, 0, 4)
	})
}

func TestOpenedBroadcastStaysProtectedAcrossAFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 0)
		bystander := c.getBystander()
		encoder := bystander.connectEncoder(t)
		encoder.expectPublished(t, 100, 0, 2)
		time.Sleep(8 * time.Second)
		owner, _ := c.getHolders()
		owner.stop()
		for range 4 {
			_, err := bystander.openPublisher(t, testKey)
			expectProblemType(t, err, api.ProblemStreamBusy)
		}
		encoder.expectPublished(t, 100, 0, 3)
	})
}

// To the new owner, the second open request looks like the first encoder's own reconnection (journal/open-broadcast.md).
func TestEncoderOutlastsLostHeartbeatsInAFailover(t *testing.T) {
	for heartbeatLossTime, isKnownIssue := range map[time.Duration]bool{2 * time.Second: false, 5 * time.Second: true} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 0)
			bystander := c.getBystander()
			encoder := bystander.connectEncoder(t)
			encoder.expectPublished(t, 100, 0, 2)
			owner, _ := c.getHolders()
			owner.stop()
			stoppedAt := time.Now()
			encoder.isUnresponsive.Store(true)
			time.AfterFunc(heartbeatLossTime, func() { encoder.isUnresponsive.Store(false) })
			_, err := bystander.openPublisher(t, testKey)
			assertRefused := func(t testing.TB) {
				if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Type != api.ProblemStreamBusy {
					t.Errorf("second OpenBroadcast = %v after %v with heartbeats lost for %v, expected %s",
						err, time.Since(stoppedAt), heartbeatLossTime, api.ProblemStreamBusy)
				}
			}
			if isKnownIssue {
				knownissue.ExpectFailure(t, assertRefused)
			} else {
				assertRefused(t)
			}
		})
	}
}

func TestOpenedBroadcastContinuesAfterItsTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		encoder := c.servers[0].connectEncoder(t)
		encoder.expectPublished(t, 100, 0, 1)
		encoder.isUnresponsive.Store(true)
		time.Sleep(100 * time.Second)
		encoder.expectPublished(t, 100, 0, 2)
		if record := c.metadata.getRecord(testStream); !record.HasHeartbeats || len(record.EndedBroadcasts) != 1 {
			t.Fatalf("record = %+v, expected a second opened broadcast", record)
		}
	})
}

func TestFirstSegmentSetsTheBitrateAndLaterOnesRaiseIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		encoder := c.servers[0].connectEncoder(t)
		maxBps := c.metadata.getRecord(testStream).BitrateBps
		for index, step := range []struct{ declaredBps, expectedBps int64 }{
			{100, 100}, {4000, 4000}, {200, 4000}, {0, 4000}, {2 * maxBps, maxBps},
		} {
			startedAt := time.Now()
			encoder.expectPublished(t, int(min(step.expectedBps, 4000)), step.declaredBps, uint64(index+1))
			owner, _ := c.getHolders()
			newest, _ := owner.origin.getState()
			if !c.metadata.getRecord(testStream).GetLocation().Live {
				t.Fatalf("step %d: the stream is offline for viewers", index)
			}
			if actual := c.metadata.getRecord(testStream).BitrateBps; actual != step.expectedBps || newest.Discontinuity || time.Since(startedAt) > time.Second/2 {
				t.Fatalf("step %d: %d bit/s and %+v after %v, expected %d bit/s at once without a discontinuity", index, actual, newest, time.Since(startedAt), step.expectedBps)
			}
			time.Sleep(longSegmentDuration)
		}
	})
}

func TestBitrateRisesDuringAMetadataOutage(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		encoder := c.servers[0].connectEncoder(t)
		encoder.expectPublished(t, 100, 100, 1)
		time.Sleep(longSegmentDuration)
		c.metadata.setDownSince(time.Now())
		for number := range uint64(5) {
			time.Sleep(longSegmentDuration)
			encoder.expectPublished(t, 4000, 4000, number+2)
		}
		c.metadata.setDownSince(time.Time{})
		time.Sleep(longSegmentDuration)
		if actual := c.metadata.getRecord(testStream).BitrateBps; actual != 4000 {
			t.Errorf("bitrate after the outage = %d bit/s, expected 4000", actual)
		}
	})
}

func TestBitrateRisesAsAMetadataOutageBegins(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		encoder := c.servers[0].connectEncoder(t)
		encoder.expectPublished(t, 100, 100, 1)
		c.metadata.setDownSince(time.Now())
		encoder.expectPublished(t, 100, 4000, 2)
	})
}

func TestOpenAfterAFailoverSucceedsSoonAfterTheEndOfItsPredecessor(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].expectSaved(t, "a", 0, http.StatusCreated, 1)
		bystander := c.getBystander()
		owner, _ := c.getHolders()
		owner.stop()
		time.Sleep(4500 * time.Millisecond) // The last upload no longer justifies 409.
		openedAt := time.Now()
		time.AfterFunc(time.Second, func() { _ = bystander.EndBroadcast(t.Context(), testStream, testKey, "a") })
		if _, err := bystander.openPublisher(t, testKey); err != nil || time.Since(openedAt) > 4*time.Second {
			t.Errorf("OpenBroadcast = %v after %v, expected success within 3 s of the end", err, time.Since(openedAt))
		}
	})
}

func TestOpenedBroadcastSavesItsFirstSegmentDuringAMetadataOutage(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		encoder := c.servers[0].connectEncoder(t)
		c.metadata.setDownSince(time.Now()) // The owner's last answer from etcd is recent enough for a seal.
		for number := range uint64(3) {
			startedAt := time.Now()
			if encoder.expectPublished(t, 4000, 4000, number+1); time.Since(startedAt) > 1200*time.Millisecond {
				t.Errorf("segment %d took %v, expected at most 1.2 s", number+1, time.Since(startedAt))
			}
			time.Sleep(longSegmentDuration)
		}
		owner, backup := c.getHolders()
		for _, holder := range []*testServer{owner, backup} {
			if _, proof := holder.origin.getState(); proof.NewestNumber != 3 || proof.Ended {
				t.Errorf("proof of %s = %+v, expected a live stream with the number 3", holder.options.Self.ID, proof)
			}
		}
		c.metadata.setDownSince(time.Time{})
		time.Sleep(longSegmentDuration)
		if location := c.metadata.getRecord(testStream).GetLocation(); !location.Live || location.BitrateBps != 4000 {
			t.Errorf("location after the outage = %+v, expected a live one with 4000 bit/s", location)
		}
	})
}

func TestOpenedBroadcastIsLiveIfItsOwnerFailsBeforeTheRecordShowsItsFirstSegment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		encoder := c.servers[0].connectEncoder(t)
		c.metadata.setDownSince(time.Now())
		time.Sleep(longSegmentDuration)
		encoder.expectPublished(t, 4000, 4000, 1)
		owner, _ := c.getHolders()
		owner.stop()
		c.metadata.setDownSince(time.Time{})
		time.Sleep(longSegmentDuration)
		if record := c.metadata.getRecord(testStream); !record.GetLocation().Live || record.Tail.Number != 1 {
			t.Errorf("record after the failover = %+v, expected a live one with the tail 1", record)
		}
	})
}

func TestReconnectionDuringAFailoverIsAcceptedSoonAfterTheTakeover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		first := c.servers[0].connectEncoder(t)
		first.expectPublished(t, 100, 0, 1)
		first.isUnresponsive.Store(true)
		bystander := c.getBystander()
		owner, _ := c.getHolders()
		formerOwner := c.metadata.getRecord(testStream).Owner.ID
		for owner.stop(); c.metadata.getRecord(testStream).Owner.ID == formerOwner; {
			time.Sleep(10 * time.Millisecond)
		}
		openedAt := time.Now()
		if _, err := bystander.openPublisher(t, testKey); err != nil || time.Since(openedAt) > 3*time.Second {
			t.Errorf("OpenBroadcast = %v after %v, expected success within 3 s", err, time.Since(openedAt))
		}
	})
}
