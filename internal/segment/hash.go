package segment

import (
	"crypto/sha256"
	"encoding"
	"fmt"
	"hash"
	"hash/crc32"
)

// HashState is the progress of the Digest and the Checksum of a segment after some of its bytes. It is
// read-only and can be stored. The zero value precedes the first byte.
type HashState struct {
	// SHA256 has the binary form of crypto/sha256, which later Go releases can read.
	SHA256 []byte
	CRC    uint32
}

// AppendBytes returns the state after the next bytes of the segment.
func (s HashState) AppendBytes(next []byte) HashState {
	digest := s.restoreDigest()
	digest.Write(next)
	encoded, _ := digest.(encoding.BinaryMarshaler).MarshalBinary() // It never fails.
	return HashState{encoded, crc32.Update(s.CRC, crc32.MakeTable(crc32.Castagnoli), next)}
}

// ComputeSums returns the results for a segment that ends at s.
func (s HashState) ComputeSums() (Digest, Checksum) {
	digest := Digest(s.restoreDigest().Sum(nil))
	return digest, Checksum(crc32.Update(s.CRC, crc32.MakeTable(crc32.Castagnoli), digest[:]))
}

// ValidateState returns an error if the other methods would panic.
func (s HashState) ValidateState() error {
	_, err := s.decodeDigest()
	return err
}

func (s HashState) decodeDigest() (hash.Hash, error) {
	digest := sha256.New()
	if len(s.SHA256) > 0 {
		if err := digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(s.SHA256); err != nil {
			return nil, fmt.Errorf("restore the SHA-256 state %.128x: %w", s.SHA256, err)
		}
	}
	return digest, nil
}

func (s HashState) restoreDigest() hash.Hash {
	digest, err := s.decodeDigest()
	if err != nil {
		panic(err)
	}
	return digest
}
