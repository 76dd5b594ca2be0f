package cluster

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// Slowness is the state of a server that runs, but repeatedly stalls or leaves its input waiting. Such a server still answers
// pings and sends reports, so no failure detector replaces it. See journal/slow-servers.md.
type Slowness uint8

// Levels of Slowness, ascending.
const (
	SlownessNone Slowness = iota
	// SlownessRecent makes the server the last choice for new work.
	SlownessRecent
	// SlownessLasting also moves its existing work. It ends soon after the delays, so a server that its load has slowed keeps the rest.
	SlownessLasting
)

// SlownessLifetime is how long a server stays slow after its last loss of time.
const SlownessLifetime = 30 * time.Second

const (
	// A server is slow from when its lost time exceeds maxLostTime.
	maxLostTime = 2 * time.Second
	// maxLostTimePerStall makes at least three stalls necessary for that, however long they are.
	maxLostTimePerStall = maxLostTime / 2
	// A stall of minLongStall can exceed the silence timeout of viewers, so a second one within longStallInterval suffices.
	// The server then stays slow for that interval, or it would fill up again before each further stall.
	minLongStall      = 900 * time.Millisecond
	longStallInterval = time.Minute
	// lostTimeDecayRatio is the elapsed time that lowers the lost time by one unit of time.
	lostTimeDecayRatio = 10
	// An interval is lost if it is longer than maxSampleInterval, or ends with a queue of over maxQueueDelay.
	maxSampleInterval = 300 * time.Millisecond
	maxQueueDelay     = 100 * time.Millisecond
	// Once a server has been slow for lastingInterval, each loss makes its slowness lasting for as long, or after a
	// long stall, which less load would not prevent, for lastingTimeOfLongStall.
	lastingInterval        = 5 * time.Second
	lastingTimeOfLongStall = 15 * time.Second
	// minServersPerSlowServer is the limit of AreSlowServersFew.
	minServersPerSlowServer = 3
)

// SlownessDetector derives a Slowness from the samples of one queue. It is not safe for concurrent use.
type SlownessDetector struct {
	lostTime                           time.Duration // A decaying sum.
	sampledAt, longStallAt             time.Time
	slowSince, slowUntil, lastingUntil time.Time
}

// NewSlownessDetector returns a detector that expects a sample at least every 100 ms from now on.
func NewSlownessDetector(now time.Time) SlownessDetector { return SlownessDetector{sampledAt: now} }

// RecordSample records that input currently waits for queueDelay. A late call is a stall.
func (d *SlownessDetector) RecordSample(now time.Time, queueDelay time.Duration) {
	elapsed := now.Sub(d.sampledAt)
	d.sampledAt, d.lostTime = now, max(d.lostTime-elapsed/lostTimeDecayRatio, 0)
	if elapsed <= maxSampleInterval && queueDelay <= maxQueueDelay {
		return
	}
	d.lostTime = min(d.lostTime+min(elapsed, maxLostTimePerStall), maxLostTime+maxLostTimePerStall)
	if d.lostTime > maxLostTime {
		d.extendSlowness(now, SlownessLifetime, lastingInterval)
	}
	if elapsed >= minLongStall {
		if now.Sub(d.longStallAt) < longStallInterval {
			d.extendSlowness(now, longStallInterval, lastingTimeOfLongStall)
		}
		d.longStallAt = now
	}
}

func (d *SlownessDetector) extendSlowness(now time.Time, lifetime, lastingTime time.Duration) {
	if d.GetSlowness(now) == SlownessNone {
		d.slowSince = now
	}
	d.slowUntil = timing.GetLater(d.slowUntil, now.Add(lifetime))
	if now.Sub(d.slowSince) >= lastingInterval {
		d.lastingUntil = timing.GetLater(d.lastingUntil, now.Add(lastingTime))
	}
}

// GetSlowness returns the level at now.
func (d *SlownessDetector) GetSlowness(now time.Time) Slowness {
	switch {
	case now.Before(d.lastingUntil):
		return SlownessLasting
	case now.Before(d.slowUntil):
		return SlownessRecent
	}
	return SlownessNone
}

// AreSlowServersFew reports whether slowCount of serverCount servers are one of several, or at most a third. Otherwise the
// cause is probably common to all, the others could not take their load, and no decision may depend on slowness.
func AreSlowServersFew(slowCount, serverCount int) bool {
	return serverCount > 1 && slowCount <= max(serverCount/minServersPerSlowServer, 1)
}

// SlowServers is the immutable set of the slow servers of one region, while AreSlowServersFew. Nil is the empty set.
type SlowServers struct {
	ids []NodeID // Ascending.
}

// ReplaceIDs returns the set of ids, which must ascend. That is s itself if it is equal, so sets can be compared as pointers.
func (s *SlowServers) ReplaceIDs(ids []NodeID) *SlowServers {
	switch {
	case slices.Equal(s.ListIDs(), ids):
		return s
	case len(ids) == 0:
		return nil
	}
	return &SlowServers{ids}
}

// ListIDs returns a read-only, ascending list.
func (s *SlowServers) ListIDs() []NodeID {
	if s == nil {
		return nil
	}
	return s.ids
}

// ContainsServer reports whether id is slow.
func (s *SlowServers) ContainsServer(id NodeID) bool {
	_, isFound := slices.BinarySearch(s.ListIDs(), id)
	return isFound
}
