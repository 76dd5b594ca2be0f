package api

import (
	"net/http"
	"slices"
)

// PreferNoHold is the value of the Prefer header (RFC 7240) with which a live request gets its 204, or the headers
// of its 200, at once.
const PreferNoHold = "wait=0"

// AcceptProcessing, as the value of Keep-Alive or Prefer in a live request, allows 102 responses.
const AcceptProcessing = "processing"

// AcceptsProcessing is false behind a proxy, which may take a 102 for the final response. A proxy removes
// Keep-Alive, but passes Prefer on.
func AcceptsProcessing(request *http.Request) bool {
	isDirect := request.TLS != nil && request.ProtoAtLeast(1, 1) && request.Header["X-Forwarded-For"] == nil
	return isDirect && (slices.Contains(request.Header["Keep-Alive"], AcceptProcessing) || slices.Contains(request.Header["Prefer"], AcceptProcessing))
}
