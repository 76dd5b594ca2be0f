package realnet

import "math/rand/v2"

// applyLoss loses each of the TCP packets that segmentation offload has joined into burst with
// probability lossShare, and returns the length that remains. Lost packets are cut from the end.
// Losing whole bursts instead would make losses up to MaxBurstPackets times rarer than stated.
func applyLoss(burst []byte, lossShare float64) int {
	packetCount := max(1, (len(burst)-burstHeaderBytes+segmentPayloadBytes-1)/segmentPayloadBytes)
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
	length := burstHeaderBytes + keptCount*segmentPayloadBytes
	setBurstLength(burst, length)
	return length
}
