// Package tlsrecord encrypts the outgoing records of an established TLS 1.3 connection that uses
// TLS_AES_128_GCM_SHA256 (RFC 8446, section 5.2). It uses 512-bit AES instructions and does not
// copy the plaintext, which crypto/tls cannot do. The handshake and all incoming records stay with
// crypto/tls. journal/tls-write-path.md has the measurements.
package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// FullPayloadSize is the payload of a full record: with its content type, a multiple of chunkSize.
	FullPayloadSize = 16<<10 - 1
	// FullRecordSize is the size of a full record on the wire.
	FullRecordSize = FullPayloadSize + overhead
	// KeyUpdateRecordSize is the size of a KeyUpdate record on the wire. No alert has this size.
	KeyUpdateRecordSize = len(keyUpdateMessage) + overhead

	headerSize = 5
	keySize    = 16
	nonceSize  = 12
	tagSize    = 16
	overhead   = headerSize + 1 + tagSize

	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23
	keyUpdateMessage    = "\x18\x00\x00\x01\x00" // With update_not_requested.
	closeNotifyAlert    = "\x01\x00"

	// maxRecordsPerKey is below the AES-GCM limit of 2^24.5 (RFC 8446, section 5.5).
	maxRecordsPerKey = 1 << 24
	// maxInitialSequence bounds the records, such as session tickets, before the first response.
	maxInitialSequence = 8
)

// Sealer holds the sending state of one connection. It is not safe for concurrent use.
type Sealer struct {
	secret   []byte
	iv       [nonceSize]byte
	sequence uint64 // Of the next record.
	nonce    [nonceSize]byte
	aead     cipher.AEAD // For records that are not full.
	vector   vectorGCM
}

// NewSealer continues the connection whose application traffic secret is secret, after
// lastRecord. It learns the sequence number by decrypting lastRecord, so it returns nil instead of
// ever using a wrong key or nonce. Once it returns a Sealer, no record that anything else encrypts
// may be sent: that record would repeat a nonce.
func NewSealer(secret, lastRecord []byte) *Sealer {
	if len(lastRecord) < overhead {
		return nil
	}
	sealer := &Sealer{}
	sealer.setSecret(secret)
	for range maxInitialSequence {
		plaintext, err := sealer.aead.Open(nil, sealer.takeNonce()[:], lastRecord[headerSize:], lastRecord[:headerSize])
		if err == nil && plaintext[len(plaintext)-1] == typeApplicationData {
			return sealer
		}
	}
	return nil
}

// AppendData appends payload to output as application data records. They must not overlap.
func (s *Sealer) AppendData(output, payload []byte) []byte {
	if s.sequence >= maxRecordsPerKey {
		output = s.AppendKeyUpdate(output)
	}
	for ; len(payload) >= FullPayloadSize; payload = payload[FullPayloadSize:] {
		start := len(output)
		output = appendHeader(output, FullPayloadSize)[:start+FullRecordSize]
		s.vector.sealRecord((*[FullRecordSize]byte)(output[start:]), (*[FullPayloadSize]byte)(payload), s.takeNonce())
	}
	if len(payload) > 0 {
		output = s.appendRecord(output, payload, typeApplicationData)
	}
	return output
}

// AppendKeyUpdate appends a KeyUpdate message to output, and changes to the next key.
func (s *Sealer) AppendKeyUpdate(output []byte) []byte {
	output = s.appendRecord(output, []byte(keyUpdateMessage), typeHandshake)
	s.setSecret(expandLabel(s.secret, "traffic upd", sha256.Size))
	return output
}

// AppendCloseNotify appends the alert that ends the connection to output.
func (s *Sealer) AppendCloseNotify(output []byte) []byte {
	return s.appendRecord(output, []byte(closeNotifyAlert), typeAlert)
}

func (s *Sealer) appendRecord(output, payload []byte, contentType byte) []byte {
	output = appendHeader(output, len(payload))
	plaintext := append(append(output[len(output):], payload...), contentType)
	return s.aead.Seal(output, s.takeNonce()[:], plaintext, output[len(output)-headerSize:])
}

// appendHeader also reserves capacity for the rest of the record.
func appendHeader(output []byte, payloadSize int) []byte {
	output = append(slices.Grow(output, payloadSize+overhead), typeApplicationData, 3, 3)
	return binary.BigEndian.AppendUint16(output, uint16(payloadSize+overhead-headerSize))
}

// takeNonce returns the nonce of the next record and advances the sequence number.
func (s *Sealer) takeNonce() *[nonceSize]byte {
	s.nonce = [nonceSize]byte{}
	binary.BigEndian.PutUint64(s.nonce[nonceSize-8:], s.sequence)
	subtle.XORBytes(s.nonce[:], s.nonce[:], s.iv[:])
	s.sequence++
	return &s.nonce
}

func (s *Sealer) setSecret(secret []byte) {
	key := expandLabel(secret, "key", keySize)
	block := requireSuccess(aes.NewCipher(key))
	s.secret, s.iv, s.sequence = secret, [nonceSize]byte(expandLabel(secret, "iv", nonceSize)), 0
	s.aead = requireSuccess(cipher.NewGCM(block))
	s.vector.setKey((*[keySize]byte)(key), block)
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func expandLabel(secret []byte, label string, size int) []byte {
	label = "tls13 " + label
	info := append(append([]byte{0, byte(size), byte(len(label))}, label...), 0)
	return requireSuccess(hkdf.Expand(sha256.New, secret, string(info), size))
}

// requireSuccess is for constructors that fail only on sizes, which are constants here.
func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("derive TLS keys: %v", err))
	}
	return value
}
