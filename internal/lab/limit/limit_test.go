package limit

import "testing"

func TestOperationsMakeTheLeastCalls(t *testing.T) {
	report, err := MeasureLimits(Options{SegmentBytes: 300, RoundCount: 1, Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		actual         Cost
		expectedWrites float64
	}{"delivery": {report.Delivery, 1}, "save": {report.Save, 3}, "copy": {report.Copy, 1}, "handshake": {report.Handshake, 1}} {
		if actual := c.actual; actual.Writes != c.expectedWrites || actual.SystemCalls <= actual.Writes || actual.Packets < actual.Writes ||
			actual.Bytes < 300 {
			t.Errorf("%s costs %+v, expected %v writes with their reads, packets and bytes", name, actual, c.expectedWrites)
		}
	}
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	for _, options := range []Options{{SegmentBytes: maxSegmentBytes + 1, RoundCount: 1}, {SegmentBytes: 300}} {
		if _, err := MeasureLimits(options); err == nil {
			t.Errorf("options %+v were accepted", options)
		}
	}
}
