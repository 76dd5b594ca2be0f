// Package signature restricts the playback of private streams to signed URLs.
package signature

import (
	"crypto/hmac"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/credentials"
)

// CreateSignature returns the value of api.QuerySignature that permits watching stream until expiresAt:
// the Unix time, a hyphen, and the hexadecimal HMAC-SHA256 of "STREAM:TIME".
func CreateSignature(secret []byte, stream string, expiresAt time.Time) string {
	expiry := strconv.FormatInt(expiresAt.Unix(), 10)
	return expiry + "-" + hex.EncodeToString(credentials.ComputeMAC(secret, []byte(stream+":"+expiry)))
}

// VerifySignature returns nil if one of secrets has made signature for stream, and it has not expired.
func VerifySignature(secrets credentials.Secrets, stream, signature string, now time.Time) error {
	if signature == "" {
		return errors.New("the request has no signature")
	}
	expiry, _, _ := strings.Cut(signature, "-")
	seconds, err := strconv.ParseInt(expiry, 10, 64)
	expiresAt := time.Unix(seconds, 0)
	isAuthentic := func(secret []byte) bool {
		return hmac.Equal([]byte(signature), []byte(CreateSignature(secret, stream, expiresAt)))
	}
	if err != nil || !slices.ContainsFunc(secrets, isAuthentic) {
		return errors.New("the signature is not valid for it")
	}
	if now.Unix() >= seconds {
		return fmt.Errorf("the signature expired at %s", expiresAt.UTC().Format(time.RFC3339))
	}
	return nil
}

// NewGuard returns a handler that answers 403 to each playback request for a private stream that
// lacks a valid signature, and passes all other requests to next. A stream is private if its name
// matches one of patterns, which must be valid for path.Match.
func NewGuard(secrets credentials.Secrets, patterns []string, next http.Handler) http.Handler {
	checkRequest := func(writer http.ResponseWriter, request *http.Request) {
		stream, err := api.GetStreamName(request)
		isPrivate := slices.ContainsFunc(patterns, func(pattern string) bool {
			isMatch, _ := path.Match(pattern, stream)
			return isMatch
		})
		if err == nil && isPrivate {
			if cause := VerifySignature(secrets, stream, getSignature(request), time.Now()); cause != nil {
				err = api.NewProblem(http.StatusForbidden, api.ProblemUnauthorized, "stream %s is private, and %v", stream, cause)
			}
		}
		if err != nil {
			api.SetPlaybackHeaders(writer.Header())
			api.WriteError(writer, err)
			return
		}
		next.ServeHTTP(writer, request)
	}
	// A ServeMux of its own makes the guard parse paths exactly as the routes behind it do.
	mux := http.NewServeMux()
	mux.Handle("/", next)
	for _, route := range []string{api.RouteLive, api.RouteSegment, api.RouteHLSEntry, api.RouteHLSRewind, api.RouteHLSSession} {
		mux.HandleFunc(route, checkRequest)
	}
	return mux
}

func getSignature(request *http.Request) string {
	if _, signature := api.SplitTokenAndSignature(request); signature != "" {
		return signature
	}
	return request.URL.Query().Get(api.QuerySignature)
}
