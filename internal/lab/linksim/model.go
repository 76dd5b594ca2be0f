package linksim

import "time"

// Constants of the link model.
const (
	// InitialWindowBytes is Linux's default initial congestion window.
	InitialWindowBytes = 10 * packetBytes
	// MaxWindowBytes limits both the congestion window and the send buffer of a connection.
	MaxWindowBytes = 16 << 20
	// ClientRoundTrip is added to the round trip of every connection with a client.
	ClientRoundTrip = 20 * time.Millisecond
	// ReferenceRateBps is the link rate of the reference client in bit/s.
	ReferenceRateBps = 100_000_000

	packetBytes = 1460
	// initialReceiveWindowBytes is what a Linux receiver accepts in the first round trip.
	initialReceiveWindowBytes = 64 << 10
	minRoundTrip              = 10 * time.Microsecond
)

// Path is one direction of a connection that has no competing traffic.
type Path struct {
	RoundTrip time.Duration
	// RateBps is the lowest link rate on the path in bit/s. 0 means unlimited.
	RateBps int64
	// InitialWindow is the sender's initial congestion window in packets. 0 means Linux's default.
	InitialWindow int
	// TLS adds the round trip of a TLS 1.3 handshake to a cold connection.
	TLS bool
}

// ComputeInitialWindow returns the bytes of the first round trip for a Path.InitialWindow of packetCount.
func ComputeInitialWindow(packetCount int) int64 {
	if packetCount == 0 {
		return InitialWindowBytes
	}
	return min(int64(packetCount)*packetBytes, initialReceiveWindowBytes)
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
// byteCount bytes: the handshakes, the request, slow start and the transfer.
func (p Path) ComputeColdFetch(byteCount int64) time.Duration {
	sendDuration, _ := p.ComputeTransfer(byteCount, ComputeInitialWindow(p.InitialWindow))
	if p.TLS {
		sendDuration += p.RoundTrip
	}
	return 2*p.RoundTrip + sendDuration
}

// ComputeJoinFloor returns the shortest join on cold connections: a redirect from a directory
// node, then one segment of segmentBytes over server. directoryRoundTrip is 0 for a join that
// the entry server serves.
func ComputeJoinFloor(directoryRoundTrip time.Duration, server Path, segmentBytes int64) time.Duration {
	return Path{RoundTrip: directoryRoundTrip, TLS: server.TLS}.ComputeColdFetch(0) + server.ComputeColdFetch(segmentBytes)
}
