package api

// PreferNoHold is the value of the Prefer header (RFC 7240) with which a live request gets its 204, or the headers
// of its 200, at once.
const PreferNoHold = "wait=0"
