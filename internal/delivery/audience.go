package delivery

import (
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
)

// toleratedRatePercent keeps rounding and jitter from changing reservations.
const toleratedRatePercent = 102

// maxBurstTime is the link time that one segment of each stream may take on a full server. The rest of
// timeouts.OwedAge covers the copy to this server, the last transfer, and the next segments of other streams.
const maxBurstTime = timeouts.OwedAge - timeouts.ResumeAllowance

// audience is the viewers of one rendition of a stream. It holds one reference to the replica while it has a slot
// or a pending switch.
type audience struct {
	// key is that of replica, which has a rendition of stream.
	key     cluster.ReplicaKey
	stream  string
	replica *replica.Replica

	// sampledViewerCount is the number of slots at the last maintenance.
	sampledViewerCount atomic.Int32
	// watchingCount is the number of slots with hasVideo.
	watchingCount atomic.Int32
	standbyPlan   atomic.Pointer[standbyPlan]

	// Guarded by slotTable.mu.
	admittedCount uint64
	slots         map[*slot]struct{}
	// arrivingCount counts the slots that are reserved for a move. Their viewers count on the former server.
	arrivingCount int
	// pendingSwitchCount counts the switches to this stream.
	pendingSwitchCount int
}

func (a *audience) getDeclaredBitrate() int64 { return a.replica.GetSnapshot().Location.BitrateBps }

// computeReservedBitrate returns what admission counts for one viewer. All viewers need a segment by the same
// deadline, whatever its duration, so the reservation must carry a recent one in maxBurstTime: at its declared
// size, unless it has less than half of that. The largest counts only if it is the only one. A single long
// segment, as after a frozen input, says nothing about the next, and can use spare capacity.
func (a *audience) computeReservedBitrate() int64 {
	snapshot := a.replica.GetSnapshot()
	var largestBits, secondBits float64
	for _, recent := range snapshot.Segments {
		bits := min(float64(snapshot.Location.BitrateBps)*recent.Duration.Seconds(), 2*8*float64(len(recent.Body)))
		largestBits, secondBits = max(largestBits, bits), max(secondBits, min(largestBits, bits))
	}
	if len(snapshot.Segments) == 1 {
		secondBits = largestBits
	}
	return max(a.computeMeanBitrate(), int64(secondBits/maxBurstTime.Seconds()))
}

// computeMeanBitrate returns the declared bitrate, or the rate of the recent segments if the broadcaster exceeds it.
func (a *audience) computeMeanBitrate() int64 {
	snapshot := a.replica.GetSnapshot()
	var byteCount int
	var duration time.Duration
	for _, recent := range snapshot.Segments {
		byteCount += len(recent.Body)
		duration += recent.Duration
	}
	declaredBps := snapshot.Location.BitrateBps
	measuredBps := int64(float64(byteCount) * 8 / max(duration, time.Millisecond).Seconds())
	if measuredBps <= declaredBps*toleratedRatePercent/100 {
		return declaredBps
	}
	return min(measuredBps, declaredBps*api.MaxRatePercent/100)
}
