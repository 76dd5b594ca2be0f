package rtmp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"golang.org/x/crypto/cryptobyte"

	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	typeAggregate message.Type = 22
	// maxDataRate and maxAudioDataRate separate the kbit/s of the FLV specification from the bit/s that some encoders state.
	maxDataRate      = 100000
	maxAudioDataRate = 640
)

// tagParser converts the messages of a publishing encoder to frames. A track exists from its first message on.
type tagParser struct {
	sink         ingress.Sink
	video, audio track
	// position is the latest timestamp in milliseconds, without wraps.
	position int64
}

// track is the first track of one kind that the encoder has sent. Other track IDs are ignored.
type track struct {
	id     uint8
	codec  fourCC
	parser elementary.Parser
}

func (p *tagParser) parseMessage(raw rawMessage) error {
	switch raw.messageType {
	case message.TypeVideo:
		return p.parseMedia(&p.video, raw, parseVideoHeader)
	case message.TypeAudio:
		return p.parseMedia(&p.audio, raw, parseAudioHeader)
	case message.TypeAbortMessage:
		return p.sink.MarkLoss()
	case typeAggregate:
		return p.parseAggregate(raw)
	case message.TypeDataAMF0, message.TypeDataAMF3:
		// Without the video's bitrate, the sum says nothing.
		if videoRate := findDataRate(raw.body, "videodatarate"); videoRate > 0 {
			p.sink.DeclareBitrate(int64(1000 * (videoRate + min(findDataRate(raw.body, "audiodatarate"), maxAudioDataRate))))
		}
	}
	return nil
}

// findDataRate returns the numeric AMF0 property name in metadata, or 0. It decodes no other property, so
// their types and sizes do not matter.
func findDataRate(metadata []byte, name string) float64 {
	_, value, _ := bytes.Cut(metadata, fmt.Appendf(nil, "\x00%c%s\x00", len(name), name))
	if len(value) < 8 {
		return 0
	}
	if rate := math.Float64frombits(binary.BigEndian.Uint64(value)); rate > 0 && rate <= maxDataRate {
		return rate
	}
	return 0
}

// parseAggregate takes a sequence of FLV tags, whose timestamps count from that of raw.
func (p *tagParser) parseAggregate(raw rawMessage) error {
	const headerSize, trailerSize = 11, 4
	var firstTimestamp uint32
	for input := cryptobyte.String(raw.body); !input.Empty(); input.Skip(min(trailerSize, len(input))) {
		var header, body []byte
		isFirst := len(input) == len(raw.body)
		if !input.ReadBytes(&header, headerSize) || !input.ReadBytes(&body, int(readUint24(header[1:]))) || message.Type(header[0]) == typeAggregate {
			return p.sink.MarkLoss()
		}
		timestamp := uint32(header[7])<<24 | readUint24(header[4:])
		if isFirst {
			firstTimestamp = timestamp
		}
		if err := p.parseMessage(rawMessage{message.Type(header[0]), raw.timestamp + timestamp - firstTimestamp, body}); err != nil {
			return err
		}
	}
	return nil
}

func (p *tagParser) parseMedia(target *track, raw rawMessage, parseHeader func(*cryptobyte.String) (tagHeader, bool)) error {
	input := cryptobyte.String(raw.body)
	if input.Empty() {
		return nil
	}
	header, isValid := parseHeader(&input)
	for isValid && header.content != contentOther && !input.Empty() {
		var body trackBody
		if body, isValid = header.readTrackBody(&input); !isValid || (target.parser != nil && body.trackID != target.id) {
			continue
		}
		if target.parser == nil || target.codec != body.codec {
			if *target = (track{id: body.trackID, codec: body.codec, parser: newParser(body.codec)}); target.parser == nil {
				return fmt.Errorf("RTMP track has the codec %q: %w", body.codec[:], elementary.ErrUnsupportedCodec)
			}
		}
		if header.content == contentConfiguration {
			return target.parser.SetConfiguration(body.data)
		}
		p.position += int64(int32(raw.timestamp-uint32(p.position)) << 1 >> 1) // ffmpeg wraps at 31 bits, and others at 32.
		dts := time.Duration(p.position) * time.Millisecond
		return target.parser.ParsePayload(elementary.Payload{Data: body.data, DTS: dts, PTS: dts + body.compositionTime, HasKeyframeFlag: header.isKeyframe}, p.sink)
	}
	if !isValid {
		return p.sink.MarkLoss()
	}
	return nil
}

// newParser returns nil for an unsupported codec.
func newParser(codec fourCC) elementary.Parser {
	switch string(codec[:]) {
	case codecH264:
		return &elementary.NALParser{}
	case codecHEVC:
		return &elementary.NALParser{IsHEVC: true}
	case "av01":
		return &elementary.AV1Parser{}
	case codecAAC:
		return &elementary.AACParser{}
	case codecMP3:
		return elementary.NewMPEGAudioParser()
	case "ac-3":
		return elementary.NewAC3Parser()
	case "Opus":
		return &elementary.OpusParser{}
	}
	return nil
}
