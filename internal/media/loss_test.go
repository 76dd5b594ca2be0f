package media_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestCutterMarksLostPackets(t *testing.T) {
	const datagramSize = 7 * packetSize
	input := encodeMPEGTS(t, 12)
	for start := 10 * datagramSize; start < len(input)/2; start += datagramSize {
		for _, size := range []int{datagramSize, 30 * datagramSize} {
			segments, err := cutSegments(slices.Concat(input[:start], input[start+size:]), 2*time.Second)
			if err != nil || !slices.ContainsFunc(segments, func(segment media.Segment) bool { return segment.Discontinuity }) {
				t.Errorf("the loss of %d bytes at offset %d gives no discontinuity, error %v", size, start, err)
			}
		}
	}
}

func TestCutterMarksALossThatOnlyAPartialPacketShows(t *testing.T) {
	input := encodeMPEGTS(t, 6, "-an", "-g", "999", "-pat_period", "100", "-sdt_period", "100")
	segments, err := cutSegments(slices.Concat(input[:50*packetSize], []byte("tail"), input[82*packetSize:]), 2*time.Second)
	if err != nil || len(segments) != 2 || !segments[1].Discontinuity {
		t.Errorf("%d segments and the error %v, expected a second one with a discontinuity", len(segments), err)
	}
}

// listUnmarkedLosses removes 16 or 32 packets at each position of input, which has one track, and returns the positions without a mark.
func listUnmarkedLosses(t *testing.T, input []byte, positions ...int) (unmarked []int) {
	for _, position := range positions {
		for _, count := range []int{16, 32} {
			segments, err := cutSegments(slices.Concat(input[:position*packetSize], input[(position+count)*packetSize:]), time.Minute)
			if err != nil {
				t.Fatal(err)
			} else if len(segments) != 2 || !segments[1].Discontinuity {
				unmarked = append(unmarked, position)
			}
		}
	}
	return unmarked
}

func TestCutterMarksALossOfAMultipleOf16Packets(t *testing.T) {
	for _, options := range []string{"-an", "-an -bf 0", "-vn -c:a mp2 -b:a 192k", "-an -c:v mpeg2video -omit_video_pes_length 0 -g 1"} {
		input := encodeMPEGTS(t, 6, strings.Fields("-g 999 -pat_period 100 -sdt_period 100 "+options)...)
		if unmarked := listUnmarkedLosses(t, input, 50, 57, 71, 100); unmarked != nil {
			t.Errorf("%s: the losses at the packets %v have no discontinuity", options, unmarked)
		}
	}
}

func TestCutterMarksNoLossAtAVariableFrameRate(t *testing.T) {
	input := encodeMPEGTS(t, 6, "-vf", "select='lt(mod(t,1),0.5)'", "-fps_mode", "vfr")
	if segments, err := cutSegments(input, time.Minute); err != nil || len(segments) != 1 {
		t.Errorf("%d segments and the error %v, expected one segment", len(segments), err)
	}
}

func TestCutterMarksALossInsideAFrameWithoutALength(t *testing.T) {
	input := encodeMPEGTS(t, 1, "-an", "-s", "1280x720", "-crf", "1", "-pat_period", "100", "-sdt_period", "100")
	unmarked := listUnmarkedLosses(t, input, 20)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if unmarked != nil {
			t.Error("the loss of 16 packets of the first frame has no discontinuity")
		}
	})
}

func TestCutterIgnoresAUnitStartWithoutAPayload(t *testing.T) {
	original := encodeMPEGTS(t, 6)
	var input []byte
	for packet := range slices.Chunk(original, packetSize) {
		input = append(input, packet...)
		if pid, isUnitStart, _ := parsePacket(packet); isUnitStart && pid >= firstTrackPID && pid < firstMapPID {
			input = append(input, packet[0], packet[1], packet[2], 0x20|packet[3]&0x0F, packetSize-5, 0)
			input = append(input, strings.Repeat("\xFF", packetSize-6)...)
		}
	}
	actual, expected := cutWithoutLoss(t, input), cutWithoutLoss(t, original)
	if !slices.EqualFunc(actual, expected, func(a, b media.Segment) bool { return a.Duration == b.Duration && a.Discontinuity == b.Discontinuity }) {
		t.Errorf("the %d segments differ in duration or discontinuity from the %d of the input without those packets", len(actual), len(expected))
	}
}
