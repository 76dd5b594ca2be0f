package api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/segment"
)

const defaultContentType = "application/octet-stream"

// SetSegmentHeaders sets the headers that describe a segment in a 200 response.
func SetSegmentHeaders(header http.Header, info segment.Info) {
	contentType := cmp.Or(info.ContentType, defaultContentType)
	values := []string{strconv.FormatUint(info.Number, 10), FormatDigest(info.Digest), contentType}
	header[HeaderSegment] = values[0:1:1]
	header[HeaderDigest] = values[1:2:2]
	header["Content-Type"] = values[2:3:3]
	header["X-Content-Type-Options"] = noSniffValue
	if name := info.GetRenditionName(); name != "" {
		header[HeaderRendition] = []string{name}
	}
	isInert := contentType == defaultContentType || strings.HasPrefix(contentType, "video/") || strings.HasPrefix(contentType, "audio/")
	if !isInert || strings.ContainsAny(contentType, ",+") {
		// The broadcaster chose the type. A browser must not run the body as a page of this origin.
		header["Content-Security-Policy"] = []string{"sandbox"}
	}
}

// ConvertReadError returns the Problem of a window read that has ended with segment.ErrNotSaved
// or segment.ErrExpired. It returns any other err unchanged.
func ConvertReadError(err error, number uint64) error {
	switch {
	case errors.Is(err, segment.ErrNotSaved):
		return NewProblem(http.StatusNotFound, ProblemSegmentNotSaved, "segment %d is not saved yet", number)
	case errors.Is(err, segment.ErrExpired):
		return NewProblem(http.StatusGone, ProblemSegmentExpired, "segment %d has expired or was never used", number)
	}
	return err
}
