package srt

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
)

const firstSequenceNumber = int64(packet.MAX_SEQUENCENUMBER - 3)

func TestStreamIDForms(t *testing.T) {
	for _, streamID := range []string{
		"show.KEY", "live/show.KEY", "show.KEY#feedbackplay", "#!::r=show.KEY,m=publish#feedbackplay", "#!::r=show,s=KEY",
		"%23!::r=show.KEY", "#!::bmd_uuid=1f0e,bmd_name=ATEM 1.2,u=show.KEY",
	} {
		if actual, err := parseStreamID(streamID); actual != "show.KEY" {
			t.Errorf("key of %q = %q, %v", streamID, actual, err)
		}
	}
	for _, streamID := range []string{"#!::r=show.KEY,m=request", "#!::r=show"} {
		if _, err := parseStreamID(streamID); err == nil {
			t.Errorf("stream ID %q is accepted", streamID)
		}
	}
}

func encodeMPEGTS(t testing.TB, seconds int, options string) []byte {
	return mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(seconds, false), strings.Fields(options+" -f mpegts -")...)...)
}

// receiveDatagrams omits the datagram at lostIndex. The sequence numbers wrap.
func receiveDatagrams(input []byte, datagramSize, lostIndex int) (*ingresstest.Recorder, error) {
	recorder := ingresstest.NewRecorder()
	demuxer := media.NewDemuxer(recorder)
	ordered := window{sink: demuxer, nextNumber: firstSequenceNumber}
	for index, datagram := range slices.Collect(slices.Chunk(input, datagramSize)) {
		if index == lostIndex {
			continue
		} else if err := ordered.addPacket(wrapNumber(firstSequenceNumber+int64(index)).Val(), datagram, time.Now()); err != nil {
			return recorder, err
		}
	}
	for _, finish := range []func() error{func() error { return ordered.writeHeld(time.Now()) }, demuxer.Flush, recorder.Flush} {
		if err := finish(); err != nil {
			return recorder, err
		}
	}
	return recorder, nil
}

func decodeSegments(t *testing.T, recorder *ingresstest.Recorder) (frames []string) {
	for _, segment := range recorder.Segments {
		frames = append(frames, mediatest.DecodeFrames(t, segment.Body)...)
	}
	return frames
}

func TestEachCodecKeepsEveryFrame(t *testing.T) {
	for _, options := range []string{"-c:a mp2", "-c:a ac3", "-c:a libopus", "-c:a libmp3lame -ar 22050", "-output_ts_offset 95441"} {
		input := encodeMPEGTS(t, 3, options)
		recorder, err := receiveDatagrams(input, 1456, -1)
		if err != nil || recorder.DiscontinuityCount != 0 || !slices.Equal(decodeSegments(t, recorder), mediatest.DecodeFrames(t, input)) {
			t.Errorf("%s: frames differ, with %d discontinuities and the error %v", options, recorder.DiscontinuityCount, err)
		} else if codecs := media.InspectFormat(recorder.Segments[0].Body).Codecs; len(codecs) != 2 {
			t.Errorf("%s: codecs = %v, expected video and audio", options, codecs)
		}
	}
}

func TestUnplayableInputIsRefusedByName(t *testing.T) {
	for options, expected := range map[string]string{
		"-c:v mpeg2video": "expected H.264", "-af aformat=channel_layouts=5.1(side)": "custom channel layout", "-bsf:v filter_units=remove_types=7|8": "without parameter sets",
	} {
		if _, err := receiveDatagrams(encodeMPEGTS(t, 3, options), 1316, -1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", options, err, expected)
		}
	}
}

// A datagram has 16 packets, whose loss a continuity counter cannot show.
func TestLostDatagramIsMarkedAndDamagesNoFrame(t *testing.T) {
	input := encodeMPEGTS(t, 8, "-an -pat_period 100 -sdt_period 100")
	source := mediatest.DecodeFrames(t, input)
	for lostIndex := 4; lostIndex < 8; lostIndex++ {
		recorder, err := receiveDatagrams(input, 16*188, lostIndex)
		isDamaged := func(frame string) bool { return !slices.Contains(source, frame) }
		if err != nil || recorder.DiscontinuityCount != 1 || slices.ContainsFunc(decodeSegments(t, recorder), isDamaged) {
			t.Errorf("loss of datagram %d: a damaged frame, or %d discontinuities, or the error %v", lostIndex, recorder.DiscontinuityCount, err)
		}
	}
}

func FuzzInput(f *testing.F) {
	for _, options := range []string{"", "-c:a mp2 -b:a 32k", "-c:a libopus"} {
		f.Add("#!::r=a.b,m=publish", encodeMPEGTS(f, 1, "-t 0.2 -s 16x16 "+options))
	}
	f.Fuzz(func(t *testing.T, streamID string, input []byte) {
		if key, _ := parseStreamID(streamID); len(key) > len(streamID) {
			t.Errorf("key %q is longer than the stream ID %q", key, streamID)
		}
		recorder, _ := receiveDatagrams(input, 1316, -1)
		if slices.ContainsFunc(recorder.Segments, func(segment media.Segment) bool { return segment.Duration > media.MaxSegmentDuration }) {
			t.Error("a segment is longer than the cluster accepts")
		}
	})
}

func TestMissingPacketIsAwaitedForAsLongAsTheCallerCanRepeatIt(t *testing.T) {
	for latencyMilliseconds, expected := range map[uint16]time.Duration{0: time.Second, 120: time.Second, 3000: 3 * time.Second, 60000: 8 * time.Second} {
		c := &connection{peer: newPeer(1, func([]byte) {})}
		c.handshake.SRTHS = &packet.CIFHandshakeExtension{SendTSBPDDelay: latencyMilliseconds}
		if actual := c.acceptCaller(); actual != expected {
			t.Errorf("loss timeout at a latency of %d ms = %v, expected %v", latencyMilliseconds, actual, expected)
		}
	}
}
