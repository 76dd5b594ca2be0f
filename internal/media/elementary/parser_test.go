package elementary

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

// The number in a name is the ID of the set, or that of the PPS of the slice.
const (
	sps0, sps1, largerSPS0   = "\x67\x42\xC0\x1E\xDA\x7A", "\x67\x42\xC0\x1E\x56\x9E\x80", "\x67\x42\xC0\x1F\xDA\x7A"
	pps0, changedPPS0        = "\x68\xCE", "\x68\xEE"
	pps1OfSPS0, pps1OfSPS1   = "\x68\x53\x80", "\x68\x48\xE0"
	keyframe0, keyframe1     = "\x65\x88\x84", "\x65\x88\x41"
	picture0, laterSliceOfP0 = "\x41\x9A\x20", "\x41\x46\x88"
)

type frameRecorder struct {
	// frames has the units of each, with | between them.
	frames  []string
	times   []time.Duration
	formats map[*Format]bool
	losses  []Track
}

func (r *frameRecorder) WriteFrame(frame Frame) error {
	if r.formats == nil {
		r.formats = make(map[*Format]bool)
	}
	r.frames, r.times, r.formats[frame.Format] = append(r.frames, string(bytes.Join(frame.Units, []byte("|")))), append(r.times, frame.PTS), true
	return nil
}

func (r *frameRecorder) MarkLoss(track Track, _ string) error {
	r.losses = append(r.losses, track)
	return nil
}

func joinUnits(units ...string) string { return strings.Join(units, "|") }

