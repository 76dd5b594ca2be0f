package media_test

import (
	"slices"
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

func TestCutterMarksALossOfAMultipleOf16Packets(t *testing.T) {
	input := encodeMPEGTS(t, 6, "-an", "-g", "999", "-pat_period", "100", "-sdt_period", "100")
	segments, err := cutSegments(slices.Concat(input[:50*packetSize], input[82*packetSize:]), 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if len(segments) != 2 || !segments[1].Discontinuity {
			t.Errorf("the loss of 32 video packets gives %d segments, expected a second one with a discontinuity", len(segments))
		}
	})
}
