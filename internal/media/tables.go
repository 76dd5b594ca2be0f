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
	// maxProgramCount is the number that one section of a PAT can list.
	maxProgramCount = 253
	// maxEntryCount bounds the programs and tracks of all PMTs together, which are merged after each change of one.
	maxEntryCount = 512
	// maxSectionPackets bounds an incomplete section. The longest PAT or PMT needs 6 packets.
	maxSectionPackets = 32
)

// programTables follows the program association table (PAT) and the program map tables (PMT).
type programTables struct {
	byPID   map[uint16]*table // Of the PAT and of mapPIDs.
	mapPIDs []uint16          // Listed by the latest PAT.
	// entryCount is the number of programs and tracks in byPID.
	entryCount int
	// nextCounters has the continuity counter of the next output packet of each PID that has ever had a table.
	nextCounters map[uint16]byte
}

// table is the state of the PID of a PAT or PMT.
type table struct {
	partial []byte // The packets of a section that is incomplete.
	payload []byte // The concatenated payloads of partial.
	latest  []byte // The packets of the latest valid section.
	section []byte // The content of latest.
	// formats has the tracks of each program number, by PID.
	formats map[uint16]map[uint16]trackFormat
}

// trackFormat is what a PMT says of one track.
type trackFormat struct {
	streamType astits.StreamType
	// isPrivateAudio marks audio whose PES stream ID is also that of subtitles and data.
	isPrivateAudio bool
	// privateCodec is "AC-3", "Opus" (mono or stereo), "AV1" or "".
	privateCodec string
}

func (f trackFormat) getKind() trackKind {
	if f.streamType.IsVideo() || f.privateCodec == "AV1" {
		return kindVideo
	} else if f.streamType.IsAudio() || f.isPrivateAudio {
		return kindAudio
	}
	return kindData
}

func newProgramTables() *programTables {
	return &programTables{byPID: map[uint16]*table{patPID: {}}, nextCounters: map[uint16]byte{patPID: 0}}
}

func (t *programTables) isTablePID(pid uint16) bool { return t.byPID[pid] != nil }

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
	if len(current.partial) > maxSectionPackets*packetSize {
		packets, current.partial, current.payload = current.partial, nil, nil
		return packets, false
	}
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
			t.setTracks(t.byPID[pid], data.PMT)
			return true
		}
	}
}

// setTracks ignores the programs and tracks beyond maxEntryCount.
func (t *programTables) setTracks(current *table, program *astits.PMTData) {
	t.removeProgram(current, program.ProgramNumber)
	if t.entryCount == maxEntryCount {
		return
	}
	formats, isBluRay := make(map[uint16]trackFormat), hasRegistration(program.ProgramDescriptors, "HDMV")
	for _, stream := range program.ElementaryStreams[:min(len(program.ElementaryStreams), maxEntryCount-t.entryCount-1)] {
		formats[stream.ElementaryPID] = trackFormat{streamType: stream.StreamType, isPrivateAudio: isPrivateAudio(stream, isBluRay), privateCodec: identifyPrivateCodec(stream)}
	}
	current.formats[program.ProgramNumber], t.entryCount = formats, t.entryCount+1+len(formats)
}

func (t *programTables) removeProgram(current *table, number uint16) {
	if formats, isKnown := current.formats[number]; isKnown {
		t.entryCount -= 1 + len(formats)
		delete(current.formats, number)
	}
}

// setPrograms keeps the PMT of each program that remains on its PID.
func (t *programTables) setPrograms(programs []*astits.PATProgram) {
	previous, listed := t.byPID, make(map[astits.PATProgram]bool)
	t.byPID, t.mapPIDs = map[uint16]*table{patPID: previous[patPID]}, nil
	for _, program := range programs[:min(len(programs), maxProgramCount)] {
		listed[*program] = true
		if pid := program.ProgramMapID; program.ProgramNumber != 0 && !t.isTablePID(pid) { // Number 0 is the network table.
			t.mapPIDs = append(t.mapPIDs, pid)
			if t.byPID[pid] = previous[pid]; previous[pid] == nil {
				t.byPID[pid] = &table{formats: make(map[uint16]map[uint16]trackFormat)}
			}
			if !t.hasHadTable(pid) {
				t.nextCounters[pid] = 0
			}
		}
	}
	for pid, current := range previous {
		for number := range current.formats {
			if !t.isTablePID(pid) || !listed[astits.PATProgram{ProgramMapID: pid, ProgramNumber: number}] {
				t.removeProgram(current, number)
				current.latest, current.section = nil, nil
			}
		}
	}
}

func (t *programTables) hasHadTable(pid uint16) bool {
	_, isKnown := t.nextCounters[pid]
	return isKnown
}

// findProgram returns the tracks of the first program that has the track pid, by PID.
func (t *programTables) findProgram(pid uint16) map[uint16]trackFormat {
	for _, mapPID := range t.mapPIDs {
		programs := t.byPID[mapPID].formats
		for _, number := range slices.Sorted(maps.Keys(programs)) {
			if _, hasTrack := programs[number][pid]; hasTrack {
				return programs[number]
			}
		}
	}
	return nil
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
				t.nextCounters[pid]++
			}
			next.setCounter(t.nextCounters[pid] - 1)
		}
	}
}

func hasRegistration(descriptors []*astits.Descriptor, identifiers ...string) bool {
	return slices.ContainsFunc(descriptors, func(descriptor *astits.Descriptor) bool {
		return descriptor.Registration != nil && slices.Contains(identifiers, string(binary.BigEndian.AppendUint32(nil, descriptor.Registration.FormatIdentifier)))
	})
}

func isPrivateAudio(stream *astits.PMTElementaryStream, isBluRay bool) bool {
	// ATSC and Blu-ray assign these stream types to PCM, AC-3, DTS, TrueHD and E-AC-3. Outside Blu-ray, one is that of cues.
	const firstAudioType, lastAudioType = 0x80, 0x87
	const tagDTS, tagAAC = 0x7B, 0x7C
	if stream.StreamType >= firstAudioType && stream.StreamType <= lastAudioType {
		return isBluRay || stream.StreamType != astits.StreamTypeSCTE35
	}
	return hasRegistration(stream.ElementaryStreamDescriptors, "Opus", "AC-3", "EAC3", "AC-4", "BSSD", "DTS1", "DTS2", "DTS3") ||
		slices.ContainsFunc(stream.ElementaryStreamDescriptors, func(descriptor *astits.Descriptor) bool {
			return slices.Contains([]uint8{astits.DescriptorTagAC3, astits.DescriptorTagEnhancedAC3, tagDTS, tagAAC}, descriptor.Tag)
		})
}

func identifyPrivateCodec(stream *astits.PMTElementaryStream) string {
	const opusExtensionTag = 0x80
	if hasRegistration(stream.ElementaryStreamDescriptors, "AV01") {
		return "AV1"
	} else if stream.StreamType == astits.StreamTypePrivateData && hasRegistration(stream.ElementaryStreamDescriptors, "AC-3") {
		return "AC-3"
	}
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
