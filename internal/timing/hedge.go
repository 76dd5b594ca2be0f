package timing

import (
	"sync/atomic"
	"time"
)

// HedgeDelay derives the wait before a second node is asked from recent latencies, so that a service
// that is slow for all callers gets no multiple of its load. It is safe for concurrent use.
type HedgeDelay struct {
	meanLatency atomic.Int64 // A moving average in nanoseconds.
}

// RecordLatency adds the duration of a successful attempt. It may lose a concurrent sample.
func (d *HedgeDelay) RecordLatency(latency time.Duration) {
	d.meanLatency.Store((3*d.meanLatency.Load() + int64(latency)) / 4)
}

// GetDelay returns twice the mean latency, and at least minDelay.
func (d *HedgeDelay) GetDelay(minDelay time.Duration) time.Duration {
	return max(minDelay, 2*time.Duration(d.meanLatency.Load()))
}
