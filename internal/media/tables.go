package media

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/asticode/go-astits"
)

const (
	patPID            = 0
	sectionHeaderSize = 3
	// maxProgramCount bounds the programs of one PID, which are merged after each change of a PMT.
	// It is the number that one section of a PAT can list.
	maxProgramCount = 253
)

// programTables follows the program association table (PAT) and the program map tables (PMT).
type programTables struct {
	byPID   map[uint16]*table
	mapPIDs []uint16 // Listed by the latest PAT.
}

// table is the state of the PID of a PAT or PMT.
type table struct {
	partial []byte // The packets of a section that is incomplete.
	payload []byte // The concatenated payloads of partial.
	latest  []byte // The packets of the latest valid section.
	section []byte // The content of latest.
	// formats has the tracks of each program number, by PID.
	formats map[uint16]map[uint16]trackFormat
	// nextCounter is the continuity counter of the next packet of the output.
	nextCounter byte
}

// trackFormat is what a PMT says of one track.
type trackFormat struct {
	streamType astits.StreamType
	// isPrivateAudio marks audio whose PES stream ID is also that of subtitles and data.
	isPrivateAudio bool
	// privateCodec is "AC-3", "Opus" (mono or stereo) or "".
	privateCodec string
}

func newProgramTables() *programTables {
	return &programTables{byPID: map[uint16]*table{patPID: {}}}
}

func (t *programTables) isTablePID(pid uint16) bool {
	return pid == patPID || slices.Contains(t.mapPIDs, pid)
}

// addPacket takes a packet of a table PID. It returns the packets of a section once that is
// complete, so that no cut divides one. hasChanged is true for a valid section with new content.
func (t *programTables) addPacket(next packet) (packets []byte, hasChanged bool) {
	current := t.byPID[next.getPID()]
	if payload := next.getPayload(); next.isUnitStart() && len(payload) > 0 && payload[0] == 0 {
		current.partial, current.payload = nil, nil
	} else if len(payload) == 0 || (!next.isUnitStart() && current.partial == nil) {
		return next, false
	}
	current.partial, current.payload = append(current.partial, next...), append(current.payload, next.getPayload()...)
	section := current.payload[min(1+int(current.payload[0]), len(current.payload)):]
	if len(section) < sectionHeaderSize {
		return nil, false
	}
	size := sectionHeaderSize + int(binary.BigEndian.Uint16(section[1:])&0x0FFF)
	if len(section) < size {
		return nil, false
	}
	packets, current.partial, current.payload, section = current.partial, nil, nil, section[:size]
	if !bytes.Equal(section, current.section) {
		encoded := encodeSection(next.getPID(), section)
		if hasChanged = t.parseSection(next.getPID(), encoded); hasChanged {
			current.latest, current.section = encoded, section
		}
	}
	return packets, hasChanged
}

// encodeSection returns as few packets as possible, and no clock reference that a copy would repeat.
func encodeSection(pid uint16, section []byte) (packets []byte) {
	for payload := range slices.Chunk(append([]byte{0}, section...), maxPayloadSize) {
		next := newPacket(pid, payload)
		next.setCounter(byte(len(packets) / packetSize))
		packets = append(packets, next...)
	}
	packets[1] |= unitStartFlag
	return packets
}

// parseSection applies the PAT or PMT in packets, and reports whether they have a valid one.
func (t *programTables) parseSection(pid uint16, packets []byte) bool {
	if pid != patPID { // The demultiplexer learns the PID from the PAT.
		packets = slices.Concat(t.byPID[patPID].latest, packets)
	}
	for demuxer := newDemuxer(packets); ; {
		switch data, err := demuxer.NextData(); {
		case err != nil:
			return false
		case data.PAT != nil && pid == patPID:
			t.setPrograms(data.PAT.Programs)
			return true
		case data.PMT != nil && pid != patPID:
			formats := make(map[uint16]trackFormat)
			for _, stream := range data.PMT.ElementaryStreams {
				formats[stream.ElementaryPID] = trackFormat{streamType: stream.StreamType, isPrivateAudio: isPrivateAudio(stream), privateCodec: identifyPrivateCodec(stream)}
			}
			if programs := t.byPID[pid].formats; len(programs) < maxProgramCount || programs[data.PMT.ProgramNumber] != nil {
				programs[data.PMT.ProgramNumber] = formats
			}
			return true
		}
	}
}

