package api

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// preferWait begins the preference (RFC 7240) for the time in which a live request gets its response headers.
const preferWait = "wait="

// PreferNoHold is the value of the Prefer header with which a live request gets its 204, or the headers
// of its 200, at once.
const PreferNoHold = preferWait + "0"

// FormatPreferredWait returns a value of the Prefer header. It rounds wait down to seconds.
func FormatPreferredWait(wait time.Duration) string {
	return preferWait + strconv.Itoa(int(wait/time.Second))
}

// ParsePreferredWait returns the first valid wait in the Prefer header.
func ParsePreferredWait(header http.Header) (wait time.Duration, isPresent bool) {
	for _, value := range header["Prefer"] {
		for preference := range strings.SplitSeq(value, ",") {
			preference, _, _ = strings.Cut(preference, ";")
			if digits, isWait := strings.CutPrefix(strings.TrimSpace(preference), preferWait); isWait {
				if seconds, err := strconv.ParseUint(digits, 10, 31); err == nil {
					return time.Duration(seconds) * time.Second, true
				}
			}
		}
	}
	return 0, false
}

// AcceptProcessing, as the value of Keep-Alive or Prefer in a live request, allows 102 responses.
const AcceptProcessing = "processing"

// AcceptsProcessing is false behind a proxy, which may take a 102 for the final response. A proxy removes
// Keep-Alive, but passes Prefer on.
func AcceptsProcessing(request *http.Request) bool {
	isDirect := request.TLS != nil && request.ProtoAtLeast(1, 1) && request.Header["X-Forwarded-For"] == nil
	return isDirect && (slices.Contains(request.Header["Keep-Alive"], AcceptProcessing) || slices.Contains(request.Header["Prefer"], AcceptProcessing))
}
