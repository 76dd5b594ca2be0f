package streamlog

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

// answerLosingMetadata applies its first swap, and starts an outage of store instead of answering.
type answerLosingMetadata struct {
	Metadata
	store     *fakeMetadata
	hasFailed *atomic.Bool
}

func (m answerLosingMetadata) SwapStream(
	ctx context.Context, record metadata.StreamRecord, options metadata.SwapOptions,
) (metadata.StreamRecord, bool, error) {
	current, isSwapped, err := m.Metadata.SwapStream(ctx, record, options)
	if m.hasFailed.Swap(true) {
		return current, isSwapped, err
	}
	m.store.setDownSince(time.Now())
	return metadata.StreamRecord{}, false, errMetadataDown
}

func TestOwnerLearnsOfItsSwapAfterAnOutageThatHasHiddenTheOutcome(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.changeOptions = func(options *Options) {
			options.Metadata = answerLosingMetadata{options.Metadata, c.metadata, new(atomic.Bool)}
		}
		c.servers[0].stop()
		server := c.startServer(0, memfs.New())
		time.Sleep(15 * time.Second)
		server.serveRequest(newUpload("abandoned", 0, makeBody("abandoned", 0)))
		time.Sleep(40 * time.Second)
		c.metadata.setDownSince(time.Time{})
		time.Sleep(14 * time.Second)
		server.expectSaved(t, "a", 0, http.StatusCreated, 1)
	})
}
