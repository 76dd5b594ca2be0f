// Package token signs and verifies viewer tokens.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// Lifetime is how long a token stays valid after the response that carried it.
const Lifetime = 30 * time.Second

// A token is the unpadded base64url form of: body rendition and version (4 bits each), viewer ID (8), expiry in Unix
// seconds (8), transfer time in milliseconds (2), transfer bytes (4; ignored without a transfer
// time), stream length (1), stream, server, and an HMAC-SHA256 of all of these truncated to
// signatureSize.
const (
	formatVersion   = 2
	versionBitCount = 4
	fixedSize       = 24
	signatureSize   = 16
	maxTokenLength  = 512
	// signingContext separates token signatures from other uses of the same secret.
	signingContext = "bitlark viewer token"
)

var (
	// ErrInvalid indicates a token that no configured secret has signed.
	ErrInvalid = errors.New("token is malformed or has an invalid signature")
	// ErrExpired indicates an authentic token whose ExpiresAt has passed.
	ErrExpired = errors.New("token has expired")
)

// Claims is the content of a token.
type Claims struct {
	ViewerID uint64
	// Stream has at most 255 bytes.
	Stream string
	// Server holds the viewer's slot.
	Server cluster.NodeID
	// ExpiresAt is truncated to seconds.
	ExpiresAt time.Time
	// TransferTime is how long the viewer needs for one segment, or 0 if that is unknown. It is
	// rounded up to milliseconds and saturates at 65 s.
	TransferTime time.Duration
	// TransferBytes is the size of the segment that took TransferTime.
	TransferBytes int
	// BodyRendition is one more than the index of the rendition of the viewer's latest body, or 0. It is at most 15.
	BodyRendition uint8
}

// Signer signs and verifies tokens. It is safe for concurrent use.
type Signer struct {
	// hasherPools has one pool of *hasher for each secret.
	hasherPools []*sync.Pool
	origin      clockOrigin
	outage      atomic.Pointer[outage]
}

type hasher struct {
	mac     hash.Hash
	message []byte
	sum     [sha256.Size]byte
}

// NewSigner returns a Signer that signs with secrets[0] and verifies with every secret, so a
// secret can be rotated without invalidating tokens.
func NewSigner(secrets [][]byte) (*Signer, error) {
	if len(secrets) == 0 {
		return nil, errors.New("token signer has 0 secrets, expected at least 1")
	}
	now := time.Now()
	signer := &Signer{origin: newClockOrigin(now)}
	signer.outage.Store(&outage{startedAt: now.Add(-maxOutage), endedAt: now})
	for index, secret := range secrets {
		if len(secret) == 0 {
			return nil, fmt.Errorf("token secret %d is empty", index)
		}
		key := credentials.ComputeMAC(secret, []byte(signingContext))
		signer.hasherPools = append(signer.hasherPools, &sync.Pool{
			New: func() any { return &hasher{mac: hmac.New(sha256.New, key)} },
		})
	}
	return signer, nil
}

// NewClusterSigner returns the Signer that every node of a cluster with secrets uses.
func NewClusterSigner(secrets credentials.Secrets) (*Signer, error) {
	return NewSigner(secrets.DeriveKeys("viewer token"))
}

// SignToken returns the token for claims. It needs no escaping in a URL path or query.
func (s *Signer) SignToken(claims Claims) string {
	payload := make([]byte, 0, 160)
	payload = append(payload, claims.BodyRendition<<versionBitCount|formatVersion)
	payload = binary.BigEndian.AppendUint64(payload, claims.ViewerID)
	payload = binary.BigEndian.AppendUint64(payload, uint64(s.origin.getLaterReading(claims.ExpiresAt).Unix()))
	payload = binary.BigEndian.AppendUint16(payload, uint16(min((claims.TransferTime+time.Millisecond-1).Milliseconds(), math.MaxUint16)))
	payload = binary.BigEndian.AppendUint32(payload, uint32(claims.TransferBytes))
	payload = append(payload, byte(len(claims.Stream)))
	payload = append(payload, claims.Stream...)
	payload = append(payload, claims.Server...)
	signature := computeSignature(s.hasherPools[0], payload)
	return string(base64.RawURLEncoding.AppendEncode(make([]byte, 0, maxTokenLength), append(payload, signature[:]...)))
}

// VerifyToken returns the claims of token. With ErrExpired the claims are still returned: they are
// authentic, and identify a slot that is in use even if a wall clock is wrong.
func (s *Signer) VerifyToken(token string, now time.Time) (Claims, error) {
	if token == "" || len(token) > maxTokenLength || strings.ContainsAny(token, "\r\n") {
		return Claims{}, ErrInvalid
	}
	var buffer [maxTokenLength]byte
	size, err := base64.RawURLEncoding.Strict().Decode(buffer[:], []byte(token))
	if err != nil || size < fixedSize+signatureSize {
		return Claims{}, ErrInvalid
	}
	payload, signature := buffer[:size-signatureSize], buffer[size-signatureSize:size]
	streamLength := int(payload[fixedSize-1])
	if payload[0]%(1<<versionBitCount) != formatVersion || fixedSize+streamLength > len(payload) || !s.checkSignature(payload, signature) {
		return Claims{}, ErrInvalid
	}
	names := string(payload[fixedSize:])
	claims := Claims{
		BodyRendition: payload[0] >> versionBitCount,
		ViewerID:      binary.BigEndian.Uint64(payload[1:]),
		ExpiresAt:     time.Unix(int64(binary.BigEndian.Uint64(payload[9:])), 0),
		TransferTime:  time.Duration(binary.BigEndian.Uint16(payload[17:])) * time.Millisecond,
		Stream:        names[:streamLength],
		Server:        cluster.NodeID(names[streamLength:]),
	}
	if claims.TransferTime != 0 {
		claims.TransferBytes = int(binary.BigEndian.Uint32(payload[19:]))
	}
	if s.hasExpired(claims.ExpiresAt, now) {
		return claims, ErrExpired
	}
	return claims, nil
}

func (s *Signer) checkSignature(payload, signature []byte) bool {
	for _, pool := range s.hasherPools {
		if expected := computeSignature(pool, payload); hmac.Equal(expected[:], signature) {
			return true
		}
	}
	return false
}

func computeSignature(pool *sync.Pool, payload []byte) [signatureSize]byte {
	state := pool.Get().(*hasher)
	defer pool.Put(state)
	// The copy keeps payload from escaping to the heap through the hash.Hash interface.
	state.message = append(state.message[:0], payload...)
	state.mac.Reset()
	state.mac.Write(state.message)
	return [signatureSize]byte(state.mac.Sum(state.sum[:0]))
}
