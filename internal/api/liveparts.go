package api

// Parts on RouteLive. A streamed response has the bytes of one segment from HeaderOffset on, written as its parts are saved.
// The segment is whole only if HeaderDigest is among the response's headers or trailers.
const (
	// QueryParts, with the value 1, permits streamed responses. Without QueryOffset, one that does not reach
	// the end of its segment is aborted.
	QueryParts = "parts"
	// QueryOffset is how many bytes of the segment after QueryAfter the viewer has. It permits a streamed response
	// to end early, so that it keeps the connection and is never silent for long.
	QueryOffset = "offset"
	// HeaderOffset marks a streamed response, and is the position of its first byte in the segment.
	HeaderOffset = "Bitlark-Offset"
)
