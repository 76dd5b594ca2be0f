package api

import (
	"testing"
	"time"
)

func TestParseTransferReport(t *testing.T) {
	report := TransferReport{Time: 1500 * time.Millisecond, Size: 7}
	for value, expected := range map[string]TransferReport{
		FormatTransferReport(report):           report,
		FormatTransferReport(TransferReport{}): {},
		"size=7,other=1,  time=1500":           report,
		"time=-1, size=7":                      {},
		"time=99999999999, size=7":             {},
		"size=7":                               {},
		"":                                     {},
	} {
		if actual := ParseTransferReport(value); actual != expected {
			t.Errorf("ParseTransferReport(%q) = %+v, expected %+v", value, actual, expected)
		}
	}
}
