package realnet

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestPiecesOfABurstContinueItsSequence(t *testing.T) {
	const firstSequence, packetCount, finAndAck = 0xffff_f000, 3, 0x11
	for _, payloadBytes := range []int{0, packetCount * segmentPayloadBytes, 2 * packetCount * segmentPayloadBytes, 44*segmentPayloadBytes - 1} {
		burst := make([]byte, burstHeaderBytes+payloadBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(burst)
		binary.BigEndian.PutUint32(burst[ipHeaderBytes+4:], firstSequence)
		burst[ipHeaderBytes+13] = finAndAck
		setBurstLength(burst, len(burst))
		var received []byte
		for offset, hasPiece := 0, true; hasPiece; hasPiece = offset > 0 {
			piece, length := make([]byte, packetCount*mtuBytes), 0
			length, offset = copyBurstPiece(piece, burst, offset, packetCount)
			sequence, isFinal := binary.BigEndian.Uint32(piece[ipHeaderBytes+4:]), piece[ipHeaderBytes+13] == finAndAck
			if sequence != firstSequence+uint32(len(received)) || isFinal != (offset == 0) || int(binary.BigEndian.Uint16(piece[2:])) != length {
				t.Fatalf("piece at byte %d of %d has the headers %x and the length %d", len(received), payloadBytes, piece[:burstHeaderBytes], length)
			}
			received = append(received, piece[burstHeaderBytes:length]...)
		}
		if !bytes.Equal(received, burst[burstHeaderBytes:]) {
			t.Errorf("the pieces have %d bytes, expected the same %d as the burst", len(received), payloadBytes)
		}
	}
}
