package streamlog

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// These declarations give the tests of package hlsupload, which imports this package, real owners.

const HLSTestStream = testStream

// HLSTestCluster has four servers in virtual time.
type HLSTestCluster struct {
	*testCluster
	// OwnerSwapDelay is the time.Duration of each swap of a stream's record, and OwnerReadDelay that of each read.
	OwnerSwapDelay, OwnerReadDelay *atomic.Int64
}

func RunWithHLSTestCluster(t *testing.T, verifyKey func(key string) error, test func(*testing.T, HLSTestCluster)) {
	runInBubble(t, func(t *testing.T) {
		c, swapDelay, readDelay := startCluster(t, 1, 4), new(atomic.Int64), new(atomic.Int64)
		c.changeOptions = func(options *Options) {
			options.Metadata, options.MaxBitrateBps = keyedMetadata{options.Metadata, verifyKey, swapDelay, readDelay}, 1e7
			options.MaxSegmentBytes = 1 << 20
		}
		for index, server := range slices.Clone(c.servers) {
			server.stop()
			c.startServer(index, server.disk.SimulateRestart())
		}
		time.Sleep(time.Second)
		test(t, HLSTestCluster{c, swapDelay, readDelay})
	})
}

type keyedMetadata struct {
	Metadata
	verifyKey func(key string) error
	swapDelay *atomic.Int64
	readDelay *atomic.Int64
}

func (m keyedMetadata) SwapStream(ctx context.Context, record metadata.StreamRecord, options metadata.SwapOptions) (metadata.StreamRecord, bool, error) {
	if delay := time.Duration(m.swapDelay.Load()); delay > 0 && !timing.SleepFor(ctx, delay) {
		return metadata.StreamRecord{}, false, ctx.Err()
	}
	return m.Metadata.SwapStream(ctx, record, options)
}

func (m keyedMetadata) GetStream(ctx context.Context, stream string) (metadata.StreamRecord, error) {
	if delay := m.GetCallLatency(); delay > 0 && !timing.SleepFor(ctx, delay) {
		return metadata.StreamRecord{}, ctx.Err()
	}
	return m.Metadata.GetStream(ctx, stream)
}

func (m keyedMetadata) GetCallLatency() time.Duration { return time.Duration(m.readDelay.Load()) }

func (m keyedMetadata) VerifyKey(_ context.Context, _, key string) error { return m.verifyKey(key) }
func (m keyedMetadata) IsKeyCurrent(_, key string, _ int64) bool         { return m.verifyKey(key) == nil }

func (c HLSTestCluster) GetService(index int) *Service { return c.servers[index].Service }
func (c HLSTestCluster) StopServer(index int)          { c.servers[index].stop() }
func (c HLSTestCluster) IsLive() bool                  { return c.metadata.getRecord(testStream).Live }

// OverloadServer makes a server refuse starts for its CPU time, and returns a function that selects a server as a directory node does.
func (c HLSTestCluster) OverloadServer(index int) (selectServer func() int) {
	overload := &c.servers[index].overload
	c.servers[index].events.runEvent(classControl, func() {
		overload.limitedSince.Store(new(time.Now()))
		overload.overloadedAt, overload.utilization = time.Now(), 1e30 // It takes minutes to decay.
	})
	return func() int {
		if c.metadata.getRecord(testStream).Owner.ID != "" {
			owner, _ := c.getHolders()
			return owner.index
		}
		return index
	}
}

// FillLink makes a server refuse starts for its link. It must precede the server's first request.
func (c HLSTestCluster) FillLink(index int) {
	c.servers[index].options.HasRoomForSaves = func(context.Context, int64) bool { return false }
}
