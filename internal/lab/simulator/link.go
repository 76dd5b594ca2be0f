package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
)

const referenceByteRate = linksim.ReferenceRateBps / 8

// transfer is the last partTotal parts up to number, for count receivers.
type transfer struct {
	segmentSchedule
	replica *replica
	// slot is set if the receiver is one viewer, and subscriber if it is one server. With neither,
	// the receivers are all established viewers or all subscribers of replica.
	slot       *slot
	subscriber *replica
	number     int32
	partTotal  int32
	count      int32
}

func (t transfer) countBytes() int64 { return t.segmentBytes * int64(t.partTotal) / int64(t.partCount) }

type flow struct {
	transfer
	// finishBytes is the value of servedBytes at which the flow ends.
	finishBytes float64
}

// flowClass holds flows with the same rate limit, which therefore all have the same rate.
type flowClass struct {
	// servedBytes is the integral of the rate of one receiver, up to link.updatedAt.
	servedBytes   float64
	byteRate      float64
	receiverCount int
	flows         []flow // flows[head:] are active, ascending by finishBytes.
	head          int
}

// link is a server's egress link, shared max-min fairly as in linksim. It recomputes the shares
// once per step instead of at every start and finish, and interpolates times within a step.
type link struct {
	byteRate  float64
	updatedAt time.Duration
	// unusedBytes is the capacity that flows were given in the last step after they had ended.
	unusedBytes     float64
	viewers, copies flowClass
}

func newLink(capacityBps int64, now time.Duration) link {
	l := link{byteRate: float64(capacityBps) / 8, updatedAt: now}
	l.allocateRates(l.byteRate)
	return l
}

// startFlow adds a flow that started at time at, which may be slightly before or after l.updatedAt.
func (l *link) startFlow(class *flowClass, at time.Duration, byteCount int64, t transfer) {
	finishBytes := class.servedBytes + float64(byteCount)
	if class == &l.viewers {
		// The rate of a copy varies too much between steps to be extrapolated.
		finishBytes += class.byteRate * float64(at-l.updatedAt) / float64(time.Second)
	}
	if class.head > 0 && len(class.flows) == cap(class.flows) {
		class.flows, class.head = append(class.flows[:0], class.flows[class.head:]...), 0
	}
	class.flows = append(class.flows, flow{})
	index := len(class.flows) - 1
	for ; index > class.head && class.flows[index-1].finishBytes > finishBytes; index-- {
		class.flows[index] = class.flows[index-1]
	}
	class.flows[index] = flow{t, finishBytes}
	class.receiverCount += int(t.count)
}

func (l *link) allocateRates(byteRate float64) {
	viewerCount, copyCount := float64(l.viewers.receiverCount), float64(l.copies.receiverCount)
	l.viewers.byteRate = min(referenceByteRate, byteRate/max(viewerCount+copyCount, 1))
	l.copies.byteRate = (byteRate - viewerCount*l.viewers.byteRate) / max(copyCount, 1)
}

// advanceStep serves the flows for one step, and calls the finish function of a flow's class with
// the time at which its last byte left.
func (l *link) advanceStep(finishDelivery, finishCopy func(at time.Duration, t transfer)) {
	start := l.updatedAt
	l.updatedAt += stepDuration
	l.allocateRates(l.byteRate + min(l.unusedBytes/stepDuration.Seconds(), l.byteRate))
	unusedBytes := l.viewers.serveStep(start, finishDelivery) + l.copies.serveStep(start, finishCopy)
	if l.unusedBytes = 0; l.viewers.byteRate < referenceByteRate {
		l.unusedBytes = unusedBytes
	}
}

func (c *flowClass) serveStep(start time.Duration, finish func(at time.Duration, t transfer)) (unusedBytes float64) {
	if c.head == len(c.flows) {
		c.flows, c.head, c.servedBytes = c.flows[:0], 0, 0
		return 0
	}
	startBytes := c.servedBytes
	c.servedBytes += c.byteRate * stepDuration.Seconds()
	for c.head < len(c.flows) && c.flows[c.head].finishBytes <= c.servedBytes {
		finished := c.flows[c.head]
		c.head++
		c.receiverCount -= int(finished.count)
		unusedBytes += (c.servedBytes - finished.finishBytes) * float64(finished.count)
		finish(start+time.Duration((finished.finishBytes-startBytes)/c.byteRate*float64(time.Second)), finished.transfer)
	}
	return unusedBytes
}

// computeSlowStartDelay returns the time for which a connection with congestion window windowBytes
// waits for acknowledgements while it sends byteCount bytes at byteRate, and its window afterwards.
func computeSlowStartDelay(roundTrip time.Duration, byteRate float64, byteCount, windowBytes int64) (time.Duration, int64) {
	sendDuration, nextWindowBytes := linksim.Path{RoundTrip: roundTrip, RateBps: int64(8 * byteRate)}.ComputeTransfer(byteCount, windowBytes)
	return max(sendDuration-time.Duration(float64(byteCount)/byteRate*float64(time.Second)), 0), nextWindowBytes
}
