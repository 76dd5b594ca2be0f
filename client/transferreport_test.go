package client

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTransferReportOmitsAPauseButNotASlowLink(t *testing.T) {
	const readBytes, pause = 1000, 6 * time.Second
	for name, testCase := range map[string]struct {
		readTimes []time.Duration
		expected  api.TransferReport
	}{
		"pause": {
			[]time.Duration{0, time.Millisecond, pause, pause + time.Millisecond},
			api.TransferReport{Time: 2 * time.Millisecond, Size: 2 * readBytes},
		},
		"slow link": {
			[]time.Duration{0, timeouts.SilenceTimeout, 2 * timeouts.SilenceTimeout},
			api.TransferReport{Time: 3 * timeouts.SilenceTimeout, Size: 3 * readBytes},
		},
	} {
		var reader bodyReader
		for _, readTime := range testCase.readTimes {
			reader.recordRead(time.Minute+readTime, readBytes)
		}
		if expectedBytes := len(testCase.readTimes) * readBytes; reader.report != testCase.expected || reader.byteCount != expectedBytes {
			t.Errorf("%s: report = %v after %d bytes, expected %v after %d", name, reader.report, reader.byteCount, testCase.expected, expectedBytes)
		}
	}
}
