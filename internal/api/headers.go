package api

import (
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/segment"
)

const exposedHeaders = HeaderSegment + ", " + HeaderGap + ", " + HeaderDiscontinuity + ", " +
	HeaderRaid + ", " + HeaderRaidDelay + ", " + HeaderRaidID + ", " +
	HeaderServer + ", " + HeaderOffset + ", " + HeaderBodyTimeout + ", " + HeaderStandby + ", " + HeaderRedirectReason + ", " +
	HeaderRendition + ", " + HeaderRenditions + ", " + HeaderMissing + ", " + HeaderDigest + ", Link, Location, Retry-After"

// Header values that all responses share. They are never modified.
var (
	anyOriginValue      = []string{"*"}
	exposedHeadersValue = []string{exposedHeaders}
	noSniffValue        = []string{"nosniff"}
)

// SetPlaybackHeaders sets the CORS headers that every playback response carries.
func SetPlaybackHeaders(header http.Header) {
	header["Access-Control-Allow-Origin"] = anyOriginValue
	header["Access-Control-Expose-Headers"] = exposedHeadersValue
}

// FormatDigest returns the RFC 9530 Repr-Digest value of digest.
func FormatDigest(digest segment.Digest) string {
	buffer := append(make([]byte, 0, 64), "sha-256=:"...)
	return string(append(base64.StdEncoding.AppendEncode(buffer, digest[:]), ':'))
}

// GetBearerToken returns the credential of the Authorization header, or "" if it has none.
func GetBearerToken(header http.Header) string {
	scheme, credential, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(credential)
}

// GetStreamName returns the validated {stream} path value of request. Its error is a *Problem.
func GetStreamName(request *http.Request) (string, error) {
	stream, err := ParseStreamName(request.PathValue("stream"))
	if err != nil {
		return "", NewInvalidRequest("%v", err)
	}
	return stream, nil
}

// GetPathNumber returns the path value name of request. Its error is a *Problem.
func GetPathNumber(request *http.Request, name string) (uint64, error) {
	number, err := strconv.ParseUint(request.PathValue(name), 10, 63)
	if err != nil {
		return 0, NewInvalidRequest("%s is %.40q, expected an integer from 0 to 2^63-1", name, request.PathValue(name))
	}
	return number, nil
}
