package segment

import (
	"crypto/sha256"
	"testing"
)

func TestIsIntactDetectsEachFlippedBit(t *testing.T) {
	body := []byte("the body of a segment")
	digest := sha256.Sum256(body)
	for _, checksum := range []Checksum{0, ComputeChecksum(body, digest)} {
		if !IsIntact(body, digest, checksum) {
			t.Errorf("IsIntact with checksum %08x = false, expected true", checksum)
		}
		for name, damaged := range map[string][]byte{"body": body, "digest": digest[:]} {
			for bit := range 8 * len(damaged) {
				damaged[bit/8] ^= 1 << (bit % 8)
				if IsIntact(body, digest, checksum) {
					t.Errorf("IsIntact with checksum %08x and bit %d of the %s flipped = true, expected false", checksum, bit, name)
				}
				damaged[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}
