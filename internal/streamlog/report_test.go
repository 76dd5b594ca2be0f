package streamlog

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/timing"
)

// fencedMetadata takes callTime for each write-back, and six times that for the report.
type fencedMetadata struct {
	Metadata
	callTime time.Duration
	// reportedEpoch is the value of writtenEpoch at the report.
	writtenEpoch, reportedEpoch atomic.Uint64
}

func (*fencedMetadata) CheckHistoryIntact() error { return metadata.ErrHistoryLost }

func (*fencedMetadata) GetRoundID() string { return "round" }

func (*fencedMetadata) GetStream(context.Context, string) (metadata.StreamRecord, error) {
	return metadata.StreamRecord{}, metadata.ErrHistoryLost
}

func (m *fencedMetadata) RepublishRecords(ctx context.Context, records []metadata.StreamRecord) error {
	if len(records) > 0 && timing.SleepFor(ctx, m.callTime) {
		m.writtenEpoch.Store(records[0].Epoch)
	}
	return ctx.Err()
}

func (m *fencedMetadata) SubmitReport(ctx context.Context, _ string) error {
	if timing.SleepFor(ctx, 6*m.callTime) {
		m.reportedEpoch.Store(m.writtenEpoch.Load())
	}
	return ctx.Err()
}

func TestServerFarFromAFencedEtcdReportsAndAnswersMeanwhile(t *testing.T) {
	for _, callTime := range []time.Duration{750 * time.Millisecond, 4 * time.Second} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].stop()
			fenced := &fencedMetadata{Metadata: c.servers[0].options.Metadata, callTime: callTime}
			c.changeOptions = func(options *Options) {
				options.Metadata, options.HeldStreams = fenced, []ownership.HeldStream{{Record: metadata.StreamRecord{Stream: "held", Epoch: 7}}}
			}
			server := c.startServer(0, memfs.New())
			time.Sleep(2 * callTime)
			ctx, cancel := context.WithTimeout(t.Context(), callTime)
			defer cancel()
			if _, err := callHolder(ctx, c.servers[1].holders, "server-0", holder.ReadSegment, &logpb.ReadRequest{Stream: "other", Number: 1}); err != nil {
				t.Errorf("request of a peer during the report = %v, expected an answer", err)
			}
			if time.Sleep(6 * callTime); fenced.reportedEpoch.Load() != 7 {
				t.Errorf("reported epoch after eight calls of %v = %d, expected 7", callTime, fenced.reportedEpoch.Load())
			}
			if _, err := server.ListWindow(t.Context(), testStream); err == nil || errors.Is(err, cluster.ErrStreamUnknown) {
				t.Errorf("error of ListWindow = %v, expected one that leaves the window unknown", err)
			}
			if time.Sleep(time.Hour); len(server.ListHeldStreams()) != 1 {
				t.Error("the server has dropped its record during a long fence")
			}
		})
	}
}
