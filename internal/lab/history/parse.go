package history

import (
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// The parsers share no code with the client package, so that a client bug cannot hide a server's.
// A malformed number parses as 0, which no segment has, and the validators report it.

// parseRequest returns false unless request is for the live endpoint or for HLS.
func parseRequest(request *http.Request) (Exchange, bool) {
	exchange := Exchange{Host: request.URL.Host}
	path, isPlayer := strings.CutPrefix(request.URL.Path, "/hls/")
	stream, suffix, _ := strings.Cut(strings.TrimPrefix(path, streamsPathPrefix), "/")
	exchange.Stream = NameRendition(strings.ToLower(stream), getRequestedRendition(request))
	switch {
	case isPlayer && request.Method == http.MethodDelete:
		exchange.Kind = KindLeave
	case isPlayer && !strings.Contains(suffix, "/"):
		exchange.Kind = KindPlayerEntry
	case isPlayer && strings.HasSuffix(suffix, ".m3u8"):
		exchange.Kind = KindPlaylist
	case isPlayer:
		exchange.Kind, exchange.Number = KindPlayerSegment, parseFileNumber(suffix)
		return exchange, exchange.Number != 0
	case suffix != "live":
		return exchange, false
	case request.Method == http.MethodDelete:
		exchange.Kind = KindLeave
	default:
		exchange.parseLiveQuery(request.URL.RawQuery)
		exchange.asksForParts = strings.Contains("&"+request.URL.RawQuery, "&"+api.QueryParts+"=1")
		exchange.mayEndEarly = strings.Contains("&"+request.URL.RawQuery, "&"+api.QueryOffset+"=")
	}
	return exchange, true
}

func (e *Exchange) parseHeaders(response *http.Response) {
	e.Status = response.StatusCode
	if rendition := response.Header[api.HeaderRendition]; rendition != nil {
		e.ServedRendition = NameRendition(getStreamName(e.Stream), rendition[0])
	}
	switch header := response.Header; {
	case e.Status == http.StatusOK && e.Kind == KindLive:
		e.Number, e.Gap = parseNumber(header.Get(api.HeaderSegment)), parseGap(header)
		e.Discontinuity = header.Get(api.HeaderDiscontinuity) == "1"
		e.Server, e.digestHeader = header.Get(api.HeaderServer), header.Get(api.HeaderDigest)
		e.isStreamed, e.offset = e.asksForParts && header[api.HeaderOffset] != nil, int(parseNumber(header.Get(api.HeaderOffset)))
	case e.Status == http.StatusServiceUnavailable:
		e.HasRetryHint = hasRetryHint(header)
	}
}

// parseBody treats an incomplete 200 as a failure. For other responses the headers suffice.
func (e *Exchange) parseBody(body []byte, isComplete bool) {
	switch {
	case e.Status == http.StatusServiceUnavailable:
		var problem api.Problem
		if json.Unmarshal(body, &problem) == nil {
			e.Problem = problem.Type
		}
	case e.Status != http.StatusOK:
	case !isComplete:
		e.Status = 0
	case e.Kind == KindLive:
		e.Content, e.HasWrongDigest = IdentifyContent(body), e.digestHeader != api.FormatDigest(sha256.Sum256(body))
	case e.Kind == KindPlayerSegment:
		e.Content = IdentifyContent(body)
	case e.Kind == KindPlaylist:
		for line := range strings.Lines(string(body)) {
			if !strings.HasPrefix(line, "#") {
				e.Number = max(e.Number, parseFileNumber(line))
			}
		}
	}
}

// parseFileNumber returns the segment number in a reference such as "a/17.ts" or "a/low~17.ts".
func parseFileNumber(reference string) uint64 {
	name, _, _ := strings.Cut(reference[strings.LastIndexAny(reference, "/~")+1:], ".")
	return parseNumber(name)
}

// parseUpload describes an upload of segmentBody. response is nil if the exchange failed before the
// last byte of responseBody. It returns false if request is not an upload.
func parseUpload(request *http.Request, segmentBody []byte, response *http.Response, responseBody []byte, timing Timing) (Upload, bool) {
	// {stream}/broadcasts/{broadcast}/segments/{index}, and for a part /parts/{part}
	parts := strings.Split(strings.TrimPrefix(request.URL.Path, streamsPathPrefix), "/")
	if request.Method != http.MethodPut || len(parts) != 5 && len(parts) != 7 {
		return Upload{}, false
	}
	upload := Upload{
		Timing:      timing,
		Stream:      NameRendition(strings.ToLower(parts[0]), getRequestedRendition(request)),
		BroadcastID: parts[2],
		Index:       parseNumber(parts[4]),
		Content:     IdentifyPart(segmentBody),
		IsInnerPart: len(parts) == 7 && request.Header.Get(api.HeaderLastPart) != "true",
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

func (e *Exchange) parseLiveQuery(query string) {
	var after uint64
	for parameter := range strings.SplitSeq(query, "&") {
		switch name, value, _ := strings.Cut(parameter, "="); name {
		case api.QueryAfter:
			after, e.HasAfter = parseNumber(value), true
		case api.QueryNewest:
			e.IsJoin = value == "1"
		case api.QueryMaxStale:
			seconds, _ := strconv.ParseFloat(value, 64) // The server rejects a malformed value.
			e.MaxStale = time.Duration(min(seconds, maxJoinStaleness.Seconds()) * float64(time.Second))
		}
	}
	e.IsJoin = e.IsJoin || after == 0
}
