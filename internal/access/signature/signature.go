// Package signature creates and verifies the signatures of playback URLs.
package signature

import (
	"crypto/hmac"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/transport/credentials"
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