// setPrograms keeps the PMT of each program that remains on its PID.
func (t *programTables) setPrograms(programs []*astits.PATProgram) {
	t.mapPIDs = nil
	for _, program := range programs {
		if pid := program.ProgramMapID; program.ProgramNumber != 0 && !t.isTablePID(pid) { // Number 0 is the network table.
			t.mapPIDs = append(t.mapPIDs, pid)
			if t.byPID[pid] == nil {
				t.byPID[pid] = &table{formats: make(map[uint16]map[uint16]trackFormat)}
			}
		}
	}
	for pid, current := range t.byPID {
		for number := range current.formats {
			if !slices.ContainsFunc(programs, func(p *astits.PATProgram) bool { return p.ProgramMapID == pid && p.ProgramNumber == number }) {
				delete(current.formats, number)
				current.latest, current.section = nil, nil
			}
		}
	}
}

// listFormats returns the tracks of all programs, by PID.
func (t *programTables) listFormats() map[uint16]trackFormat {
	all := make(map[uint16]trackFormat)
	for _, pid := range t.mapPIDs {
		for _, formats := range t.byPID[pid].formats {
			maps.Copy(all, formats)
		}
	}
	return all
}

// copyPackets returns the packets of the latest PAT and PMTs.
func (t *programTables) copyPackets() []byte {
	packets := slices.Clone(t.byPID[patPID].latest)
	for _, pid := range t.mapPIDs {
		packets = append(packets, t.byPID[pid].latest...)
	}
	return packets
}

// renumberPackets gives the packets of the PAT and of mapPIDs in body consecutive continuity counters, which
// the copies at the start of a segment would otherwise interrupt.
func (t *programTables) renumberPackets(body []byte, mapPIDs []uint16) {
	for next := range slices.Chunk(packet(body), packetSize) {
		if pid := next.getPID(); pid == patPID || slices.Contains(mapPIDs, pid) {
			if len(next.getPayload()) > 0 {
				t.byPID[pid].nextCounter++
			}
			next.setCounter(t.byPID[pid].nextCounter - 1)
		}
	}
}

func isPrivateAudio(stream *astits.PMTElementaryStream) bool {
	// ATSC and Blu-ray assign these stream types to PCM, AC-3, DTS, TrueHD and E-AC-3.
	const firstAudioType, lastAudioType = 0x80, 0x87
	const tagDTS, tagAAC = 0x7B, 0x7C
	if stream.StreamType >= firstAudioType && stream.StreamType <= lastAudioType {
		return true
	}
	return slices.ContainsFunc(stream.ElementaryStreamDescriptors, func(descriptor *astits.Descriptor) bool {
		if descriptor.Registration != nil {
			identifier := string(binary.BigEndian.AppendUint32(nil, descriptor.Registration.FormatIdentifier))
			return slices.Contains([]string{"Opus", "AC-3", "EAC3", "AC-4", "BSSD", "DTS1", "DTS2", "DTS3"}, identifier)
		}
		return slices.Contains([]uint8{astits.DescriptorTagAC3, astits.DescriptorTagEnhancedAC3, tagDTS, tagAAC}, descriptor.Tag)
	})
}

func identifyPrivateCodec(stream *astits.PMTElementaryStream) string {
	const opusExtensionTag = 0x80
	for _, descriptor := range stream.ElementaryStreamDescriptors {
		if descriptor.Tag == astits.DescriptorTagAC3 {
			return "AC-3"
		}
		if extension := descriptor.Extension; extension != nil && extension.Tag == opusExtensionTag && extension.Unknown != nil &&
			(bytes.Equal(*extension.Unknown, []byte{1}) || bytes.Equal(*extension.Unknown, []byte{2})) {
			return "Opus"
		}
	}
	return ""
}

func newDemuxer(packets []byte) *astits.Demuxer {
	return astits.NewDemuxer(context.Background(), bytes.NewReader(packets), astits.DemuxerOptPacketSize(packetSize))
}
