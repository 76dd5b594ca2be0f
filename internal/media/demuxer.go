package media

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/asticode/go-astits"

	"bitlark.example/bitlark/internal/media/elementary"
)

// maxPESBytes is the size limit of one frame in a Demuxer.
const maxPESBytes = 8 << 20

// Demuxer converts MPEG-TS to the frames of its first video and its first audio track.
type Demuxer struct {
	sink    elementary.Sink
	tables  *programTables
	tracks  [kindVideo + 1]*pesTrack
	partial []byte // The start of a transport packet.
	// skippedBytes counts the input since the last frame that belonged to no packet.
	skippedBytes int
	// position is the latest decode timestamp of any track, without wraps.
	position int64
}

// pesTrack assembles the PES packets of one PID.
type pesTrack struct {
	pid     uint16
	format  trackFormat
	parser  elementary.Parser
	counter continuityCounter
	// data is the current PES packet. It is empty while the track waits for the start of one.
	data                []byte
	hasRandomAccessFlag bool
	// endsWithStuffing is true if the latest transport packet was not full, which multiplexers allow only at the end of data.
	endsWithStuffing bool
}

// NewDemuxer returns a Demuxer that writes to sink.
func NewDemuxer(sink elementary.Sink) *Demuxer {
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
			input, err = input[len(skipped):], d.MarkLoss()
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
func (d *Demuxer) MarkLoss() error {
	d.partial = d.partial[:0]
	for _, source := range d.tracks {
		if source != nil {
			source.data, source.counter = source.data[:0], continuityCounter{}
		}
	}
	if audio := d.tracks[kindAudio]; audio != nil { // Its parser may have the start of a frame.
		audio.parser = newTransportParser(audio.format)
	}
	return d.sink.MarkLoss()
}

// Flush writes the last video frame, if that is complete.
func (d *Demuxer) Flush() error {
	if video := d.tracks[kindVideo]; video != nil && video.endsWithStuffing {
		return d.finishPES(video)
	}
	return nil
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

// selectTracks takes the supported track with the lowest PID of each kind. It fails if a kind has only other tracks.
func (d *Demuxer) selectTracks() error {
	formats, previous := d.tables.listFormats(), d.tracks
	clear(d.tracks[:])
	for _, pid := range slices.Sorted(maps.Keys(formats)) {
		format, kind := formats[pid], kindAudio
		if format.streamType.IsVideo() {
			kind = kindVideo
		} else if !format.streamType.IsAudio() && !format.isPrivateAudio {
			continue
		}
		if d.tracks[kind] != nil && d.tracks[kind].parser != nil {
			continue
		}
		if d.tracks[kind] = previous[kind]; previous[kind] == nil || previous[kind].pid != pid || previous[kind].format != format {
			d.tracks[kind] = &pesTrack{pid: pid, format: format, parser: newTransportParser(format)}
		}
	}
	for _, source := range d.tracks {
		if source != nil && source.parser == nil {
			return fmt.Errorf("MPEG-TS track %#x has the stream type %#02x (%v): %w",
				source.pid, uint8(source.format.streamType), source.format.streamType, elementary.ErrUnsupportedCodec)
		}
	}
	return nil
}

// newTransportParser returns nil for an unsupported format.
func newTransportParser(format trackFormat) elementary.Parser {
	switch format.streamType {
	case astits.StreamTypeH264Video, astits.StreamTypeH265Video:
		return &elementary.NALParser{IsAnnexB: true, IsHEVC: format.streamType == astits.StreamTypeH265Video}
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
	switch source.counter.checkPacket(next) {
	case packetRepeats:
		return nil
	case packetFollowsLoss:
		if err := d.MarkLoss(); err != nil {
			return err
		}
		source.counter.checkPacket(next)
	}
	payload := next.getPayload()
	if next.isUnitStart() {
		if err := d.finishPES(source); err != nil {
			return err
		}
		source.hasRandomAccessFlag = next.hasRandomAccessFlag()
	} else if len(source.data) == 0 {
		return nil
	}
	source.data, source.endsWithStuffing = append(source.data, payload...), next.hasStuffing()
	if len(source.data) > maxPESBytes {
		return fmt.Errorf("MPEG-TS track %#x has a frame of over %d bytes", source.pid, maxPESBytes)
	}
	if len(source.data) >= pesLengthEnd {
		if length := int(binary.BigEndian.Uint16(source.data[pesLengthEnd-2:])); length > 0 && len(source.data) >= pesLengthEnd+length {
			source.data = source.data[:pesLengthEnd+length]
			return d.finishPES(source)
		}
	}
	return nil
}

func (d *Demuxer) finishPES(source *pesTrack) error {
	data := source.data
	if source.data = data[:0]; len(data) == 0 {
		return nil
	}
	if len(data) < pesFixedHeaderSize || !bytes.HasPrefix(data, []byte(startCode)) || len(data) < pesFixedHeaderSize+int(data[8]) ||
		len(data) < pesLengthEnd+int(binary.BigEndian.Uint16(data[pesLengthEnd-2:])) {
		return d.MarkLoss()
	}
	pts, dts, hasTimestamps := parseTimestamps(data)
	if !hasTimestamps {
		return fmt.Errorf("MPEG-TS track %#x has a PES packet without a timestamp, expected one on each", source.pid)
	}
	d.position, d.skippedBytes = d.position+subtractTimestamps(dts, d.position), 0
	return source.parser.ParsePayload(elementary.Payload{
		Data: data[pesFixedHeaderSize+int(data[8]):], HasKeyframeFlag: source.hasRandomAccessFlag,
		DTS: convertTicks(d.position, ClockRate), PTS: convertTicks(d.position+subtractTimestamps(pts, dts), ClockRate),
	}, d.sink)
}
