package media_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
)

// countingReader returns one packet at a time, as a live encoder does.
type countingReader struct {
	input  []byte
	offset int
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	length, err := bytes.NewReader(r.input[r.offset:]).Read(buffer[:min(len(buffer), 188)])
	r.offset += length
	return length, err
}

func TestPartsLeaveBeforeTheirSegmentEnds(t *testing.T) {
	reader := &countingReader{input: encodeMPEGTS(t, 6, "-tune", "zerolatency")}
	emittedBytes, partCount, isFirst := 0, 0, true
	err := media.CutMPEGTS(reader, 2*time.Second, func(part media.Part) error {
		emittedBytes, partCount = emittedBytes+len(part.Body), partCount+1
		if part.Duration > 501*time.Millisecond || len(part.Body) == 0 || part.IsIndependent != isFirst {
			t.Errorf("part %d lasts %v, has %d bytes and IsIndependent %t", partCount, part.Duration, len(part.Body), part.IsIndependent)
		}
		if heldBytes := reader.offset - emittedBytes; heldBytes > len(reader.input)/24 {
			t.Errorf("%d bytes are read beyond part %d, expected at most those of 250ms", heldBytes, partCount)
		}
		isFirst = part.IsLast
		return nil
	}, func(string) {})
	if err != nil || partCount < 12 || partCount > 15 {
		t.Errorf("%d parts and error %v, expected 12 to 15", partCount, err)
	}
}

// Shaka Player freezes if the listed duration of a part differs from that of its frames.
func TestPartsWithBFramesLastAsLongAsTheirFrames(t *testing.T) {
	input := encodeMPEGTS(t, 6, "-x264-params", "bframes=3:b-adapt=0:keyint=50:scenecut=0")
	var actual []time.Duration
	err := media.CutMPEGTS(bytes.NewReader(input), 2*time.Second, func(part media.Part) error {
		actual = append(actual, part.Duration)
		return nil
	}, func(string) {})
	if expected := slices.Repeat([]time.Duration{400 * time.Millisecond}, 15); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("part durations = %v and error %v, expected %v", actual, err, expected)
	}
}
