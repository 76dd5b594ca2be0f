package media

import (
	"maps"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// Limits of InspectFormat for MPEG-TS.
const (
	maxInspectedTablePackets = 16
	// maxInspectedTrackPackets is shared by all tracks. A track needs those up to its first picture or audio frame.
	maxInspectedTrackPackets = 2048
)

// audioHeaderSize covers the fields that identifyAudioCodec reads.
const audioHeaderSize = 6

// addMPEGTSTracks adds the audio and video tracks that have packets in body, in the order of their PIDs.
func (f *Format) addMPEGTSTracks(body []byte) {
	formats := readTrackFormats(body)
	tracks := make(map[uint16]*track)
	for packetCount := 0; len(formats) > 0 && len(body) >= packetSize; body = body[packetSize:] {
		next := packet(body[:packetSize])
		pid := next.getPID()
		format, isPending := formats[pid]
		if !isPending {
			continue
		}
		if packetCount++; packetCount > maxInspectedTrackPackets {
			return
		}
		if tracks[pid] == nil {
			tracks[pid] = &track{pid: pid, format: format}
		}
		if started, _ := tracks[pid].addPacket(next); started.isKeyframe {
			delete(formats, pid)
		}
	}
	for _, pid := range slices.Sorted(maps.Keys(tracks)) {
		f.addTrack(tracks[pid].identifyCodec())
	}
}

// readTrackFormats returns the audio and video tracks of the first complete program tables of body, by PID.
func readTrackFormats(body []byte) map[uint16]trackFormat {
	tables := newProgramTables()
	isMissing := func(pid uint16) bool { return tables.byPID[pid].latest == nil }
	for packetCount := 0; len(tables.mapPIDs) == 0 || slices.ContainsFunc(tables.mapPIDs, isMissing); body = body[packetSize:] {
		if len(body) < packetSize || body[0] != syncByte || packetCount == maxInspectedTablePackets {
			return nil
		}
		if next := packet(body[:packetSize]); tables.isTablePID(next.getPID()) {
			tables.addPacket(next)
			packetCount++
		}
	}
	formats := tables.listFormats()
	maps.DeleteFunc(formats, func(_ uint16, format trackFormat) bool { return format.getKind() == kindData })
	return formats
}

// identifyCodec requires that the latest PES packet of t is a keyframe.
func (t *track) identifyCodec() (codec string, width, height int) {
	switch {
	case t.format.streamType == astits.StreamTypeH264Video:
		var parameters h264.SPS
		if unit := t.scanner.sets.GetLatestSPS(); parameters.Unmarshal(unit) == nil {
			return formatH264Codec("avc1", unit), parameters.Width(), parameters.Height()
		}
	case t.format.streamType == astits.StreamTypeH265Video:
		const profileOffset = 3
		var parameters h265.SPS
		if unit := t.scanner.sets.GetLatestSPS(); parameters.Unmarshal(unit) == nil {
			return formatH265Codec("hvc1", skipBytes(h264.EmulationPreventionRemove(unit), profileOffset)), parameters.Width(), parameters.Height()
		}
	case t.kind == kindAudio && len(t.head) >= pesFixedHeaderSize:
		return identifyAudioCodec(readPadded(t.head, pesFixedHeaderSize+int(t.head[pesFixedHeaderSize-1]), audioHeaderSize)), 0, 0
	}
	return unknownCodec, 0, 0
}

// identifyAudioCodec uses the sync word of a frame, because one stream type covers several codecs.
func identifyAudioCodec(header []byte) string {
	const maxAC3BitstreamID, layer3ObjectType = 10, 34
	isMPEG, layerBits := header[0] == 0xFF && header[1]&0xE0 == 0xE0, header[1]>>1&3
	isDolby := header[0] == 0x0B && header[1] == 0x77
	switch {
	case isMPEG && layerBits == 0: // ADTS
		return formatMPEG4AudioCodec(header[2]>>6 + 1)
	case isMPEG:
		return formatMPEG4AudioCodec(layer3ObjectType + 1 - layerBits)
	case isDolby && header[5]>>3 <= maxAC3BitstreamID:
		return codecAC3
	case isDolby:
		return codecEAC3
	case header[0] == 0x7F && header[1]&0xE0 == 0xE0:
		return codecOpus
	}
	return unknownCodec
}
