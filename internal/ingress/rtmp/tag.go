package rtmp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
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
	sink   ingress.Sink
	tracks map[elementary.Track]*track
	// position is the latest timestamp of any track in milliseconds, without wraps.
	position int64
}

// track is the elementary.Sink of its parser.
type track struct {
	ingress.Sink
	id     uint8
	isUsed bool
	codec  fourCC
	parser elementary.Parser
	// position is that of this track, whose clock may have another origin.
	position int64
}

func (t *track) WriteFrame(frame elementary.Frame) error {
	frame.TrackID = t.id
	return t.Sink.WriteFrame(frame)
}

func (t *track) MarkLoss(name elementary.Track, cause string) error {
	name.ID = t.id
	return t.Sink.MarkLoss(name, cause)
}

// markLoss marks the used tracks of the kinds in isVideo.
func (p *tagParser) markLoss(cause string, isVideo ...bool) error {
	for name, target := range p.tracks {
		if target.isUsed && slices.Contains(isVideo, name.IsVideo) {
			if err := p.sink.MarkLoss(name, cause); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *tagParser) parseMessage(raw rawMessage) error {
	switch raw.messageType {
	case message.TypeVideo:
		return p.parseMedia(true, raw, parseVideoHeader)
	case message.TypeAudio:
		return p.parseMedia(false, raw, parseAudioHeader)
	case message.TypeAbortMessage:
		return p.markLoss("the encoder has aborted a message", true, false)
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
			return p.markLoss("an aggregate message is malformed", true, false)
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

func (p *tagParser) parseMedia(isVideo bool, raw rawMessage, parseHeader func(*cryptobyte.String) (tagHeader, bool)) error {
	input := cryptobyte.String(raw.body)
	if input.Empty() {
		return nil
	}
	header, isValid := parseHeader(&input)
	for isValid && header.content != contentOther && !input.Empty() {
		var body trackBody
		if body, isValid = header.readTrackBody(&input); !isValid {
			break
		}
		target, err := p.openTrack(elementary.Track{IsVideo: isVideo, ID: body.trackID}, body.codec)
		switch {
		case err != nil, !target.isUsed:
		case header.content == contentConfiguration:
			err = target.parser.SetConfiguration(body.data)
		default:
			target.position += int64(int32(raw.timestamp-uint32(target.position)) << 1 >> 1) // ffmpeg wraps at 31 bits, and others at 32.
			p.position = target.position
			dts := time.Duration(p.position) * time.Millisecond
			err = target.parser.ParsePayload(elementary.Payload{Data: body.data, DTS: dts, PTS: dts + body.compositionTime, HasKeyframeFlag: header.isKeyframe}, target)
		}
		if err != nil {
			return err
		}
	}
	if !isValid {
		return p.markLoss("a media message has a malformed header", isVideo)
	}
	return nil
}

// openTrack returns the track with name, whose parser is one for codec if the track is used.
func (p *tagParser) openTrack(name elementary.Track, codec fourCC) (_ *track, err error) {
	target := p.tracks[name]
	if target == nil {
		target = &track{Sink: p.sink, id: name.ID, position: p.position}
		if target.isUsed, err = p.sink.DeclareTrack(name); err != nil {
			return nil, err
		}
		p.tracks[name] = target
	}
	if target.isUsed && (target.parser == nil || target.codec != codec) {
		if target.codec, target.parser = codec, newParser(codec); target.parser == nil {
			return nil, fmt.Errorf("RTMP track has the codec %q: %w", codec[:], elementary.ErrUnsupportedCodec)
		}
	}
	return target, nil
}

// newParser returns nil for an unsupported codec.
func newParser(codec fourCC) elementary.Parser {
	switch string(codec[:]) {
	case codecH264:
		return elementary.NewNALParser(false)
	case codecHEVC:
		return elementary.NewNALParser(true)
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
