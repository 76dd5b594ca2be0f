package media

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"bitlark.example/bitlark/internal/media/elementary"
)

// continuation is a later PES packet of a frame whose first slice has not started. Its payload is at offset in track.head.
type continuation struct{ offset, headerSize int }

// addNextHead reports whether it has moved t.nextHead to t.head. A PES packet with a timestamp that begins with a
// start code begins a frame, because encoders may send parameter sets with an arbitrary timestamp.
func (t *track) addNextHead(payload []byte) bool {
	t.nextHead = append(t.nextHead, payload...)
	if len(t.nextHead) < pesFixedHeaderSize {
		return false
	}
	t.totalBytes = readTotalBytes(t.nextHead)
	data := skipBytes(t.nextHead, pesFixedHeaderSize+int(t.nextHead[8]))
	if len(data) <= len(startCode) {
		return false
	}
	if _, _, isTimed := parseTimestamps(t.nextHead); !isTimed || !elementary.HasStartCode(data) {
		t.continueHead()
		return true
	}
	t.scanner.finishUnit(t.head)
	kept := frameScan{hasRecoveryPoint: t.scanner.hasRecoveryPoint, hasEarlierStart: t.scanner.insertionOffset > 0}
	t.startHead()
	t.head, t.nextHead, t.scanner.frameScan = append(t.head, t.nextHead...), nil, kept
	return true
}

func (t *track) continueHead() {
	headerSize := min(pesFixedHeaderSize+int(readPadded(t.nextHead, pesFixedHeaderSize-1, 1)[0]), len(t.nextHead))
	t.continuations = append(t.continuations, continuation{len(t.head), headerSize})
	t.head, t.nextHead = append(t.head, t.nextHead[headerSize:]...), nil
}

// insertParameterSets adds the parameter sets that the latest frame lacks, because a viewer can start at any segment.
// packets must end with that frame's packets so far. Zero bytes, which may follow any NAL unit, pad the insertion to whole packets.
func (t *track) insertParameterSets(packets []byte) []byte {
	sets := t.scanner.encodeMissingSets(t.head)
	offset, laterCount := t.scanner.insertionOffset, len(t.continuations)
	for _, later := range t.continuations {
		if later.offset <= t.scanner.insertionOffset {
			offset, laterCount = t.scanner.insertionOffset-later.offset+later.headerSize, laterCount-1
		}
	}
	start, end := t.findPESPacket(packets, laterCount)
	own := t.listPackets(packets[start:end])
	var payload []byte
	for _, next := range own {
		payload = append(payload, next.getPayload()...)
	}
	if len(sets) == 0 || offset > len(payload) {
		return packets
	}
	packetCount := (len(sets) + maxPayloadSize - 1) / maxPayloadSize
	payload = slices.Insert(payload, offset, append(sets, make([]byte, packetCount*maxPayloadSize-len(sets))...)...)
	if totalBytes := readTotalBytes(payload); totalBytes > 0 {
		length := totalBytes - pesLengthEnd + packetCount*maxPayloadSize
		if length > math.MaxUint16 {
			length = 0 // Video may leave it unspecified.
		}
		binary.BigEndian.PutUint16(payload[pesLengthEnd-2:], uint16(length))
	}
	for _, later := range t.listPackets(packets[end:]) {
		later.setCounter(later.getCounter() + byte(packetCount))
	}
	added, lastCounter := bytes.Repeat(newPacket(t.pid, nil), packetCount), own[len(own)-1].getCounter()
	for index, next := range t.listPackets(added) {
		next.setCounter(lastCounter + 1 + byte(index))
	}
	for _, next := range append(own, t.listPackets(added)...) {
		payload = payload[copy(next.getPayload(), payload):]
	}
	t.counterOffset += byte(packetCount)
	return slices.Insert(packets, end, added...)
}

// findPESPacket returns the range of packets from the PES packet of t that laterCount others follow to the next one, or an empty one.
func (t *track) findPESPacket(packets []byte, laterCount int) (start, end int) {
	for start, end = len(packets)-packetSize, len(packets); start >= 0; start -= packetSize {
		if next := packet(packets[start:][:packetSize]); next.getPID() == t.pid && next.isUnitStart() {
			if laterCount == 0 {
				return start, end
			}
			laterCount, end = laterCount-1, start
		}
	}
	return 0, 0
}

func (t *track) listPackets(packets []byte) []packet {
	return slices.DeleteFunc(slices.Collect(slices.Chunk(packet(packets), packetSize)), func(next packet) bool { return next.getPID() != t.pid })
}
