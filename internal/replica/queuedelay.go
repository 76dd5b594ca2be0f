package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// delaySample is the time by which a peer's latest batch has exceeded the shortest transit time of its session.
type delaySample struct {
	delay      time.Duration
	receivedAt time.Time
}

// isCurrent reports whether the peer still counts. Behind a queue, TCP may deliver only once in each round trip.
func (s delaySample) isCurrent(now time.Time) bool {
	return now.Sub(s.receivedAt) <= min(silenceTimeout+2*s.delay, timeouts.FreshnessBound)
}

// delayEstimator keeps the samples of all links together, so a tick reads no link.
type delayEstimator struct {
	median atomic.Int64

	mu      sync.Mutex
	samples map[*link]delaySample
	delays  []time.Duration // The buffer of updateMedian.
}

// GetQueueDelay returns the one-way delay that most peers' messages have had, beyond that of their paths. It shows a queue
// in the network or at this host. The failure of any number of peers does not raise it.
func (h *Hub) GetQueueDelay() time.Duration { return time.Duration(h.queueDelay.median.Load()) }

func (e *delayEstimator) addSample(from *link, sample delaySample) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.samples[from] = sample
}

func (e *delayEstimator) removeSample(from *link) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.samples, from)
}

// updateMedian stores the lower median of the current samples, and forgets the others.
func (e *delayEstimator) updateMedian(now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.delays = e.delays[:0]
	for from, sample := range e.samples {
		if sample.isCurrent(now) {
			e.delays = append(e.delays, sample.delay)
		} else {
			delete(e.samples, from)
		}
	}
	var median time.Duration
	if slices.Sort(e.delays); len(e.delays) > 0 {
		median = e.delays[(len(e.delays)-1)/2]
	}
	e.median.Store(int64(median))
}
