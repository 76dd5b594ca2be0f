package media

import "bytes"

// packetContinuity is the relation of a packet to the previous one of its PID.
type packetContinuity int

const (
	packetContinues packetContinuity = iota
	// packetRepeats is a duplicate, or a packet without a payload.
	packetRepeats
	packetFollowsLoss
)

// continuityCounter detects the lost packets of one PID, unless their number is a multiple of 16.
type continuityCounter struct {
	hasPacket bool
	value     byte
	// suffix is the end of the latest packet, which distinguishes a duplicate from the loss of 15 packets.
	suffix [16]byte
}

func (c *continuityCounter) checkPacket(next packet) packetContinuity {
	previous, suffix := *c, next[packetSize-len(c.suffix):]
	if next.getPayload() == nil || (c.hasPacket && next.getCounter() == c.value && bytes.Equal(suffix, c.suffix[:])) {
		return packetRepeats
	}
	*c = continuityCounter{hasPacket: true, value: next.getCounter(), suffix: [16]byte(suffix)}
	if previous.hasPacket && c.value != (previous.value+1)&0x0F && !next.hasDiscontinuityFlag() {
		return packetFollowsLoss
	}
	return packetContinues
}
