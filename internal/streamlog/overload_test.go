package streamlog

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

func TestOverloadedServerRefusesOnlyNewBroadcasts(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 1)
		var queueDelay atomic.Int64
		c.refuseStarts(c.servers[1])
		c.servers[0].stop()
		c.changeOptions = func(options *Options) {
			options.GetQueueDelay = func() time.Duration { return time.Duration(queueDelay.Load()) }
		}
		server := c.startServer(0, memfs.New())
		server.publishSegments(t, 0, 0)
		queueDelay.Store(int64(time.Second))
		time.Sleep(time.Second)
		upload := ingest.Upload{Key: testKey, BroadcastID: "a", Body: []byte("body")}
		var starts sync.WaitGroup
		for index := range minOverloadStreamCount - 2 {
			starts.Go(func() { _, _ = server.OpenBroadcast(t.Context(), fmt.Sprint("stream-", index), testKey, "a") })
		}
		starts.Wait()
		upload.Stream = "last"
		if _, err := server.UploadSegment(t.Context(), upload); err != nil {
			t.Errorf("start on a server with few streams = %v, expected success", err)
		}
		server.publishSegments(t, 1, 2)
		upload.Stream = "other"
		_, err := server.UploadSegment(t.Context(), upload)
		if problem, _ := err.(*api.Problem); problem == nil || problem.Type != api.ProblemNoCapacity || problem.RetryAfter == 0 { //nolint:errorlint // As documented.
			t.Errorf("start during the overload = %v, expected no-capacity with a retry hint", err)
		}
		queueDelay.Store(0)
		time.Sleep(4 * time.Second)
		if _, err := server.UploadSegment(t.Context(), upload); err != nil {
			t.Errorf("start after the overload = %v, expected success", err)
		}
	})
}

// failingLocator is a directory that does not answer.
type failingLocator struct{ Locator }

func (failingLocator) GetLocationHint(context.Context, string) (_ cluster.StreamLocation) { return }

func TestOverloadedServerDoesNotTakeARunningBroadcastForAStart(t *testing.T) {
	for name, test := range map[string]struct {
		isOpen, isDirectoryDown, isMetadataDown bool
		expected                                api.ProblemType
	}{
		"upload without the directory":    {isDirectoryDown: true},
		"open without the directory":      {isOpen: true, isDirectoryDown: true},
		"open without the metadata store": {isOpen: true, isMetadataDown: true},
		"upload without both":             {isDirectoryDown: true, isMetadataDown: true, expected: api.ProblemUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, 1)
				c.servers[0].publishSegments(t, 0, 0)
				server := c.getBystander()
				server.stop()
				if test.isDirectoryDown {
					c.changeOptions = func(options *Options) { options.Locator = failingLocator{options.Locator} }
				}
				server = c.startServer(server.index, memfs.New())
				synctest.Wait()
				if test.isMetadataDown {
					c.metadata.setDownSince(time.Now())
				}
				server.overload.limitedSince.Store(new(time.Now()))
				server.overload.startCount.Store(0)
				var err error
				if test.isOpen {
					_, err = server.OpenBroadcast(t.Context(), testStream, testKey, "a")
				} else {
					_, err = server.UploadSegment(t.Context(), ingest.Upload{Stream: testStream, Key: testKey, BroadcastID: "a", Index: 1, Body: []byte("body")})
				}
				if problem, _ := errors.AsType[*api.Problem](err); (err != nil) != (test.expected != "") || (problem != nil && problem.Type != test.expected) {
					t.Errorf("request of the running broadcast = %v, expected the problem type %q", err, test.expected)
				}
			})
		})
	}
}

func TestAbandonedUploadIsDroppedBeforeItsSave(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 1)
		owner := c.servers[0]
		owner.publishSegments(t, 0, 0)
		request, err := owner.newUploadRequest(ingest.Upload{Stream: testStream, Key: testKey, BroadcastID: "a", Index: 1})
		if err != nil {
			t.Fatal(err)
		}
		request.Body = []byte("abandoned")
		unblock := blockQueue(owner.events)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, _ = localHolder{owner.Service}.SubmitUpload(ctx, request)
		unblock()
		owner.expectSaved(t, "a", 1, http.StatusCreated, 2)
	})
}

