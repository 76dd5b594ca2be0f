package api

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// TransferReport is the content of HeaderTransfer: a client's measurement of its last body. The
// zero value is absent.
type TransferReport struct {
	Time time.Duration
	Size int
}

// ExtrapolateTransferTime returns the time for size bytes on a link that carried byteCount of them
// in elapsed. The result is at most an hour.
func ExtrapolateTransferTime(elapsed time.Duration, byteCount, size int) time.Duration {
	return time.Duration(min(float64(elapsed)*float64(size)/float64(max(byteCount, 1)), float64(time.Hour)))
}

// FormatTransferReport returns the header value of report.
func FormatTransferReport(report TransferReport) string {
	buffer := appendField(make([]byte, 0, 48), "time", report.Time.Milliseconds())
	return string(appendField(buffer, "size", int64(report.Size)))
}

// ParseTransferReport returns the zero value for an absent or malformed header value.
func ParseTransferReport(value string) TransferReport {
	milliseconds, hasTime := parseField(value, "time")
	if size, hasSize := parseField(value, "size"); hasTime && hasSize && milliseconds >= 0 && size > 0 {
		return TransferReport{Time: time.Duration(milliseconds) * time.Millisecond, Size: int(size)}
	}
	return TransferReport{}
}

func appendField(buffer []byte, name string, number int64) []byte {
	if len(buffer) > 0 {
		buffer = append(buffer, ", "...)
	}
	return strconv.AppendInt(append(append(buffer, name...), '='), min(max(number, math.MinInt32), math.MaxInt32), 10)
}

// parseField returns the integer member name of an RFC 9651 dictionary.
func parseField(dictionary, name string) (number int64, found bool) {
	for member := range strings.SplitSeq(dictionary, ",") {
		if key, text, _ := strings.Cut(strings.TrimSpace(member), "="); key == name {
			return parseInteger(text)
		}
	}
	return 0, false
}

func parseInteger(text string) (number int64, isValid bool) {
	if text == "" { // Avoids allocating an error for each absent header.
		return 0, false
	}
	number, err := strconv.ParseInt(text, 10, 32)
	return number, err == nil
}
