package rtmp

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/media"
)

const (
	firstSPS, secondSPS, pps, sei = "\x67\x42\xC0\x1E\xDA\x7A", "\x67\x42\xC0\x1F\xDA\x7A", "\x68\xCE", "\x06\x05\x01\xAA\x80"
	videoConfiguration            = "\x01\x42\xC0\x1E\xFF\xE1\x00\x06" + firstSPS + "\x01\x00\x02" + pps
	frameCount                    = 150
)

// scriptedSocket has a fixed input.
type scriptedSocket struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (s *scriptedSocket) Read(buffer []byte) (int, error)  { return s.input.Read(buffer) }
func (s *scriptedSocket) Write(buffer []byte) (int, error) { return s.output.Write(buffer) }
func (s *scriptedSocket) SetReadDeadline(time.Time) error  { return nil }
func (s *scriptedSocket) SetWriteDeadline(time.Time) error { return nil }

// generator writes 6 s of RTMP, independently of the code under test. The zero value has no quirk.
type generator struct {
	firstTimestamp, clearedBits                                  uint32
	omitsRepeatedTimestamp, usesHighChunkStream, usesAMF3        bool
	usesAggregates, hasEmptyConfiguration, changesSPS, splitsSEI bool
	firstAudioIndex                                              int
	wrapVideo                                                    func(frameType byte, units string) string
	writePrelude                                                 func(*generator)
	expectedDiscontinuities, expectedOtherFrames                 int
	expectedBitrateBps                                           int64

	output []byte
}

func encodeInteger(value, size int) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(value))[4-size:])
}

func prefixLength(size int, content string) string {
	return encodeInteger(len(content), size) + content
}

func encodeAMF(values ...any) string {
	encoded, _ := amf0.Data(values).Marshal() // The tests use only valid types.
	return string(encoded)
}

// writeMessage uses one chunk stream for all types, as cameras do.
func (g *generator) writeMessage(messageType byte, offset int, body string) {
	timestamp, id, extended := int((g.firstTimestamp+uint32(offset))&^g.clearedBits), []byte{4}, ""
	if g.usesHighChunkStream {
		id = []byte{1, 7, 2}
	}
	if timestamp >= 0xFFFFFF {
		timestamp, extended = 0xFFFFFF, encodeInteger(timestamp, 4)
	}
	text := string(id) + encodeInteger(timestamp, 3) + encodeInteger(len(body), 3) + string([]byte{messageType, 1, 0, 0, 0}) + extended
	if id[0] |= 0xC0; g.omitsRepeatedTimestamp {
		extended = ""
	}
	for ; len(body) > 128; body = body[128:] {
		text += body[:128] + string(id) + extended
	}
	g.output = append(g.output, text+body...)
}

func (g *generator) writeCommand(values ...any) {
	if g.usesAMF3 {
		g.writeMessage(17, 0, "\x00"+encodeAMF(values...))
	} else {
		g.writeMessage(20, 0, encodeAMF(values...))
	}
}

func (g *generator) writeVideo(index int) {
	frameType, units := byte(0x20), prefixLength(4, "\x41"+strings.Repeat("\x9A", 300))
	if index%25 == 0 {
		frameType, units = 0x10, prefixLength(4, "\x65\x88\x84")
		if g.changesSPS && index >= 75 {
			units = prefixLength(4, secondSPS) + prefixLength(4, pps) + units
		} else if g.hasEmptyConfiguration {
			units = prefixLength(4, firstSPS) + prefixLength(4, pps) + units
		}
	}
	if g.splitsSEI {
		g.writeMessage(9, 40*index, "\x17\x01\x00\x00\x00"+prefixLength(4, sei))
	}
	body := string([]byte{frameType | 7, 1, 0, 0, 0}) + units
	if g.wrapVideo != nil {
		body = g.wrapVideo(frameType|0x80, units)
	}
	if g.usesAggregates {
		g.writeMessage(22, 40*index, "\x09"+encodeInteger(len(body), 3)+"\x00\x07\x07\x00\x00\x00\x00"+body+encodeInteger(11+len(body), 4))
	} else {
		g.writeMessage(9, 40*index, body)
	}
}

func (g *generator) generateInput() []byte {
	g.writeCommand("connect", 1.0, amf0.Object{{Key: "app", Value: "live"}})
	g.writeCommand("publish", 0.0, nil, "show.KEY?clientConfigId=1", "live")
	if g.writePrelude != nil {
		g.writePrelude(g)
	}
	configuration := videoConfiguration
	if g.hasEmptyConfiguration {
		configuration = ""
	}
	g.writeMessage(9, 0, "\x17\x00\x00\x00\x00"+configuration)
	for index := range frameCount {
		if g.writeVideo(index); index == g.firstAudioIndex {
			g.writeMessage(8, 40*index, "\xAF\x00\x13\x10")
		}
		if index >= g.firstAudioIndex {
			g.writeMessage(8, 40*index, "\xAF\x01\x21\x10")
		}
	}
	g.writeCommand("FCUnpublish", 2.0, nil)
	return g.output
}

func receiveInput(t *testing.T, input []byte) (key string, recorder *ingresstest.Recorder, err error) {
	random := strings.Repeat("random!!", 191)
	socket := &scriptedSocket{input: io.MultiReader(strings.NewReader("\x03"+"12345678"+random+strings.Repeat("\x00", 1536)), bytes.NewReader(input))}
	c, recorder := newConnection(socket), ingresstest.NewRecorder()
	if key, err = c.ReadStreamKey(); err == nil {
		err = c.ReceiveMedia(recorder)
	}
	if !strings.Contains(socket.output.String(), random) {
		t.Error("the handshake does not echo C1, which Streamlabs requires")
	}
	if err == nil {
		err = recorder.Flush()
	}
	return key, recorder, err
}

