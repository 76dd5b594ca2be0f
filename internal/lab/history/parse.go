package history

import (
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/api"
)

// The parsers share no code with the client package, so that a client bug cannot hide a server's.
// A malformed number parses as 0, which no segment has, and the validators report it.

// parseExchange describes a request to the live endpoint. response is nil if the exchange failed
// before the last byte of body.
func parseExchange(request *http.Request, response *http.Response, body []byte, timing Timing) Exchange {
	stream, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, streamsPathPrefix), "/")
	exchange := Exchange{
		Timing:   timing,
		Stream:   strings.ToLower(stream),
		Host:     request.URL.Host,
		IsLeave:  request.Method == http.MethodDelete,
		HasAfter: hasQueryParameter(request.URL.RawQuery, api.QueryAfter),
	}
	if response == nil {
		return exchange
	}
	exchange.Status = response.StatusCode
	switch header := response.Header; response.StatusCode {
	case http.StatusOK:
		exchange.Number = parseNumber(header.Get(api.HeaderSegment))
		exchange.Content = IdentifyContent(body)
		exchange.Discontinuity = header.Get(api.HeaderDiscontinuity) == "1"
		exchange.Server = header.Get(api.HeaderServer)
		exchange.HasWrongDigest = header.Get(api.HeaderDigest) != api.FormatDigest(sha256.Sum256(body))
		exchange.Gap = parseGap(header)
	case http.StatusServiceUnavailable:
		exchange.HasRetryHint = hasRetryHint(header)
		var problem api.Problem
		if json.Unmarshal(body, &problem) == nil {
			exchange.Problem = problem.Type
		}
	}
	return exchange
}

// parseUpload describes an upload of segmentBody. response is nil if the exchange failed before the
// last byte of responseBody. It returns false if request is not an upload.
func parseUpload(request *http.Request, segmentBody []byte, response *http.Response, responseBody []byte, timing Timing) (Upload, bool) {
	// {stream}/broadcasts/{broadcast}/segments/{index}
	parts := strings.Split(strings.TrimPrefix(request.URL.Path, streamsPathPrefix), "/")
	if request.Method != http.MethodPut || len(parts) != 5 {
		return Upload{}, false
	}
	upload := Upload{
		Timing:      timing,
		Stream:      strings.ToLower(parts[0]),
		BroadcastID: parts[2],
		Index:       parseNumber(parts[4]),
		Content:     IdentifyContent(segmentBody),
	}
	if response != nil {
		upload.Status, upload.HasRetryHint = response.StatusCode, hasRetryHint(response.Header)
		var result api.UploadResult
		if json.Unmarshal(responseBody, &result) == nil {
			upload.Number = result.Number
		}
	}
	return upload, true
}

const streamsPathPrefix = "/v1/streams/"

func parseGap(header http.Header) Gap {
	first, last, _ := strings.Cut(header.Get(api.HeaderGap), "-")
	return Gap{First: parseNumber(first), Last: parseNumber(last)}
}

func parseNumber(text string) uint64 {
	if text == "" { // Avoids allocating an error for each absent header.
		return 0
	}
	number, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0
	}
	return number
}

func hasRetryHint(header http.Header) bool {
	_, err := strconv.ParseUint(header.Get("Retry-After"), 10, 32)
	return err == nil
}

func hasQueryParameter(query, name string) bool {
	for parameter := range strings.SplitSeq(query, "&") {
		if key, _, _ := strings.Cut(parameter, "="); key == name {
			return true
		}
	}
	return false
}
