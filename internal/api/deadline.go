package api

import (
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// FreshnessBound is the promised time from a save to a viewer's last byte or gap marker.
	FreshnessBound = 6 * time.Second
	// ResumeReserve is how long before a deadline a viewer gives up its server. It covers a
	// lookup, a handshake and the start of a replica.
	ResumeReserve = 900 * time.Millisecond
	// SpilledResumeTime is a lookup in the viewer's region, and a response from a warm replica in a distant one.
	SpilledResumeTime = 500 * time.Millisecond
	// MaxHoldTime is the longest that a running server takes to send response headers.
	MaxHoldTime = 2500 * time.Millisecond
	// MaxReadInterval is the longest time between two reads of a body that nothing holds back.
	MaxReadInterval = 750 * time.Millisecond
	// StallTimeout is the silence of a server after which a viewer resumes.
	StallTimeout = 2900 * time.Millisecond
	// SlowTransferTime is the shortest transfer that counts as evidence of a slow link.
	SlowTransferTime = 2500 * time.Millisecond
)

// Deadline is the content of HeaderDeadline. A zero field is absent.
type Deadline struct {
	// Next and Body are lower bounds of when the following segment, and the response's own, reach
	// the age of FreshnessBound.
	Next, Body time.Time
	// Abort is when the client gives up an incomplete body.
	Abort time.Time
	// Reload is from when the client gives up a body that is silent for MaxReadInterval. Another
	// server can then still send the same segment.
	Reload time.Time
	// FirstAbort replaces Abort for a client that is not served yet.
	FirstAbort time.Time
}

// FormatDeadline returns the header value for a request that arrived at receivedAt. It rounds
// down, negative times too, so that every lower bound remains one.
func FormatDeadline(deadline Deadline, receivedAt time.Time) string {
	buffer := make([]byte, 0, 64)
	appendTime := func(name string, instant time.Time) {
		if !instant.IsZero() {
			milliseconds := math.Floor(float64(instant.Sub(receivedAt)) / float64(time.Millisecond))
			buffer = appendField(buffer, name, int64(milliseconds))
		}
	}
	appendTime("next", deadline.Next)
	appendTime("body", deadline.Body)
	appendTime("abort", deadline.Abort)
	appendTime("reload", deadline.Reload)
	appendTime("first", deadline.FirstAbort)
	return string(buffer)
}

// ParseDeadline parses the header value for a request that was sent at sentAt. Because sentAt
// precedes the request's arrival, no delay can make the result too late.
func ParseDeadline(value string, sentAt time.Time) Deadline {
	parseTime := func(name string) time.Time {
		if milliseconds, found := parseField(value, name); found {
			return sentAt.Add(time.Duration(milliseconds) * time.Millisecond)
		}
		return time.Time{}
	}
	return Deadline{
		Next: parseTime("next"), Body: parseTime("body"),
		Abort: parseTime("abort"), Reload: parseTime("reload"), FirstAbort: parseTime("first"),
	}
}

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

// ViewerHints is the content of the optional headers of a live request.
type ViewerHints struct {
	// Wait is the client's limit on the time to the response headers, if HasWait is true.
	Wait     time.Duration
	HasWait  bool
	Transfer TransferReport
}

// ParseViewerHints ignores a malformed header.
func ParseViewerHints(header http.Header) (hints ViewerHints) {
	if milliseconds, isValid := parseInteger(header.Get(HeaderWait)); isValid && milliseconds >= 0 {
		hints.Wait, hints.HasWait = time.Duration(milliseconds)*time.Millisecond, true
	}
	report := header.Get(HeaderTransfer)
	milliseconds, hasTime := parseField(report, "time")
	if size, hasSize := parseField(report, "size"); hasTime && hasSize && milliseconds >= 0 && size > 0 {
		hints.Transfer = TransferReport{Time: time.Duration(milliseconds) * time.Millisecond, Size: int(size)}
	}
	return hints
}

// FollowsDeadlines reports whether the client has shown that it acts on HeaderDeadline.
func (h ViewerHints) FollowsDeadlines() bool { return h.HasWait || h.Transfer.Size > 0 }

// IsReturning reports whether the client says that it has no deadline, as after a refusal.
func (h ViewerHints) IsReturning() bool { return h.HasWait && h.Wait >= MaxHoldTime }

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
