package api

import (
	"net/http"
	"testing"
	"time"
)

func TestDeadlineIsRelativeToTheRequest(t *testing.T) {
	receivedAt, sentAt := time.Unix(100, 0), time.Unix(5000, 0)
	value := FormatDeadline(Deadline{Next: receivedAt.Add(6 * time.Second), Body: receivedAt.Add(-time.Second)}, receivedAt)
	expected := Deadline{Next: sentAt.Add(6 * time.Second), Body: sentAt.Add(-time.Second)}
	if actual := ParseDeadline("unknown=1, "+value, sentAt); value != "next=6000, body=-1000" || actual != expected {
		t.Errorf("header %q parses as %v, expected %v", value, actual, expected)
	}
}

func TestDeadlineIsRoundedDown(t *testing.T) {
	receivedAt := time.Unix(100, 0)
	deadline := Deadline{Next: receivedAt.Add(1999 * time.Microsecond), Body: receivedAt.Add(-1001 * time.Microsecond)}
	if actual, expected := FormatDeadline(deadline, receivedAt), "next=1, body=-2"; actual != expected {
		t.Errorf("header = %q, expected %q", actual, expected)
	}
}

func FuzzViewerHints(f *testing.F) {
	f.Add("500", "time=4020, size=1500000")
	f.Add("-1", "time=-1,size=0")
	f.Add("99999999999999999999", "size=5, time")
	f.Fuzz(func(t *testing.T, wait, transfer string) {
		hints := ParseViewerHints(http.Header{HeaderWait: {wait}, HeaderTransfer: {transfer}})
		repeated := ParseViewerHints(http.Header{HeaderWait: {wait}, HeaderTransfer: {FormatTransferReport(hints.Transfer)}})
		if hints.Wait < 0 || hints.Transfer.Time < 0 || hints.Transfer.Size < 0 || repeated != hints {
			t.Errorf("hints = %+v and %+v after formatting, expected equal and non-negative values", hints, repeated)
		}
	})
}
