package realnet

import "encoding/binary"

const (
	ipHeaderBytes = 20
	// burstHeaderBytes are the IP and TCP headers of a packet with data and timestamps.
	burstHeaderBytes = mtuBytes - segmentPayloadBytes
)

// copyBurstPiece copies at most packetCount packets of an offloaded TCP burst, from payload byte offset, into piece as a
// burst of their own. A slow link separates a burst in the same way, so a receiver's acknowledgements do not depend on
// the size of the sender's bursts. It returns the length of piece, and the offset of the next one or 0 after the last.
func copyBurstPiece(piece, burst []byte, offset, packetCount int) (length, nextOffset int) {
	const sequenceOffset, flagsOffset, finAndPushFlags = ipHeaderBytes + 4, ipHeaderBytes + 13, 0x09
	maxPayloadBytes := packetCount * segmentPayloadBytes
	if len(burst) <= burstHeaderBytes+maxPayloadBytes {
		return copy(piece, burst), 0
	}
	payload := burst[burstHeaderBytes+offset:]
	copy(piece, burst[:burstHeaderBytes])
	if len(payload) > maxPayloadBytes {
		payload, nextOffset = payload[:maxPayloadBytes], offset+maxPayloadBytes
		piece[flagsOffset] &^= finAndPushFlags
	}
	binary.BigEndian.PutUint32(piece[sequenceOffset:], binary.BigEndian.Uint32(burst[sequenceOffset:])+uint32(offset))
	length = burstHeaderBytes + copy(piece[burstHeaderBytes:], payload)
	setBurstLength(piece, length)
	return length, nextOffset
}

// setBurstLength updates the IP header. The receiver verifies only the IP checksum of an offloaded packet.
func setBurstLength(burst []byte, length int) {
	binary.BigEndian.PutUint16(burst[2:], uint16(length))
	binary.BigEndian.PutUint16(burst[10:], 0)
	sum := 0
	for offset := 0; offset < ipHeaderBytes; offset += 2 {
		sum += int(binary.BigEndian.Uint16(burst[offset:]))
	}
	binary.BigEndian.PutUint16(burst[10:], ^uint16(sum%0xffff))
}
