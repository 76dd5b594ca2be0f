package metadata

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/base32"
	"errors"
	"slices"

	"bitlark.example/bitlark/internal/transport/credentials"
)

// keySignatureLength is in letters of 5 bits. A signature authorizes nothing, so it only needs to make guessing useless.
const keySignatureLength = 6

// ErrIssuedKeyUnverified accompanies an error of VerifyKey if this cluster has issued the key for the stream. Only etcd can
// tell whether the key is still current, but a request with it should not share memory limits with those that anybody can send.
var ErrIssuedKeyUnverified = errors.New("stream key was issued by this cluster")

// keySigner has one signing key for each cluster secret, and signs with the first. Without any, stream keys have no signature.
type keySigner [][]byte

// issueKey returns a random key for stream that ends with its signature.
func (s keySigner) issueKey(stream string) string {
	random := rand.Text()
	if len(s) == 0 {
		return random
	}
	return random + computeKeySignature(s[0], stream, random)
}

func (s keySigner) hasIssuedKey(stream, key string) bool {
	end := max(len(key)-keySignatureLength, 0)
	return slices.ContainsFunc(s, func(signingKey []byte) bool {
		return subtle.ConstantTimeCompare([]byte(key[end:]), []byte(computeKeySignature(signingKey, stream, key[:end]))) == 1
	})
}

func computeKeySignature(signingKey []byte, stream, random string) string {
	return base32.StdEncoding.EncodeToString(credentials.ComputeMAC(signingKey, []byte(stream+" "+random)))[:keySignatureLength]
}
