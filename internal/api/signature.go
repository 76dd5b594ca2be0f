package api

import (
	"net/http"
	"strings"
)

// QuerySignature authorizes the playback of a private stream. Nodes copy it to every URL that they
// give to the viewer.
const QuerySignature = "signature"

// MaxSignatureLength bounds the copied parameter, which nothing verifies on a public stream.
const MaxSignatureLength = 128

// signatureSeparator occurs in neither a token nor a signature.
const signatureSeparator = "~"

// JoinTokenAndSignature returns the {token} element of RouteHLSSession. signature may be "".
func JoinTokenAndSignature(token, signature string) string {
	if signature == "" {
		return token
	}
	return token + signatureSeparator + signature
}

// SplitTokenAndSignature reverses JoinTokenAndSignature for a request to RouteHLSSession.
func SplitTokenAndSignature(request *http.Request) (token, signature string) {
	token, signature, _ = strings.Cut(request.PathValue("token"), signatureSeparator)
	return token, signature
}

// TrimSignature returns the token of a result of JoinTokenAndSignature.
func TrimSignature(joined string) string {
	token, _, _ := strings.Cut(joined, signatureSeparator)
	return token
}
