package api

// PreferNoHold is the value of the Prefer header (RFC 7240) with which a live request gets its 204, or the headers
// of its 200, at once.
const PreferNoHold = "wait=0"

// AcceptProcessing, as the value of Keep-Alive or Prefer in a live request, allows 102 responses.
const AcceptProcessing = "processing"
