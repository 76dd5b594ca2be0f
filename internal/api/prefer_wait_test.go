package api

import (
	"net/http"
	"testing"
	"time"
)

func TestParsePreferredWait(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		PreferNoHold: 0, "processing, wait=2": 2 * time.Second, "wait=10; x=y": 10 * time.Second, "": -1, "wait=-1": -1, "wait=99999999999": -1, "await=1": -1,
	} {
		if actual, isPresent := ParsePreferredWait(http.Header{"Prefer": {value}}); isPresent != (expected >= 0) || actual != max(expected, 0) {
			t.Errorf("ParsePreferredWait(%q) = %v, %t, expected %v", value, actual, isPresent, expected)
		}
	}
}

func FuzzParsePreferredWait(f *testing.F) {
	f.Add("processing, wait=2; x")
	f.Fuzz(func(t *testing.T, value string) {
		wait, _ := ParsePreferredWait(http.Header{"Prefer": {value}})
		if actual, _ := ParsePreferredWait(http.Header{"Prefer": {FormatPreferredWait(wait)}}); actual != wait || wait < 0 {
			t.Errorf("ParsePreferredWait(%q) = %v, and %v after formatting", value, wait, actual)
		}
	})
}
