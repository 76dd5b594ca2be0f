package linksim

import "time"

// Constants of the link model.
const (
	// InitialWindowBytes is the initial congestion window: 10 packets of 1,460 bytes.
	InitialWindowBytes = 10 * 1460
	// MaxWindowBytes limits both the congestion window and the send buffer of a connection.
	MaxWindowBytes = 16 << 20
	// ClientRoundTrip is added to the round trip of every connection with a client.
	ClientRoundTrip = 20 * time.Millisecond
	// ReferenceRateBps is the link rate of the reference client in bit/s.
	ReferenceRateBps = 100_000_000

	minRoundTrip = 10 * time.Microsecond
)

// Path is one direction of a connection that has no competing traffic.
type Path struct {
	RoundTrip time.Duration
	// RateBps is the lowest link rate on the path in bit/s. 0 means unlimited.
	RateBps int64
}

// computeByteRate returns the highest sustained rate in bytes/s.
func (p Path) computeByteRate() float64 {
	windowRate := MaxWindowBytes / max(p.RoundTrip, minRoundTrip).Seconds()
	if p.RateBps == 0 {
		return windowRate
	}
	return min(windowRate, float64(p.RateBps)/8)
}

// isWindowOpen reports whether windowBytes covers the bandwidth-delay product.
func (p Path) isWindowOpen(windowBytes int64) bool {
	return windowBytes >= MaxWindowBytes || float64(windowBytes) >= p.computeByteRate()*p.RoundTrip.Seconds()
}

// growWindow returns the congestion window after a round trip in which sentBytes were sent.
func growWindow(windowBytes, sentBytes int64) int64 {
	return min(max(windowBytes, 2*sentBytes), MaxWindowBytes)
}

// ComputeTransfer returns how long an idle connection with congestion window windowBytes takes to
// send byteCount bytes, and its window afterwards. The last byte arrives p.RoundTrip/2 later.
func (p Path) ComputeTransfer(byteCount, windowBytes int64) (sendDuration time.Duration, nextWindowBytes int64) {
	for byteCount > windowBytes && !p.isWindowOpen(windowBytes) {
		sendDuration += p.RoundTrip
		byteCount -= windowBytes
		windowBytes = growWindow(windowBytes, windowBytes)
	}
	if !p.isWindowOpen(windowBytes) {
		windowBytes = growWindow(windowBytes, byteCount)
	}
	return sendDuration + time.Duration(float64(byteCount)/p.computeByteRate()*float64(time.Second)), windowBytes
}

// ComputeColdFetch returns the time from the start of a dial to the last byte of a response of
// byteCount bytes: the handshake, the request, slow start and the transfer.
func (p Path) ComputeColdFetch(byteCount int64) time.Duration {
	sendDuration, _ := p.ComputeTransfer(byteCount, InitialWindowBytes)
	return 2*p.RoundTrip + sendDuration
}

// ComputeJoinFloor returns the shortest join on cold connections: a redirect from a directory
// node, then one segment of segmentBytes over server.
func ComputeJoinFloor(directoryRoundTrip time.Duration, server Path, segmentBytes int64) time.Duration {
	return 2*directoryRoundTrip + server.ComputeColdFetch(segmentBytes)
}
