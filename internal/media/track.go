package media

import (
	"bytes"
	"encoding/binary"
)

// PES packets (ISO/IEC 13818-1, 2.4.3.6).
const (
	startCode = "\x00\x00\x01"
	// pesLengthEnd is the offset from which PES_packet_length counts.
	pesLengthEnd       = 6
	pesFixedHeaderSize = 9
	timestampSize      = 5
)

// trackKind is ordered: cuts follow a track of the highest kind that has frames.
type trackKind int

const (
	kindData trackKind = iota
	kindAudio
	kindVideo
)

// frame describes the start of a PES packet of audio or video that has a timestamp.
type frame struct {
	pts, dts   int64
	isKeyframe bool
	audioBytes int
}

// track follows the PES packets of one PID.
type track struct {
	pid     uint16
	format  trackFormat
	kind    trackKind
	clock   trackClock
	scanner keyframeScanner

	// The fields below describe the latest PES packet.
	head                []byte // Its bytes, for as long as isScanning.
	isScanning          bool
	hasRandomAccessFlag bool
	receivedBytes       int
	// totalBytes is 0 if the packet ends only where the next begins.
	totalBytes int

	// nextHead, unless nil, is the start of a PES packet that may continue the frame of head. continuations are those that have.
	nextHead      []byte
	continuations []continuation

	// The fields below belong to the cutter.
	unitOffset int // In its buffer: the latest PES packet, with the tables directly before it.
	// frameOffset is the unitOffset of the PES packet that starts head.
	frameOffset int
	// isInClosedSegment is true while the rest of the latest PES packet belongs to the previous segment.
	isInClosedSegment bool
	// leadTicks is how far this track has advanced since the latest frame of the main track.
	leadTicks int64
	// counterOffset is the number of packets that have been inserted.
	counterOffset byte
	// lossCount is that of the lossDetector at the start of the latest PES packet.
	lossCount    int
	frameNumbers frameNumbers
}

func (t *track) isPreferredTo(other *track) bool {
	return t.kind > other.kind || (t.kind == other.kind && t.pid < other.pid)
}

func (t *track) isUnitComplete() bool {
	return t.receivedBytes == 0 || (t.totalBytes > 0 && t.receivedBytes >= t.totalBytes)
}

// addPacket returns a frame at the first packet that tells whether it is a keyframe.
func (t *track) addPacket(next packet) (started frame, hasFrame bool) {
	if next.isUnitStart() {
		if t.nextHead != nil {
			t.continueHead()
		}
		if t.receivedBytes, t.totalBytes = 0, 0; t.isScanning && t.scanner.nextOffset > 0 {
			t.nextHead = []byte{}
		} else {
			t.startHead()
		}
		t.hasRandomAccessFlag = next.hasRandomAccessFlag() || (t.nextHead != nil && t.hasRandomAccessFlag)
	}
	t.receivedBytes += len(next.getPayload())
	if !t.isScanning {
		return frame{}, false
	}
	if t.nextHead == nil {
		t.head = append(t.head, next.getPayload()...)
	} else if !t.addNextHead(next.getPayload()) {
		return frame{}, false
	}
	if len(t.head) < pesFixedHeaderSize {
		return frame{}, false
	}
	if !bytes.HasPrefix(t.head, []byte(startCode)) { // Sections, such as SCTE-35, or scrambled data.
		t.isScanning, t.totalBytes = false, t.receivedBytes
		return frame{}, false
	}
	return t.parseHead()
}

func (t *track) startHead() {
	t.head, t.isScanning, t.continuations, t.scanner.frameScan = t.head[:0], true, t.continuations[:0], frameScan{}
}

// readTotalBytes returns the size of the PES packet that starts with head, or 0 if that is unspecified.
func readTotalBytes(head []byte) int {
	if length := int(binary.BigEndian.Uint16(head[pesLengthEnd-2:])); length > 0 {
		return pesLengthEnd + length
	}
	return 0
}

func (t *track) parseHead() (started frame, hasFrame bool) {
	if len(t.continuations) == 0 {
		t.totalBytes = readTotalBytes(t.head)
	}
	if t.kind = classifyStreamID(t.head[3]); t.format.streamType.IsVideo() {
		t.kind = kindVideo
	} else if t.format.isPrivateAudio || t.format.streamType.IsAudio() {
		t.kind = max(t.kind, kindAudio)
	}
	hasPTS, optionalSize := t.head[7]&0x80 != 0, int(t.head[8])
	headerSize := pesFixedHeaderSize + optionalSize
	if !hasPTS { // It may have pictures, which the frame numbers skip.
		t.frameNumbers.previous = nil
	}
	if t.isScanning = t.kind != kindData && hasPTS && optionalSize >= timestampSize; !t.isScanning || len(t.head) < headerSize {
		return frame{}, false
	}
	started.pts, started.dts, _ = parseTimestamps(t.head)
	if t.kind == kindAudio {
		started.isKeyframe, started.audioBytes, hasFrame = true, max(t.totalBytes-headerSize, 0), true
	} else {
		started.isKeyframe, hasFrame = t.scanner.scanFrame(t.format.streamType, t.head, headerSize, t.hasRandomAccessFlag)
	}
	t.isScanning = !hasFrame
	return started, hasFrame
}

func classifyStreamID(streamID byte) trackKind {
	switch {
	case streamID&0xF0 == 0xE0:
		return kindVideo
	case streamID&0xE0 == 0xC0:
		return kindAudio
	}
	return kindData
}

// parseTimestamps takes the start of a PES packet, with its whole header.
func parseTimestamps(head []byte) (pts, dts int64, hasTimestamps bool) {
	hasPTS, hasDTS, optionalSize := head[7]&0x80 != 0, head[7]&0x40 != 0, int(head[8])
	if !hasPTS || optionalSize < timestampSize {
		return 0, 0, false
	}
	pts = parseTimestamp(head[pesFixedHeaderSize:])
	if hasDTS && optionalSize >= 2*timestampSize {
		return pts, parseTimestamp(head[pesFixedHeaderSize+timestampSize:]), true
	}
	return pts, pts, true
}

func parseTimestamp(field []byte) int64 {
	return int64(field[0]>>1&0x07)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
}
