package realnet

import (
	"encoding/binary"
	"math"
	"testing"
)

func TestLossCutsSinglePacketsFromBursts(t *testing.T) {
	const burstCount, lossShare, headerBytes = 20_000, 0.01, mtuBytes - segmentPayloadBytes
	burst := make([]byte, headerBytes+MaxBurstPackets*segmentPayloadBytes)
	var lostCount, cutBurstCount float64
	for range burstCount {
		copy(burst, "\x45\x00\x2d\x74\xfe\xdc\x40\x00\x40\x06\x12\x34\xc6\x12\x00\x01\xc6\x12\x01\x01")
		length := applyLoss(burst, lossShare)
		if length == len(burst) {
			continue
		}
		lostCount, cutBurstCount = lostCount+float64(len(burst)-length)/segmentPayloadBytes, cutBurstCount+1
		sum := 0
		for index, value := range burst[:20] {
			sum += int(value) << (8 * (1 - index%2))
		}
		if int(binary.BigEndian.Uint16(burst[2:])) != length || sum%0xffff != 0 {
			t.Fatalf("IP header is %x, expected length %d and a valid checksum", burst[:20], length)
		}
	}
	if actual := lostCount / (burstCount * MaxBurstPackets); math.Abs(actual/lossShare-1) > 0.2 || lostCount > 1.2*cutBurstCount {
		t.Errorf("%v of the packets were lost, in %v bursts; expected %v, mostly one in a burst", actual, cutBurstCount, lossShare)
	}
}
