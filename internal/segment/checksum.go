package segment

import (
	"crypto/sha256"
	"hash/crc32"
)

// Checksum is the CRC-32C of a body and its Digest. The owner computes both from the same bytes, so
// every later server can detect damage to either at a twentieth of the cost of SHA-256.
// Servers authenticate each other, so the check need not resist forgery.
type Checksum uint32

// ComputeChecksum returns the Checksum of body, which has digest.
func ComputeChecksum(body []byte, digest Digest) Checksum {
	table := crc32.MakeTable(crc32.Castagnoli)
	return Checksum(crc32.Update(crc32.Checksum(body, table), table, digest[:]))
}

// IsIntact reports whether body has digest. It computes the digest itself if checksum is 0.
func IsIntact(body []byte, digest Digest, checksum Checksum) bool {
	if checksum == 0 {
		return sha256.Sum256(body) == digest
	}
	return ComputeChecksum(body, digest) == checksum
}
