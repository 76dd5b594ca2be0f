package media_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

const (
	packetSize    = 188
	ticksPerFrame = 3600
	timestampMask = 1<<33 - 1
)

// generatedCodec has the bytes that start each kind of frame.
type generatedCodec struct {
	streamType, streamID byte
	descriptor           string
	keyframe, otherFrame string
}

func listVideoCodecs() []generatedCodec {
	return []generatedCodec{
		{0x1B, 0xE0, "", "\x00\x00\x00\x01\x09\xF0\x00\x00\x01\x67\x42\x42\x00\x00\x01\x68\xCE\x00\x00\x01\x65\x88", "\x00\x00\x01\x41\x9A"},
		{0x24, 0xE0, "", "\x00\x00\x01\x40\x01\x0C\x00\x00\x01\x42\x01\x01\x00\x00\x01\x44\x01\xC1\x00\x00\x01\x26\x01\xAF", "\x00\x00\x01\x02\x01\xD0"},
		{0x02, 0xE0, "", "\x00\x00\x01\xB3\x14\x14\x00\x00\x01\x00\x08", "\x00\x00\x01\x00\x10"},
		{0x10, 0xE0, "", "", ""}, // Only the random access flag marks its keyframes.
	}
}

func listAudioCodecs() []generatedCodec {
	return []generatedCodec{
		{streamType: 0x0F, streamID: 0xC0}, {streamType: 0x11, streamID: 0xC0}, {streamType: 0x04, streamID: 0xC1},
		{streamType: 0x81, streamID: 0xBD}, {streamType: 0x87, streamID: 0xBD}, {streamType: 0x06, streamID: 0xBD, descriptor: "\x05\x04Opus"},
	}
}

type generatedTrack struct {
	generatedCodec
	pid uint16
	// carry is the end of the previous frame, which starts the next PES packet.
	carry []byte
	queue [][]byte // Transport packets that are not written yet.
}

// generator writes a random transport stream, independently of the code under test.
type generator struct {
	*rand.Rand
	output   []byte
	counters map[uint16]byte
	mapPID   uint16
	tracks   []*generatedTrack // The first decides the cuts.
	// keyframes has the PES packets at which a segment may start, with the ticks before each.
	keyframes          map[string]int64
	totalTicks         int64
	discontinuityCount int
}

// generateStream concatenates runs, between which the timestamps jump and the tracks may change.
func generateStream(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), counters: make(map[uint16]byte), keyframes: make(map[string]int64)}
	timestamp := []int64{0, g.Int64N(timestampMask), timestampMask - g.Int64N(100*ticksPerFrame)}[g.IntN(3)]
	g.discontinuityCount = g.IntN(4)
	for run := range g.discontinuityCount + 1 {
		hasNewTracks := run == 0 || g.IntN(2) == 0
		if hasNewTracks {
			g.drawTracks(uint16(0x100 + 0x10*run))
		}
		if !hasNewTracks || g.IntN(2) == 0 {
			timestamp += []int64{-1, 1}[g.IntN(2)] * (1000 + g.Int64N(100_000)) * ticksPerFrame * int64(min(run, 1))
		}
		timestamp = g.writeRun(timestamp)
	}
	return g
}

func (g *generator) drawTracks(firstPID uint16) {
	var codecs []generatedCodec
	for range g.IntN(3) {
		codecs = append(codecs, listVideoCodecs()[g.IntN(len(listVideoCodecs()))])
	}
	for range max(g.IntN(4), 1-len(codecs)) {
		codecs = append(codecs, listAudioCodecs()[g.IntN(len(listAudioCodecs()))])
	}
	for range g.IntN(3) { // A long private descriptor spreads the PMT over several packets.
		codecs = append(codecs, generatedCodec{streamType: 0x06, streamID: 0xBD, descriptor: "\xF0\xC8" + string(make([]byte, 200))})
	}
	g.mapPID, g.tracks = uint16(0x1000+g.IntN(2)), nil
	for index, codec := range codecs {
		g.tracks = append(g.tracks, &generatedTrack{generatedCodec: codec, pid: firstPID + uint16(index)})
	}
}

// writeRun returns the timestamp that would continue the run.
func (g *generator) writeRun(timestamp int64) int64 {
	frameCount, keyframeInterval, carrySize, isVariable := 60+g.IntN(200), 1+g.IntN(70), 4*g.IntN(2), g.IntN(3) == 0
	g.writeTables()
	for index := range frameCount {
		for trackIndex, track := range g.tracks {
			if trackIndex == 0 || g.IntN(3) == 0 {
				g.queueFrame(track, timestamp, track.streamID != 0xE0 || index%keyframeInterval == 0, carrySize)
			}
			if index == 0 {
				g.writePackets(track)
			}
		}
		g.writePackets(g.tracks[0])
		if g.IntN(10) == 0 {
			g.writeTables()
		}
		ticks := int64(ticksPerFrame)
		if isVariable && index < frameCount-2 && g.IntN(20) == 0 {
			ticks *= 1 + g.Int64N(40)
			g.writeAllPackets() // A multiplexer does not pause inside a PES packet.
		}
		timestamp, g.totalTicks = timestamp+ticks, g.totalTicks+ticks
	}
	g.writeAllPackets()
	return timestamp
}

