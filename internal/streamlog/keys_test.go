package streamlog

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

func (*fakeMetadata) IsKeyCurrent(string, string, int64) bool { return true }

func (m *fakeMetadata) HoldKey(_ string, revision int64) bool {
	return m.loadedKeyRevision.Load() >= revision
}

func (m *fakeMetadata) LoadKey(_ context.Context, stream string) error {
	m.loadedKeyRevision.Store(m.getRecord(stream).Revision)
	return nil
}

func TestOwnerLoadsItsKeyWithoutAnUpload(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 0)
		owner, _ := c.getHolders()
		if err := owner.DrainStreams(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * keyLoadInterval)
		if actual, expected := c.metadata.loadedKeyRevision.Load(), c.metadata.getRecord(testStream).Revision; actual != expected {
			t.Errorf("the key was loaded at revision %d, expected that of the handover, %d", actual, expected)
		}
	})
}

// revokingMetadata refuses the key from the swap that starts the broadcast "revoked" until isKeyReplaced is set.
type revokingMetadata struct {
	Metadata
	isRevoked, isKeyReplaced *atomic.Bool
	swapDelay                time.Duration
	// loadErr, unless nil, ends the attempt that has started the broadcast, so a later attempt gets the 401.
	loadErr error
}

func (m revokingMetadata) LoadKey(context.Context, string) error { return m.loadErr }

func (m revokingMetadata) SwapStream(ctx context.Context, record metadata.StreamRecord, options metadata.SwapOptions) (metadata.StreamRecord, bool, error) {
	m.isRevoked.CompareAndSwap(false, record.BroadcastID == "revoked")
	time.Sleep(m.swapDelay)
	return m.Metadata.SwapStream(ctx, record, options)
}

func (m revokingMetadata) IsKeyCurrent(string, string, int64) bool {
	return !m.isRevoked.Load() || m.isKeyReplaced.Load()
}

func (m revokingMetadata) VerifyKey(_ context.Context, stream, key string) error {
	if !m.IsKeyCurrent(stream, key, 0) {
		return metadata.ErrInvalidKey
	}
	return nil
}

func TestFirstUploadThatGets401LeavesNoLiveBroadcast(t *testing.T) {
	for _, test := range []struct {
		earlierCount uint64
		swapDelay    time.Duration
		loadErr      error
	}{
		{0, 0, nil}, {1, 0, nil}, {0, 300 * time.Millisecond, nil}, {1, 300 * time.Millisecond, nil},
		{0, 0, context.DeadlineExceeded}, {1, 0, context.DeadlineExceeded},
	} {
		runInBubble(t, func(t *testing.T) {
			c, isRevoked, isKeyReplaced := startCluster(t, 1, 2), new(atomic.Bool), new(atomic.Bool)
			c.changeOptions = func(options *Options) {
				options.Metadata = revokingMetadata{options.Metadata, isRevoked, isKeyReplaced, test.swapDelay, test.loadErr}
			}
			for index, server := range c.servers {
				server.stop()
				c.startServer(index, memfs.New())
			}
			if test.earlierCount > 0 {
				c.servers[0].publishSegments(t, 0, 0)
				time.Sleep(2 * time.Minute) // That broadcast ends.
			}
			expectProblem(t, c.servers[0].serveRequest(newUpload("revoked", 0, makeBody("revoked", 0))), http.StatusUnauthorized, api.ProblemUnauthorized)
			time.Sleep(time.Second)
			if record := c.metadata.getRecord(testStream); record.Live {
				t.Fatalf("record = %+v, expected it not to be live", record)
			}
			isKeyReplaced.Store(true)
			c.servers[0].expectSaved(t, "revoked", 0, http.StatusCreated, test.earlierCount+1)
		})
	}
}

func TestStartOfABroadcastWithASegmentIsNotCanceled(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 0)
		owner, _ := c.getHolders()
		expected := c.metadata.getRecord(testStream).Epoch
		owner.cancelStart(testStream, "a")
		owner.cancelStart(testStream, "other")
		time.Sleep(time.Second)
		if record := c.metadata.getRecord(testStream); !record.Live || record.Epoch != expected {
			t.Errorf("record = %+v, expected it to be live in epoch %d", record, expected)
		}
	})
}

func TestCancellationsDoNotFillTheRequestQueue(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.changeOptions = func(options *Options) {
			options.Metadata = revokingMetadata{options.Metadata, new(atomic.Bool), new(atomic.Bool), 300 * time.Millisecond, nil}
		}
		for index, server := range c.servers {
			server.stop()
			c.startServer(index, memfs.New())
		}
		c.servers[0].publishSegments(t, 0, 0)
		owner, _ := c.getHolders()
		time.Sleep(time.Minute) // Another broadcast may then follow.
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { owner.serveRequest(newUpload("next", 0, makeBody("next", 0))) })
		time.Sleep(100 * time.Millisecond) // That upload waits for its swap.
		for range 100 {
			owner.cancelStart(testStream, "a")
		}
		owner.expectSaved(t, "next", 1, http.StatusCreated, 3)
	})
}
