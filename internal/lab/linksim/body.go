package linksim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
)

// A synthetic body is bodyMarker, its real size, its full size, BodySpec.Series and
// BodySpec.Index as big-endian uint32 values, and pseudo-random bytes seeded by the last two.
const (
	bodyMarker = "\xb7\x1a\xf5\xc0\x9e\xd3\x81\xfe"
	// sizePrefixBytes is the length of the marker and the two sizes.
	sizePrefixBytes = len(bodyMarker) + 8
	bodyHeaderBytes = sizePrefixBytes + 8

	// MinBodyBytes is the smallest real size of a synthetic body.
	MinBodyBytes = 32
)

// BodySpec determines every byte of a synthetic segment body.
type BodySpec struct {
	// Series is random for each broadcast.
	Series uint32
	// Index is the upload index in the broadcast.
	Index uint32
	// Bytes is the real size, at least MinBodyBytes.
	Bytes int
	// FullBytes is the size that links charge, at least Bytes.
	FullBytes int
}

// GenerateBody returns the body that spec describes. It panics if the sizes are out of range.
func GenerateBody(spec BodySpec) []byte {
	if spec.Bytes < MinBodyBytes || spec.FullBytes < spec.Bytes || int64(spec.FullBytes) > math.MaxUint32 {
		panic(fmt.Sprintf("body has Bytes %d and FullBytes %d, expected %d <= Bytes <= FullBytes < 2^32",
			spec.Bytes, spec.FullBytes, MinBodyBytes))
	}
	body := append(make([]byte, 0, spec.Bytes+8), bodyMarker...)
	for _, field := range [...]uint32{uint32(spec.Bytes), uint32(spec.FullBytes), spec.Series, spec.Index} {
		body = binary.BigEndian.AppendUint32(body, field)
	}
	random := newBodyRandom(body)
	for len(body) < spec.Bytes {
		body = binary.LittleEndian.AppendUint64(body, random.Uint64())
	}
	return body[:spec.Bytes]
}

func newBodyRandom(header []byte) (random rand.PCG) {
	random.Seed(binary.BigEndian.Uint64(header[len(bodyMarker):]), binary.BigEndian.Uint64(header[sizePrefixBytes:]))
	return random
}

// ParseBodyHeader returns the spec that body states. It does not check the pseudo-random bytes.
func ParseBodyHeader(body []byte) (BodySpec, bool) {
	if len(body) < MinBodyBytes || !bytes.HasPrefix(body, []byte(bodyMarker)) {
		return BodySpec{}, false
	}
	realBytes, fullBytes := parseSizes(body)
	return BodySpec{
		Series:    binary.BigEndian.Uint32(body[sizePrefixBytes:]),
		Index:     binary.BigEndian.Uint32(body[sizePrefixBytes+4:]),
		Bytes:     len(body),
		FullBytes: int(fullBytes),
	}, realBytes == int64(len(body))
}

// ParseBody returns the spec of body, and false unless every byte equals GenerateBody's output.
func ParseBody(body []byte) (BodySpec, bool) {
	spec, hasHeader := ParseBodyHeader(body)
	if !hasHeader {
		return BodySpec{}, false
	}
	random := newBodyRandom(body)
	unchecked := body[bodyHeaderBytes:]
	for ; len(unchecked) >= 8; unchecked = unchecked[8:] {
		if binary.LittleEndian.Uint64(unchecked) != random.Uint64() {
			return BodySpec{}, false
		}
	}
	if !bytes.HasPrefix(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), random.Uint64()), unchecked) {
		return BodySpec{}, false
	}
	return spec, true
}

func parseSizes(prefix []byte) (realBytes, fullBytes int64) {
	sizes := prefix[len(bodyMarker):]
	return int64(binary.BigEndian.Uint32(sizes)), int64(binary.BigEndian.Uint32(sizes[4:]))
}