func (g *generator) writeAllPackets() {
	for _, track := range g.tracks {
		g.writePackets(track)
	}
}

func (g *generator) queueFrame(track *generatedTrack, timestamp int64, isKeyframe bool, carrySize int) {
	g.writePackets(track)
	payload := append(track.carry, map[bool]string{true: track.keyframe, false: track.otherFrame}[isKeyframe]...)
	for range 20 + g.IntN(900) {
		payload = append(payload, byte(2+g.IntN(254))) // No start code.
	}
	payload, track.carry = payload[:len(payload)-carrySize], slices.Clone(payload[len(payload)-carrySize:])
	header := slices.Concat([]byte{0x80, 0x80, 5}, encodeTimestamp(2, timestamp))
	if g.IntN(2) == 0 {
		header = slices.Concat([]byte{0x80, 0xC0, 10}, encodeTimestamp(3, timestamp), encodeTimestamp(1, timestamp))
	}
	var remainder []byte
	if len(payload) > 100 && g.IntN(8) == 0 {
		payload, remainder = payload[:100], payload[100:]
	}
	unit := g.queueUnit(track, slices.Concat(header, payload), isKeyframe && (track.keyframe == "" || g.IntN(2) == 0))
	if isKeyframe && track == g.tracks[0] {
		g.keyframes[string(unit)] = g.totalTicks
	}
	if remainder != nil {
		g.queueUnit(track, slices.Concat([]byte{0x80, 0, 0}, remainder), false)
	}
}

func (g *generator) queueUnit(track *generatedTrack, content []byte, hasRandomAccessFlag bool) []byte {
	length := len(content)
	if track.streamID == 0xE0 && g.IntN(2) == 0 {
		length = 0
	}
	unit := slices.Concat([]byte{0, 0, 1, track.streamID, byte(length >> 8), byte(length)}, content)
	track.queue = append(track.queue, g.splitUnit(track.pid, unit, hasRandomAccessFlag)...)
	return unit
}

// splitUnit returns transport packets, some of which have only a few bytes of payload.
func (g *generator) splitUnit(pid uint16, unit []byte, hasRandomAccessFlag bool) (packets [][]byte) {
	for isFirst := true; len(unit) > 0; isFirst = false {
		size := min(len(unit), packetSize-4)
		if g.IntN(6) == 0 || (isFirst && hasRandomAccessFlag) {
			size = min(size, 1+g.IntN(packetSize-6))
		}
		packet := slices.Concat([]byte{0x47, byte(pid >> 8), byte(pid), 0x10 | g.counters[pid]&0x0F}, bytes.Repeat([]byte{0xFF}, packetSize-4-size), unit[:size])
		if isFirst {
			packet[1] |= 0x40
		}
		if size < packetSize-4 {
			packet[3], packet[4] = packet[3]|0x20, byte(packetSize-5-size)
		}
		if size < packetSize-5 {
			packet[5] = map[bool]byte{true: 0x40}[isFirst && hasRandomAccessFlag]
		}
		g.counters[pid]++
		packets, unit = append(packets, packet), unit[size:]
	}
	return packets
}

// writePackets interleaves the queued packets of all tracks, and null packets, until track has none.
func (g *generator) writePackets(track *generatedTrack) {
	for len(track.queue) > 0 {
		if source := g.tracks[g.IntN(len(g.tracks))]; len(source.queue) > 0 {
			g.output, source.queue = append(g.output, source.queue[0]...), source.queue[1:]
		} else if g.IntN(20) == 0 {
			g.output = append(append(g.output, 0x47, 0x1F, 0xFF, 0x10), make([]byte, packetSize-4)...)
		}
	}
}

func (g *generator) writeTables() {
	programMap := []byte{0xE0 | byte(g.tracks[0].pid>>8), byte(g.tracks[0].pid), 0xF0, 0}
	for _, track := range g.tracks {
		programMap = append(programMap, track.streamType, 0xE0|byte(track.pid>>8), byte(track.pid), 0xF0, byte(len(track.descriptor)))
		programMap = append(programMap, track.descriptor...)
	}
	g.writeSection(0, 0, []byte{0, 1, 0xE0 | byte(g.mapPID>>8), byte(g.mapPID)})
	g.writeSection(g.mapPID, 2, programMap)
}

func (g *generator) writeSection(pid uint16, tableID byte, content []byte) {
	length := 5 + len(content) + 4
	section := append([]byte{tableID, 0xB0 | byte(length>>8), byte(length), 0, 1, 0xC1, 0, 0}, content...)
	checksum := ^uint32(0)
	for _, value := range section {
		checksum ^= uint32(value) << 24
		for range 8 {
			checksum = checksum<<1 ^ checksum>>31*0x04C11DB7
		}
	}
	unit := binary.BigEndian.AppendUint32(append([]byte{0}, section...), checksum)
	g.output = append(g.output, slices.Concat(g.splitUnit(pid, unit, false)...)...)
}

func encodeTimestamp(prefix byte, timestamp int64) []byte {
	timestamp &= timestampMask
	return []byte{prefix<<4 | byte(timestamp>>29)&0x0E | 1, byte(timestamp >> 22), byte(timestamp>>14) | 1, byte(timestamp >> 7), byte(timestamp<<1) | 1}
}
