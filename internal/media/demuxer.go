package media

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/asticode/go-astits"

	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	// maxVideoHoldTicks is how far the audio may advance alone before the last picture is written without its successor.
	maxVideoHoldTicks = ClockRate
	paddingStreamID   = 0xBE
)

// Demuxer converts MPEG-TS to the frames of one video and one audio track of a program.
type Demuxer struct {
	sink    elementary.TrackSink
	tables  *programTables
	tracks  [kindVideo + 1]*pesTrack
	partial []byte // The start of a transport packet.
	// skippedBytes counts the input since the last frame that belonged to no packet.
	skippedBytes int
	// position is the latest decode timestamp of any track, without wraps.
	position int64
}

// pesTrack follows the PES packets of one PID. They need not be aligned with frames.
type pesTrack struct {
	pid    uint16
	name   elementary.Track
	format trackFormat
	// parser is nil for an unsupported format.
	parser  elementary.StreamParser
	counter continuityCounter
	// position is the latest decode timestamp, without wraps.
	position int64
	// otherTicks is how far the other track has advanced since the latest packet of this one.
	otherTicks int64

	// The fields below describe the current PES packet. isInPacket is false while the track waits for the start of one.
	isInPacket bool
	// head has the bytes up to the transport packet that completes the header.
	head                []byte
	hasPassedHeader     bool
	hasRandomAccessFlag bool
	// totalBytes is 0 if the packet ends only where the next begins.
	receivedBytes, totalBytes int
	// endsWithStuffing is true if the latest transport packet was not full, which multiplexers allow only at the end of data.
	endsWithStuffing bool
}

// NewDemuxer returns a Demuxer that writes to sink.
func NewDemuxer(sink elementary.TrackSink) *Demuxer {
	return &Demuxer{sink: sink, tables: newProgramTables()}
}

// WriteInput takes the next bytes of the stream, which need not be whole packets. It does not retain input.
func (d *Demuxer) WriteInput(input []byte) (err error) {
	for len(input) > 0 && err == nil {
		switch {
		case len(d.partial) == 0 && input[0] != syncByte:
			skipped, _, _ := bytes.Cut(input, []byte{syncByte})
			if d.skippedBytes += len(skipped); d.skippedBytes > maxSkippedBytes {
				return fmt.Errorf("input has %d bytes outside transport packets, expected MPEG-TS (ffmpeg: -f mpegts)", d.skippedBytes)
			}
			input, err = input[len(skipped):], d.markAllTracks("input has bytes outside transport packets")
		case len(d.partial) == 0 && len(input) >= packetSize:
			input, err = input[packetSize:], d.addPacket(input[:packetSize])
		default:
			size := min(packetSize-len(d.partial), len(input))
			if d.partial, input = append(d.partial, input[:size]...), input[size:]; len(d.partial) == packetSize {
				next := d.partial
				d.partial = d.partial[:0]
				err = d.addPacket(next)
			}
		}
	}
	return err
}

// MarkLoss reports that bytes are missing before the next input. It discards the incomplete frames.
func (d *Demuxer) MarkLoss() error { return d.markAllTracks("packets are lost in the network") }

func (d *Demuxer) markAllTracks(cause string) error {
	d.partial = d.partial[:0]
	for _, source := range d.tracks {
		if source == nil {
			continue
		}
		source.counter = continuityCounter{}
		if err := d.markTrack(source, cause); err != nil {
			return err
		}
	}
	return nil
}

func (d *Demuxer) markTrack(source *pesTrack, cause string) error {
	if source.isInPacket = false; source.parser == nil {
		return nil
	}
	if err := source.parser.EndInput(false, d.sink); err != nil {
		return err
	}
	return d.sink.MarkLoss(source.name, cause)
}

// Flush writes the last video frame, if that is complete.
func (d *Demuxer) Flush() error {
	if video := d.tracks[kindVideo]; video != nil && video.parser != nil {
		return video.parser.EndInput(video.isPacketComplete(), d.sink)
	}
	return nil
}

func (t *pesTrack) isPacketComplete() bool {
	return t.isInPacket && t.receivedBytes >= t.totalBytes && (t.totalBytes > 0 || t.endsWithStuffing)
}

func (d *Demuxer) addPacket(next packet) error {
	pid := next.getPID()
	for _, source := range d.tracks {
		if source != nil && source.pid == pid {
			return d.addTrackPacket(source, next)
		}
	}
	if d.tables.isTablePID(pid) {
		if _, hasChanged := d.tables.addPacket(next); hasChanged && pid != patPID {
			return d.selectTracks()
		}
	}
	return nil
}

// selectTracks takes the supported track with the lowest PID of each kind, or else an unsupported one. The audio belongs
// to the program of the video.
func (d *Demuxer) selectTracks() error {
	formats, trackCount := d.tables.listFormats(), 0
	for _, format := range formats {
		if format.getKind() != kindData {
			trackCount++
		}
	}
	for _, kind := range []trackKind{kindVideo, kindAudio} {
		selected, previous := selectTrack(formats, kind), d.tracks[kind]
		if selected != nil {
			trackCount, formats = trackCount-1, d.tables.findProgram(selected.pid)
		}
		if selected != nil && previous != nil && selected.pid == previous.pid && selected.format == previous.format {
			continue
		}
		if kind == kindVideo {
			if err := d.Flush(); err != nil {
				return err
			}
		}
		if d.tracks[kind] = selected; selected != nil {
			selected.position = d.position
			if _, err := d.sink.DeclareTrack(selected.name); err != nil {
				return err
			}
		}
	}
	if trackCount > 0 {
		d.sink.ReportWarning(fmt.Sprintf("%d further tracks of MPEG-TS are ignored, because SRT carries one of video and one of audio", trackCount))
	}
	return nil
}

