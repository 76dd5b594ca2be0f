package segmenter

import (
	"bytes"
	"encoding/binary"
	"math"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
)

// Transport packets and PES packets (ISO/IEC 13818-1, 2.4.3).
const (
	packetSize, packetHeaderSize = 188, 4
	unitStartFlag                = 0x40
	payloadFlag, adaptationFlag  = 0x10, 0x20
	randomAccessFlag, clockFlag  = 0x40, 0x10
	pesLengthEnd                 = 6
	// clockLeadTicks is the time by which the program clock precedes the decode timestamps.
	clockLeadTicks = media.ClockRate / 10
)

// packetizer splits the PES packets of one track into transport packets.
type packetizer struct {
	pid          uint16
	carriesClock bool
	counter      byte
}

// appendPESHeader leaves the length to writePackets.
func appendPESHeader(output []byte, streamID byte, frame elementary.Frame) []byte {
	appendTimestamp := func(prefix byte, ticks int64) {
		output = append(output, prefix<<4|byte(ticks>>29)&0x0E|1, byte(ticks>>22), byte(ticks>>14)|1, byte(ticks>>7), byte(ticks<<1)|1)
	}
	dts, pts := elementary.ConvertToTicks(frame.DTS, media.ClockRate), elementary.ConvertToTicks(frame.PTS, media.ClockRate)
	if output = append(output, 0, 0, 1, streamID, 0, 0, 0x80); pts == dts {
		output = append(output, 0x80, 5)
		appendTimestamp(2, pts)
	} else {
		output = append(output, 0xC0, 10)
		appendTimestamp(3, pts)
		appendTimestamp(1, dts)
	}
	return output
}

func (p *packetizer) writePackets(output *bytes.Buffer, pes []byte, frame elementary.Frame) {
	if length := len(pes) - pesLengthEnd; frame.SampleCount > 0 && length <= math.MaxUint16 { // Video leaves it unspecified.
		binary.BigEndian.PutUint16(pes[pesLengthEnd-2:], uint16(length))
	}
	fields := make([]byte, 2, 10) // The first packet's adaptation field, which starts with its length and its flags.
	if frame.IsKeyframe {
		fields[1] |= randomAccessFlag
	}
	if p.carriesClock && !frame.IsContinuation {
		clock := uint64(max(elementary.ConvertToTicks(frame.DTS, media.ClockRate)-clockLeadTicks, 0))
		fields[1] |= clockFlag
		fields = binary.BigEndian.AppendUint64(fields, clock<<31|0x3F<<25)[:8]
	}
	var packet [packetSize]byte
	for startFlag := byte(unitStartFlag); len(pes) > 0; startFlag, fields = 0, nil {
		payloadStart := max(packetSize-len(pes), packetHeaderSize+len(fields))
		packet[0], packet[1], packet[2], packet[3] = 0x47, startFlag|byte(p.pid>>8), byte(p.pid), payloadFlag|p.counter&0x0F
		if adaptation := packet[packetHeaderSize:payloadStart]; len(adaptation) > 0 {
			for index := copy(adaptation, "\x00\x00"); index < len(adaptation); index++ {
				adaptation[index] = 0xFF
			}
			copy(adaptation, fields)
			packet[3], adaptation[0] = packet[3]|adaptationFlag, byte(len(adaptation)-1)
		}
		pes, p.counter = pes[copy(packet[payloadStart:], pes):], p.counter+1
		output.Write(packet[:])
	}
}