func listQuirks() map[string]generator {
	return map[string]generator{
		"no metadata":                {},
		"metadata without tracks":    {writePrelude: func(g *generator) { g.writeMessage(18, 0, encodeAMF("onMetaData", amf0.Object{})) }},
		"control on a media stream":  {writePrelude: func(g *generator) { g.writeMessage(1, 0, encodeInteger(128, 4)) }},
		"empty video message":        {writePrelude: func(g *generator) { g.writeMessage(9, 0, "") }},
		"audio after 1 s":            {firstAudioIndex: 25},
		"audio after 3 s":            {firstAudioIndex: 75, expectedDiscontinuities: 1},
		"extended timestamp":         {firstTimestamp: 0xFFFF00},
		"omitted extended timestamp": {firstTimestamp: 0xFFFF00, omitsRepeatedTimestamp: true},
		"timestamp wrap":             {firstTimestamp: 0xFFFFF800},
		"timestamp wrap at 31 bits":  {firstTimestamp: 0x7FFFF800, clearedBits: 1 << 31},
		"chunk stream above 63":      {usesHighChunkStream: true},
		"AMF3 commands":              {usesAMF3: true},
		"aggregates":                 {usesAggregates: true},
		"SEI apart from its frame":   {splitsSEI: true},
		"empty video configuration":  {hasEmptyConfiguration: true},
		"parameter sets that change": {changesSPS: true, expectedDiscontinuities: 1},
		"ModEx": {wrapVideo: func(first byte, units string) string {
			return string([]byte{first | 7, 2, 0, 0, 9, 3}) + "avc1" + units
		}},
		"ManyTracks": {wrapVideo: func(first byte, units string) string {
			return string([]byte{first | 6, 0x13}) + "avc1\x00" + prefixLength(3, units) + "\x01" + prefixLength(3, units)
		}, expectedOtherFrames: frameCount, writePrelude: func(g *generator) {
			g.writeMessage(9, 0, "\x96\x00avc1\x01"+videoConfiguration)
		}},
		"a track after the first frame": {wrapVideo: func(first byte, units string) string {
			return string([]byte{first | 6, 0x13}) + "avc1\x00" + prefixLength(3, units) + "\x01" + prefixLength(3, "other")
		}},
		"metadata with a date": {expectedBitrateBps: 2500e3, writePrelude: func(g *generator) {
			g.writeMessage(18, 0, encodeAMF("onMetaData")+"\x03\x00\x01d\x0B1234567800"+prefixLength(2, "videodatarate")+encodeAMF(2500.0)+"\x00\x00\x09")
		}},
	}
}

func TestEncoderQuirksLoseNoVideo(t *testing.T) {
	for name, g := range listQuirks() {
		t.Run(name, func(t *testing.T) {
			key, recorder, err := receiveInput(t, g.generateInput())
			if err != nil || key != "show.KEY" {
				t.Fatalf("key = %q, error = %v", key, err)
			}
			savedCount, duration := 0, time.Duration(0)
			for _, segment := range recorder.Segments {
				savedCount, duration = savedCount+media.CountVideoFrames(segment.Body).Frames, duration+segment.Duration
			}
			if savedCount != frameCount || duration != 6*time.Second || recorder.DiscontinuityCount != g.expectedDiscontinuities || recorder.BitrateBps != g.expectedBitrateBps {
				t.Fatalf("%d frames in %v, %d discontinuities, %d bit/s", savedCount, duration, recorder.DiscontinuityCount, recorder.BitrateBps)
			}
			if recorder.OtherFrameCount != g.expectedOtherFrames {
				t.Errorf("other renditions have %d frames, expected %d", recorder.OtherFrameCount, g.expectedOtherFrames)
			}
			if !bytes.Contains(recorder.Segments[len(recorder.Segments)-1].Body, []byte("\xFC\x21\x10")) || strings.HasPrefix(recorder.VideoFrames[1], sei) != g.splitsSEI {
				t.Error("the last segment lacks audio, or the second frame has the wrong SEI")
			}
		})
	}
}

func TestLargeConnectIsRefusedCheaply(t *testing.T) {
	input := append([]byte("\x03\x00\x00\x00\xA0\x00\x00\x14\x00\x00\x00\x00"), bytes.Repeat([]byte{5}, 10<<20)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := receiveInput(t, input)
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 256<<10 {
		t.Errorf("error = %v after %d allocated bytes, expected an error within 256 KiB", err, after.TotalAlloc-before.TotalAlloc)
	}
}

func FuzzConnection(f *testing.F) {
	for _, g := range listQuirks() {
		input := g.generateInput()
		f.Add(input[:1500])
	}
	for _, header := range []string{"\x09\x90hvc1", "\x09\x91av01\x0A\x02\x18\x0C", "\x08\x91Opus\xFC", "\x08\x2F\xFF\xFB\x10\x00", "\x08\x91ac-3\x0B\x77"} {
		g := generator{writePrelude: func(g *generator) { g.writeMessage(header[0], 0, header[1:]+strings.Repeat("\x00", 128)) }}
		f.Add(g.generateInput()[:900])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, recorder, _ := receiveInput(t, input)
		_ = recorder.Flush() // Malformed input may fail, but must not panic.
		for _, segment := range recorder.Segments {
			if len(segment.Body) == 0 || segment.Duration < media.MinSegmentDuration || segment.Duration > media.MaxSegmentDuration {
				t.Errorf("segment has %d bytes and %v, which the cluster rejects", len(segment.Body), segment.Duration)
			}
		}
	})
}
