package ingest

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/ingest/segmentlog/memfs"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// distantMetadata takes callTime for each request to etcd.
type distantMetadata struct {
	Metadata
	callTime            time.Duration
	isWriteBackFinished atomic.Bool
}

func (m *distantMetadata) GetStream(ctx context.Context, stream string) (metadata.StreamRecord, error) {
	if !timing.SleepFor(ctx, m.callTime) {
		return metadata.StreamRecord{}, ctx.Err()
	}
	return m.Metadata.GetStream(ctx, stream)
}

func (m *distantMetadata) SwapStream(ctx context.Context, record metadata.StreamRecord) (metadata.StreamRecord, bool, error) {
	if !timing.SleepFor(ctx, m.callTime) {
		return metadata.StreamRecord{}, false, ctx.Err()
	}
	return m.Metadata.SwapStream(ctx, record)
}

func (m *distantMetadata) FinishWriteBack(ctx context.Context) error {
	m.isWriteBackFinished.Store(timing.SleepFor(ctx, 6*m.callTime))
	return ctx.Err()
}

func TestServerFarFromEtcdFinishesItsWriteBackAndRunsMeanwhile(t *testing.T) {
	for _, callTime := range []time.Duration{750 * time.Millisecond, 4 * time.Second} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			stopped := c.servers[0]
			stopped.stop()
			c.metadata.numberFloor.Store(1000)
			distant := &distantMetadata{Metadata: stopped.options.Metadata, callTime: callTime}
			c.changeOptions = func(options *Options) {
				options.Metadata, options.HeldStreams = distant, []ownership.HeldStream{{Record: metadata.StreamRecord{Stream: "held", Epoch: 7}}}
			}
			server := c.startServer(0, memfs.New())
			time.Sleep(2*callTime + 100*time.Millisecond)
			if epoch := c.metadata.getRecord("held").Epoch; epoch != 7 {
				t.Errorf("epoch after two calls of %v = %d, expected 7", callTime, epoch)
			}
			ctx, cancel := context.WithTimeout(t.Context(), callTime)
			defer cancel()
			if _, err := callHolder(ctx, c.servers[1].holders, "server-0", holder.ReadSegment, &ingestpb.ReadRequest{Stream: "other", Number: 1}); err != nil {
				t.Errorf("request of a peer during the write-back = %v, expected an answer", err)
			}
			if notify.IsClosed(server.recordsRestored) {
				t.Error("the server reads records before its write-back has finished")
			}
			if time.Sleep(6 * callTime); !distant.isWriteBackFinished.Load() || !notify.IsClosed(server.recordsRestored) {
				t.Errorf("the write-back has not finished after eight calls of %v", callTime)
			}
		})
	}
}

// endedMetadata has the end of the broadcast "first", which conflicts with each swap of a record that lacks it.
type endedMetadata struct{ Metadata }

func (m endedMetadata) SwapStream(ctx context.Context, record metadata.StreamRecord) (metadata.StreamRecord, bool, error) {
	if hash := metadata.HashBroadcastID("first"); record.BroadcastID == "first" && !slices.Contains(record.EndedBroadcasts, hash) {
		timing.SleepFor(ctx, time.Millisecond)
		return metadata.StreamRecord{Stream: record.Stream, EndedBroadcasts: []uint64{hash}}, false, ctx.Err()
	}
	return m.Metadata.SwapStream(ctx, record)
}

func TestRecordIsWrittenBackAfterTheEndOfItsBroadcast(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].stop()
		c.metadata.numberFloor.Store(1000)
		c.changeOptions = func(options *Options) {
			options.Metadata = endedMetadata{options.Metadata}
			options.HeldStreams = []ownership.HeldStream{{Record: metadata.StreamRecord{Stream: "held", Epoch: 7, Live: true, BroadcastID: "first"}, CurrentAt: time.Now()}}
		}
		c.startServer(0, memfs.New())
		time.Sleep(time.Second)
		if actual := c.metadata.getRecord("held"); actual.Epoch != 7 || actual.Live || len(actual.EndedBroadcasts) != 1 {
			t.Errorf("record = %+v, expected epoch 7, offline and with the end", actual)
		}
	})
}
