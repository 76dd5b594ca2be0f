package streamlog

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

const (
	// metadataTimeout is the least time for the read of a record. Its failure tells a recovery that this server may be partitioned.
	metadataTimeout = 3 * time.Second
	// minSwapTimeout is longer, because a swap that has timed out may be applied, and is then repeated in vain.
	minSwapTimeout = 10 * time.Second
	// maxCallCount is the longest chain of calls to etcd in one read or swap, with a margin.
	maxCallCount       = 5
	maxMetadataTimeout = 30 * time.Second
)

// latencyReporter is a Metadata that measures its successful calls.
type latencyReporter interface{ GetCallLatency() time.Duration }

var _ latencyReporter = (*metadata.Client)(nil)

// getMetadataTimeout returns minTimeout, unless etcd answers so slowly that no read or swap would finish in that time.
func getMetadataTimeout(store Metadata, minTimeout time.Duration) time.Duration {
	if reporter, isReporter := store.(latencyReporter); isReporter {
		return min(max(minTimeout, maxCallCount*reporter.GetCallLatency()), maxMetadataTimeout)
	}
	return minTimeout
}