func TestNewerHeartbeatReplacesAWaitingOne(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 1).servers[0]
		time.Sleep(time.Millisecond)
		unblock := blockQueue(server.events)
		defer unblock()
		ping, _ := proto.Marshal(&logpb.Message{Kind: &logpb.Message_Ping{Ping: &logpb.Ping{}}})
		ack, _ := proto.Marshal(&logpb.Message{Stream: testStream, Kind: &logpb.Message_AppendAck{AppendAck: &logpb.AppendAck{}}})
		for range 2 * maxPostedEvents { // A blocked reader would deadlock the test.
			receiver{server.Service, classMessage}.HandleMessage("server-1", ack, nil)
			receiver{server.Service, classMessage}.HandleMessage("server-1", ping, nil)
		}
		server.events.mu.Lock()
		defer server.events.mu.Unlock()
		if actual := len(server.events.waiting[classControl]); actual != 1 {
			t.Errorf("%d pings wait, expected 1", actual)
		}
	})
}

// countingLocator counts the lookups of a server.
type countingLocator struct {
	Locator
	count *atomic.Int64
}

func (l countingLocator) GetLocationHint(ctx context.Context, stream string) cluster.StreamLocation {
	l.count.Add(1)
	return l.Locator.GetLocationHint(ctx, stream)
}

func TestRequestsForALostOwnerShareABudgetOfLookups(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.servers[0].publishSegments(t, 0, 0)
		var lookupCount atomic.Int64
		c.changeOptions = func(options *Options) { options.Locator = countingLocator{options.Locator, &lookupCount} }
		_, backup := c.getHolders()
		bystander := c.getBystander()
		c.metadata.setDownSince(time.Now())
		for _, server := range c.servers {
			server.stop()
		}
		bystander = c.startServer(bystander.index, memfs.New())
		c.startServer(backup.index, memfs.New())
		var uploads sync.WaitGroup
		for range 200 {
			uploads.Go(func() { bystander.serveRequest(newUpload("a", 1, makeBody("a", 1))) })
		}
		synctest.Wait()
		lookupCount.Store(0)
		uploads.Wait()
		if actual := lookupCount.Load(); actual < 200 || actual > 3500 {
			t.Errorf("%d lookups in %v, expected 200 to 3,500", actual, submitTimeout)
		}
	})
}

func TestMessageWithAnInvalidHashStateIsRejected(t *testing.T) {
	open := &logpb.Segment{Open: &logpb.OpenSegment{Sha256State: []byte("invalid")}}
	for _, entry := range []*logpb.Segment{open, {RenditionTails: []*logpb.Segment{open}}} {
		header, _ := proto.Marshal(&logpb.Message{Kind: &logpb.Message_Append{Append: &logpb.Append{Segment: entry}}})
		if err := decodeMessage(header, &logpb.Message{}); err == nil {
			t.Errorf("decodeMessage accepts %v, expected an error", entry)
		}
	}
}

// staleKeyMetadata never has a current key.
type staleKeyMetadata struct {
	Metadata
	loadCount *atomic.Int64
}

func (staleKeyMetadata) IsKeyCurrent(string, string, int64) bool { return false }

func (m staleKeyMetadata) LoadKey(context.Context, string) error {
	m.loadCount.Add(1)
	time.Sleep(time.Millisecond)
	return nil
}

func TestKeyThatStaysOutdatedIsLoadedAtABoundedRate(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 1)
		var loadCount atomic.Int64
		c.changeOptions = func(options *Options) { options.Metadata = staleKeyMetadata{options.Metadata, &loadCount} }
		c.servers[0].stop()
		response := c.startServer(0, memfs.New()).serveRequest(newUpload("a", 0, makeBody("a", 0)))
		if expectProblem(t, response, http.StatusServiceUnavailable, api.ProblemUnavailable); loadCount.Load() > 100 {
			t.Errorf("%d loads of the key, expected at most 100", loadCount.Load())
		}
	})
}

func TestFullEventQueueRefusesStartsBeforeEventsAreLate(t *testing.T) {
	var overload overloadState
	now, busyTime := time.Now(), time.Duration(0)
	for _, step := range []struct {
		duration, busyTime time.Duration
		count              int
		expected           int
	}{
		{100 * time.Millisecond, 50 * time.Millisecond, 100, 1000},
		{time.Minute, time.Minute, 1, 1000},
		{100 * time.Millisecond, 95 * time.Millisecond, 40, 0},
		{100 * time.Millisecond, 50 * time.Millisecond, 20, 10},
		{100 * time.Millisecond, 50 * time.Millisecond, 300, 1000},
	} {
		for range step.count {
			now, busyTime = now.Add(step.duration), busyTime+step.busyTime
			overload.observeTick(now, serverLoad{busyTime: busyTime, usage: cpu.Usage{MaxCores: 1}})
		}
		actual := 0
		for actual < 1000 && overload.checkStart(testStream) == nil {
			actual++
		}
		if actual != step.expected {
			t.Errorf("%d starts are accepted after %+v", actual, step)
		}
	}
}
