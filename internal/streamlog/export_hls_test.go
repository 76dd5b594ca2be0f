package streamlog

import (
	"context"
	"slices"
	"testing"
	"time"
)

// These declarations give the tests of package hlsupload, which imports this package, real owners.

const HLSTestStream = testStream

// HLSTestCluster has four servers in virtual time.
type HLSTestCluster struct{ *testCluster }

func RunWithHLSTestCluster(t *testing.T, verifyKey func(key string) error, test func(*testing.T, HLSTestCluster)) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 4)
		c.changeOptions = func(options *Options) {
			options.Metadata, options.MaxBitrateBps = keyedMetadata{options.Metadata, verifyKey}, 1e7
			options.MaxSegmentBytes = 1 << 20
		}
		for index, server := range slices.Clone(c.servers) {
			server.stop()
			c.startServer(index, server.disk.SimulateRestart())
		}
		time.Sleep(time.Second)
		test(t, HLSTestCluster{c})
	})
}

type keyedMetadata struct {
	Metadata
	verifyKey func(key string) error
}

func (m keyedMetadata) VerifyKey(_ context.Context, _, key string) error { return m.verifyKey(key) }
func (m keyedMetadata) IsKeyCurrent(_, key string, _ int64) bool         { return m.verifyKey(key) == nil }

func (c HLSTestCluster) GetService(index int) *Service { return c.servers[index].Service }
func (c HLSTestCluster) StopServer(index int)          { c.servers[index].stop() }
func (c HLSTestCluster) IsLive() bool                  { return c.metadata.getRecord(testStream).Live }
