package api

import (
	"net/http"
	"strconv"

	"bitlark.example/bitlark/internal/segment"
)

// Route patterns of parts.
//
// A publisher may send up to MaxPartsInFlight parts concurrently. The owner saves each after its predecessor: the
// previous part of the segment, or for part 0 the last part of the previous index. The response is that of RouteUpload.
const (
	RouteUploadPart = "PUT /v1/streams/{stream}/broadcasts/{broadcast}/segments/{index}/parts/{part}"
	RoutePart       = "GET /v1/streams/{stream}/segments/{number}/parts/{part}"
)

// Headers of parts. HeaderDuration is required in an upload. HeaderDiscontinuity on part 0 states that
// the part has no predecessor, which index 0 implies.
const (
	// HeaderLastPart is "true" on the part that closes its segment.
	HeaderLastPart = "Bitlark-Last-Part"
	// HeaderIndependent is "true" on a part at which a decoder can start.
	HeaderIndependent = "Bitlark-Independent"
	// HeaderPart is the index of the part in a response.
	HeaderPart = "Bitlark-Part"
)

// MaxPartsInFlight leaves room in the owner's queue for one retry of each part.
const MaxPartsInFlight = 16

// ProblemPredecessorMissing is the 409 of a part that is not saved, because its predecessor has not arrived in time.
const ProblemPredecessorMissing ProblemType = "urn:bitlark:predecessor-missing"

// SetPartHeaders sets the headers that describe part, of the segment info, in a 200 response.
func SetPartHeaders(header http.Header, info segment.Info, part segment.PartInfo) {
	info.Digest = part.Digest
	SetSegmentHeaders(header, info)
	header.Set(HeaderPart, strconv.Itoa(part.Index))
	header.Set(HeaderDuration, strconv.FormatFloat(part.Duration.Seconds(), 'f', -1, 64))
	header.Set(HeaderIndependent, strconv.FormatBool(part.IsIndependent))
	header.Set(HeaderLastPart, strconv.FormatBool(part.IsLast))
	header.Add("Access-Control-Expose-Headers", HeaderPart+", "+HeaderDuration+", "+HeaderIndependent+", "+HeaderLastPart)
}

// GetPartIndex returns nil for a route without a part.
func GetPartIndex(request *http.Request) (*uint32, error) {
	text := request.PathValue("part")
	if text == "" {
		return nil, nil
	}
	index, err := strconv.ParseUint(text, 10, 32)
	if err != nil || index >= segment.MaxPartCount {
		return nil, NewInvalidRequest("part is %.40q, expected an integer from 0 to %d", text, segment.MaxPartCount-1)
	}
	return new(uint32(index)), nil
}
