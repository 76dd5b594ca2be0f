package replica

import (
	"slices"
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

// GetQueueDelay returns the one-way delay that most peers' messages have had, beyond that of their paths. It shows a queue
// in the network or at this host. The failure of any number of peers does not raise it.
func (h *Hub) GetQueueDelay() time.Duration { return time.Duration(h.queueDelay.Load()) }

// updateQueueDelay stores the lower median of the current samples.
func (h *Hub) updateQueueDelay(now time.Time) {
	var delays []time.Duration
	for _, value := range h.links.Range {
		if sample := value.(*link).getDelaySample(); sample.isCurrent(now) {
			delays = append(delays, sample.delay)
		}
	}
	var median time.Duration
	if slices.Sort(delays); len(delays) > 0 {
		median = delays[(len(delays)-1)/2]
	}
	h.queueDelay.Store(int64(median))
}

func (l *link) getDelaySample() delaySample {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.delaySample
}
