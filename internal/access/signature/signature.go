// Package signature creates and verifies the signatures of playback URLs.
package signature

import (
	"crypto/hmac"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/transport/credentials"
)

// viewerPattern keeps a signature within api.MaxSignatureLength, and unescaped in a path and a query.
var viewerPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{0,48}$`)

// CheckViewerName returns nil if a signature can name viewer.
func CheckViewerName(viewer string) error {
	if !viewerPattern.MatchString(viewer) {
		return fmt.Errorf(`viewer is %.60q, expected up to 48 letters, digits, "_", "." and "-"`, viewer)
	}
	return nil
}

// CreateSignature returns the value of api.QuerySignature that permits watching stream until expiresAt:
// the Unix time, a hyphen, and the hexadecimal HMAC-SHA256 of "STREAM:TIME".
func CreateSignature(secret []byte, stream string, expiresAt time.Time) string {
	return CreateViewerSignature(secret, stream, "", expiresAt)
}

// CreateViewerSignature is CreateSignature for a viewer that passes CheckViewerName. Unless viewer is "", the
// HMAC is that of "STREAM:TIME:VIEWER", and a hyphen and viewer follow it.
func CreateViewerSignature(secret []byte, stream, viewer string, expiresAt time.Time) string {
	expiry := strconv.FormatInt(expiresAt.Unix(), 10)
	message, suffix := stream+":"+expiry, ""
	if viewer != "" {
		message, suffix = message+":"+viewer, "-"+viewer
	}
	return expiry + "-" + hex.EncodeToString(credentials.ComputeMAC(secret, []byte(message))) + suffix
}

// VerifySignature returns nil if one of secrets has made signature for stream, and it has not expired.
func VerifySignature(secrets credentials.Secrets, stream, signature string, now time.Time) error {
	if signature == "" {
		return errors.New("the request has no signature")
	}
	expiry, remainder, _ := strings.Cut(signature, "-")
	_, viewer, _ := strings.Cut(remainder, "-")
	if viewer != "" {
		if err := CheckViewerName(viewer); err != nil {
			return fmt.Errorf("the signature's %w", err)
		}
	}
	seconds, err := strconv.ParseInt(expiry, 10, 64)
	expiresAt := time.Unix(seconds, 0)
	isAuthentic := func(secret []byte) bool {
		return hmac.Equal([]byte(signature), []byte(CreateViewerSignature(secret, stream, viewer, expiresAt)))
	}
	if err != nil || !slices.ContainsFunc(secrets, isAuthentic) {
		return errors.New("the signature is not valid for it")
	}
	if now.Unix() >= seconds {
		return fmt.Errorf("the signature expired at %s", expiresAt.UTC().Format(time.RFC3339))
	}
	return nil
}
