package media

import (
	"os"
	"reflect"
	"runtime/debug"
	"syscall"
	"testing"
)

// Each read of the body faults, which panics as a defect of a parser would.
func TestPanicFailsOnlyTheInspection(t *testing.T) {
	body, err := syscall.Mmap(-1, 0, os.Getpagesize(), syscall.PROT_NONE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Munmap(body) })
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	_, _, isMP4 := SplitMP4(body)
	for index, result := range []any{isMP4, InspectFormat(body), CountVideoFrames(body), MeasureSegment(body), ReadFragmentNumber(body), ReadSegmentIndex(body)} {
		if !reflect.ValueOf(result).IsZero() {
			t.Errorf("result %d = %v, expected the zero value", index, result)
		}
	}
	if _, err := MeasureMP4(body, body); err == nil {
		t.Error("MeasureMP4 has no error")
	}
	if _, err := MeasureMPEGTS(body); err == nil {
		t.Error("MeasureMPEGTS has no error")
	}
}
