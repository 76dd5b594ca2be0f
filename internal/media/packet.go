package media

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Transport packets (ISO/IEC 13818-1, 2.4.3).
const (
	packetSize     = 188
	maxPayloadSize = packetSize - 4
	syncByte       = 0x47
	unitStartFlag  = 0x40
	nullPID        = 0x1FFF
	// maxSkippedBytes ends the search for a packet in input of another format.
	maxSkippedBytes = 256 << 10
	// confirmingPacketCount sync bytes must follow the first. Random data has such a series once in 2^40 bytes.
	confirmingPacketCount = 4
)

// packet is one transport packet of packetSize bytes.
type packet []byte

// newPacket fills the space after payload with stuffing bytes.
func newPacket(pid uint16, payload []byte) packet {
	return slices.Concat([]byte{syncByte, byte(pid >> 8), byte(pid), 0x10}, payload, bytes.Repeat([]byte{0xFF}, maxPayloadSize-len(payload)))
}

func (p packet) getPID() uint16 { return uint16(p[1]&0x1F)<<8 | uint16(p[2]) }

// isUnitStart ignores the flag of a packet without a payload, such as a clock reference of GStreamer at a constant bitrate.
func (p packet) isUnitStart() bool { return p[1]&unitStartFlag != 0 && len(p.getPayload()) > 0 }

func (p packet) hasRandomAccessFlag() bool { return p[3]&0x20 != 0 && p[4] > 0 && p[5]&0x40 != 0 }

func (p packet) hasDiscontinuityFlag() bool { return p[3]&0x20 != 0 && p[4] > 0 && p[5]&0x80 != 0 }

// hasStuffing reports whether the adaptation field is longer than its flags and its clock reference need.
func (p packet) hasStuffing() bool {
	return p[3]&0x20 != 0 && (p[4] == 0 || p[5] == 0 || (p[5]&0x0F == 0 && p[4] > 1+p[5]>>4&1*6))
}

func (p packet) getCounter() byte        { return p[3] & 0x0F }
func (p packet) setCounter(counter byte) { p[3] = p[3]&0xF0 | counter&0x0F }

// getPayload returns the part of p after its header and adaptation field.
func (p packet) getPayload() []byte {
	switch p[3] & 0x30 {
	case 0x10:
		return p[4:]
	case 0x30:
		return p[min(5+int(p[4]), packetSize):]
	}
	return nil
}

// packetReader splits its input into packets, and reports the bytes that belong to none.
type packetReader struct {
	input         *bufio.Reader
	reportWarning func(message string)
	offset        int64
}

// readPacket returns the next packet, which is valid until the next call, or io.EOF.
func (r *packetReader) readPacket() (packet, error) {
	skippedBytes, err := r.skipToPacket()
	isEnd := errors.Is(err, io.EOF)
	switch {
	case err != nil && !isEnd:
		return nil, fmt.Errorf("read MPEG-TS input: %w", err)
	case skippedBytes >= maxSkippedBytes, isEnd && r.offset == 0 && skippedBytes > 0:
		return nil, fmt.Errorf("input has no packet in the %d bytes at offset %d, expected the MPEG-TS sync byte %#02x every %d bytes (ffmpeg: -f mpegts)",
			skippedBytes, r.offset, syncByte, packetSize)
	case skippedBytes > 0:
		r.reportWarning(fmt.Sprintf("skipped %d bytes at input offset %d, which are not a whole MPEG-TS packet", skippedBytes, r.offset))
	}
	if isEnd {
		return nil, io.EOF
	}
	r.offset += int64(skippedBytes) + packetSize
	next, _ := r.input.Peek(packetSize) // skipToPacket has buffered these bytes.
	_, _ = r.input.Discard(packetSize)
	return next, nil
}

// skipToPacket discards input up to a whole packet. At the start of the input and after skipped
// bytes, the sync bytes of the following packets, as far as the input has any, must confirm it.
func (r *packetReader) skipToPacket() (skippedBytes int, err error) {
	for ; skippedBytes < maxSkippedBytes; skippedBytes++ {
		size := packetSize
		if r.offset == 0 || skippedBytes > 0 {
			size = confirmingPacketCount*packetSize + 1
		}
		window, err := r.input.Peek(size)
		if len(window) < packetSize {
			return skippedBytes + len(window), err
		}
		if hasSyncBytes(window) {
			break
		}
		_, _ = r.input.Discard(1) // The byte is buffered.
	}
	return skippedBytes, nil
}

// hasSyncBytes reports whether each packet that starts in window starts with the sync byte.
func hasSyncBytes(window []byte) bool {
	for offset := 0; offset < len(window); offset += packetSize {
		if window[offset] != syncByte {
			return false
		}
	}
	return true
}
