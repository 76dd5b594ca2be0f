package realnet

import (
	"encoding/binary"
	"math/rand/v2"
)

// applyLoss loses each of the TCP packets that segmentation offload has joined into burst with
// probability lossShare, and returns the length that remains. Lost packets are cut from the end.
// Losing whole bursts instead would make losses up to MaxBurstPackets times rarer than stated.
func applyLoss(burst []byte, lossShare float64) int {
	const headerBytes, ipHeaderBytes = mtuBytes - segmentPayloadBytes, 20
	packetCount := max(1, (len(burst)-headerBytes+segmentPayloadBytes-1)/segmentPayloadBytes)
	keptCount := 0
	for range packetCount {
		if rand.Float64() >= lossShare {
			keptCount++
		}
	}
	switch keptCount {
	case packetCount:
		return len(burst)
	case 0:
		return 0
	}
	// The receiver verifies only the IP checksum of an offloaded packet.
	length := headerBytes + keptCount*segmentPayloadBytes
	binary.BigEndian.PutUint16(burst[2:], uint16(length))
	binary.BigEndian.PutUint16(burst[10:], 0)
	sum := 0
	for offset := 0; offset < ipHeaderBytes; offset += 2 {
		sum += int(binary.BigEndian.Uint16(burst[offset:]))
	}
	binary.BigEndian.PutUint16(burst[10:], ^uint16(sum%0xffff))
	return length
}