func TestFramesHaveTheParameterSetsThatTheyUse(t *testing.T) {
	first := joinUnits(sps0, pps0, keyframe0)
	for name, test := range map[string]struct {
		input, expected []string
		formatCount     int
	}{
		"PPS between keyframes": {[]string{first, joinUnits(changedPPS0, picture0), keyframe0}, []string{first, joinUnits(changedPPS0, picture0), joinUnits(sps0, changedPPS0, keyframe0)}, 1},
		"one of two repeated":   {[]string{joinUnits(sps0, pps0, pps1OfSPS0, keyframe0), first}, []string{joinUnits(sps0, pps0, pps1OfSPS0, keyframe0), joinUnits(sps0, pps0, pps1OfSPS0, first)}, 1},
		"other IDs":             {[]string{first, joinUnits(sps1, pps1OfSPS1, keyframe1), keyframe0}, []string{first, joinUnits(sps1, pps1OfSPS1, keyframe1), first}, 1},
		"other SPS":             {[]string{first, joinUnits(largerSPS0, keyframe0)}, []string{first, joinUnits(largerSPS0, pps0, largerSPS0, keyframe0)}, 2},
	} {
		parser, recorder := NewNALParser(false), new(frameRecorder)
		for index, frame := range test.input {
			var data []byte
			for unit := range strings.SplitSeq(frame, "|") {
				data = append(binary.BigEndian.AppendUint32(data, uint32(len(unit))), unit...)
			}
			if err := parser.ParsePayload(Payload{Data: data, DTS: time.Duration(index) * time.Second}, recorder); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(recorder.frames, test.expected) || len(recorder.formats) != test.formatCount {
			t.Errorf("%s: frames = %q in %d formats, expected %q in %d", name, recorder.frames, len(recorder.formats), test.expected, test.formatCount)
		}
	}
}

func TestPictureTakesTheTimestampOfItsSliceIfThatOfItsSetsIsArbitrary(t *testing.T) {
	parser, recorder := NewByteStreamParser(false), new(frameRecorder)
	for _, payload := range []struct {
		units string
		time  time.Duration
	}{{joinUnits(sps0, pps0), 0}, {keyframe0, 7}, {picture0, 8}, {laterSliceOfP0, 8}, {picture0, 9}} {
		data := startCode + strings.ReplaceAll(payload.units, "|", startCode)
		if err := parser.ParsePayload(Payload{Data: []byte(data), DTS: payload.time, PTS: payload.time}, recorder); err != nil {
			t.Fatal(err)
		}
	}
	expected := []string{joinUnits(sps0, pps0, keyframe0), joinUnits(picture0, laterSliceOfP0), picture0}
	if err := parser.EndInput(true, recorder); err != nil || !slices.Equal(recorder.frames, expected) || !slices.Equal(recorder.times, []time.Duration{7, 8, 9}) {
		t.Errorf("frames = %q at %v with the error %v, expected %q at 7, 8 and 9", recorder.frames, recorder.times, err, expected)
	}
}

func TestAudioResynchronizesAfterOtherBytes(t *testing.T) {
	for name, test := range map[string]struct {
		parser *FramedAudioParser
		frame  string
	}{
		"AAC Main": {NewADTSParser(), "\xFF\xF1\x0C\x80\x02\x1F\xFC123456789"},
		"MPEG 2.5": {NewMPEGAudioParser(), "\xFF\xE3\x18\xC0" + strings.Repeat("1", 68)},
		"layer 1":  {NewMPEGAudioParser(), "\xFF\xFF\x14\xC0" + strings.Repeat("1", 28)},
	} {
		recorder := new(frameRecorder)
		for _, data := range []string{test.frame[5:] + test.frame + test.frame[:9], test.frame[9:] + "\x00\x00" + test.frame, "damaged bytes" + test.frame} {
			if err := test.parser.ParsePayload(Payload{Data: []byte(data)}, recorder); err != nil {
				t.Fatal(err)
			}
		}
		if len(recorder.frames) != 4 || !slices.Equal(recorder.losses, []Track{{}, {}}) {
			t.Errorf("%s: %d frames and the losses %v, expected 4, and two of the audio", name, len(recorder.frames), recorder.losses)
		}
	}
}

func TestAudioWithoutAnyFrameIsRefused(t *testing.T) {
	if err := NewADTSParser().ParsePayload(Payload{Data: bytes.Repeat([]byte("LATM"), maxUnrecognizedBytes)}, new(frameRecorder)); !errors.Is(err, ErrUnsupportedCodec) {
		t.Errorf("error = %v, expected %v", err, ErrUnsupportedCodec)
	}
}

// The first byte of each payload has its size and whether it has a timestamp.
func FuzzParsers(f *testing.F) {
	for kind := range uint8(9) {
		f.Add(kind, []byte("\x1A"+startCode+sps0+startCode+pps0+startCode+keyframe0+"\x86"+startCode+picture0+"\x10\xFF\xF1\x0C\x80\x02\x1F\xFC123456789"))
	}
	f.Fuzz(func(t *testing.T, kind uint8, input []byte) {
		parsers := []interface{ ParsePayload(Payload, Sink) error }{
			NewByteStreamParser(false), NewByteStreamParser(true), NewNALParser(false), NewNALParser(true),
			NewADTSParser(), NewMPEGAudioParser(), NewAC3Parser(), NewTransportOpusParser(), new(AACParser),
		}
		parser, recorder := parsers[int(kind)%len(parsers)], new(frameRecorder)
		for err := error(nil); err == nil && len(input) > 0; {
			size, hasHighBit := min(1+int(input[0]&0x7F), len(input)), input[0]&0x80 != 0
			payload := Payload{Data: input[1:size], DTS: -time.Duration(len(input)), PTS: -time.Duration(len(input))}
			if streamParser, isStream := parser.(StreamParser); !isStream && hasHighBit {
				err = parser.(Parser).SetConfiguration(payload.Data)
			} else if payload.IsUntimed = hasHighBit; isStream && size == 1 {
				err = streamParser.EndInput(hasHighBit, recorder)
			} else {
				err = parser.ParsePayload(payload, recorder)
			}
			input = input[size:]
		}
		if slices.Contains(recorder.frames, "") {
			t.Error("a frame is empty")
		}
	})
}