func selectTrack(formats map[uint16]trackFormat, kind trackKind) (selected *pesTrack) {
	for _, pid := range slices.Sorted(maps.Keys(formats)) {
		if format := formats[pid]; format.getKind() == kind {
			candidate := &pesTrack{pid: pid, name: elementary.Track{IsVideo: kind == kindVideo}, format: format, parser: newTransportParser(format)}
			if candidate.parser != nil {
				return candidate
			}
			selected = cmp.Or(selected, candidate)
		}
	}
	return selected
}

// newTransportParser returns nil for an unsupported format.
func newTransportParser(format trackFormat) elementary.StreamParser {
	switch format.streamType {
	case astits.StreamTypeH264Video, astits.StreamTypeH265Video:
		return elementary.NewByteStreamParser(format.streamType == astits.StreamTypeH265Video)
	case astits.StreamTypeAACAudio:
		return elementary.NewADTSParser()
	case astits.StreamTypeMPEG1Audio, astits.StreamTypeMPEG2Audio:
		return elementary.NewMPEGAudioParser()
	}
	if format.streamType == astits.StreamTypeAC3Audio || format.privateCodec == "AC-3" {
		return elementary.NewAC3Parser()
	} else if format.privateCodec == "Opus" {
		return elementary.NewTransportOpusParser()
	}
	return nil
}

func (d *Demuxer) addTrackPacket(source *pesTrack, next packet) error {
	payload := next.getPayload()
	if source.parser == nil { // Subtitles and cues in sections share stream types with audio.
		if next.isUnitStart() && bytes.HasPrefix(payload, []byte(startCode)) {
			return fmt.Errorf("MPEG-TS track %#x has the stream type %#02x (%v): %w",
				source.pid, uint8(source.format.streamType), source.format.streamType, elementary.ErrUnsupportedCodec)
		}
		return nil
	}
	continuity := source.counter.checkPacket(next)
	if continuity == packetRepeats {
		return nil
	}
	if continuity == packetFollowsLoss || (next.isUnitStart() && source.isInPacket && (source.receivedBytes < source.totalBytes || !source.hasPassedHeader)) {
		if err := d.markTrack(source, "a track of MPEG-TS lacks transport packets"); err != nil {
			return err
		}
	}
	if next.isUnitStart() {
		source.isInPacket, source.hasPassedHeader, source.hasRandomAccessFlag = true, false, next.hasRandomAccessFlag()
		source.head, source.receivedBytes, source.totalBytes = source.head[:0], 0, 0
	} else if !source.isInPacket {
		return nil
	}
	source.receivedBytes, source.endsWithStuffing, source.otherTicks = source.receivedBytes+len(payload), next.hasStuffing(), 0
	if source.hasPassedHeader {
		return d.passData(source, elementary.Payload{Data: payload, IsUntimed: true})
	}
	source.head = append(source.head, payload...)
	return d.parseHead(source)
}

func (d *Demuxer) parseHead(source *pesTrack) error {
	head := source.head
	switch {
	case len(head) < pesLengthEnd:
		return nil
	case !bytes.HasPrefix(head, []byte(startCode)):
		return d.markTrack(source, "a track of MPEG-TS has a malformed or scrambled PES packet")
	case head[len(startCode)] == paddingStreamID:
		source.isInPacket = false
		return nil
	case len(head) < pesFixedHeaderSize || len(head) < pesFixedHeaderSize+int(head[8]):
		return nil
	}
	pts, dts, hasTimestamps := parseTimestamps(head)
	data := head[pesFixedHeaderSize+int(head[8]):]
	source.totalBytes, source.hasPassedHeader, d.skippedBytes = readTotalBytes(head), true, 0
	if !hasTimestamps {
		return d.passData(source, elementary.Payload{Data: data, IsUntimed: true})
	}
	intervalTicks := subtractTimestamps(dts, source.position)
	source.position += intervalTicks
	d.position = source.position
	// A picture would otherwise stay in its parser for a whole pause of the video.
	if video := d.tracks[kindVideo]; video != nil && video != source && video.isPacketComplete() && intervalTicks > 0 && intervalTicks < maxVideoHoldTicks {
		if video.otherTicks += intervalTicks; video.otherTicks > maxVideoHoldTicks {
			if err := d.Flush(); err != nil {
				return err
			}
		}
	}
	return d.passData(source, elementary.Payload{
		Data: data, HasKeyframeFlag: source.hasRandomAccessFlag,
		DTS: convertTicks(source.position, ClockRate), PTS: convertTicks(source.position+subtractTimestamps(pts, dts), ClockRate),
	})
}

// passData takes the bytes after the PES header as they arrive. The PES length does not end them, because multiplexers
// let that of large video overflow. It omits the stuffing bytes with which some fill the last transport packet.
func (d *Demuxer) passData(source *pesTrack, payload elementary.Payload) error {
	if end := len(payload.Data) + source.totalBytes - source.receivedBytes; source.totalBytes > 0 && end >= 0 && end < len(payload.Data) &&
		bytes.Count(payload.Data[end:], []byte{0xFF}) == len(payload.Data)-end {
		payload.Data = payload.Data[:end]
	}
	return source.parser.ParsePayload(payload, d.sink)
}
