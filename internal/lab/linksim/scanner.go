package linksim

import "bytes"

// bodyScanner finds synthetic bodies in a byte stream, across write boundaries.
type bodyScanner struct {
	// prefix holds the start of a size prefix whose end has not been written yet.
	prefix       [sizePrefixBytes]byte
	prefixLength int
	// remainingBytes and remainingCharge describe the unscanned part of the current body.
	remainingBytes  int64
	remainingCharge int64
	hasCompleteBody bool
}

// span is a run of bytes that are all payload or all control traffic.
type span struct {
	length    int
	charge    int64 // Bytes that the link charges.
	isPayload bool
}

// scanSpan consumes the first span of data, which is not empty. The span's charge exceeds
// maxCharge only if one real byte does.
func (s *bodyScanner) scanSpan(data []byte, maxCharge int64) span {
	if s.remainingBytes == 0 {
		if length := s.scanControl(data[:min(int64(len(data)), maxCharge)]); length > 0 {
			return span{length: length, charge: int64(length)}
		}
	}
	length := min(int64(len(data)), s.remainingBytes)
	if s.remainingCharge > maxCharge {
		length = min(length, max(1, maxCharge*s.remainingBytes/s.remainingCharge))
	}
	charge := int64(uint64(s.remainingCharge) * uint64(length) / uint64(s.remainingBytes))
	s.remainingBytes -= length
	s.remainingCharge -= charge
	s.hasCompleteBody = s.hasCompleteBody || s.remainingBytes == 0
	return span{length: int(length), charge: charge, isPayload: true}
}

// scanControl consumes and counts the leading control bytes of data. It returns 0 after it has
// entered a body. The part of a size prefix in earlier writes counts as control bytes.
func (s *bodyScanner) scanControl(data []byte) int {
	if s.prefixLength == 0 {
		if offset := findPrefix(data); offset > 0 {
			return offset
		}
	}
	consumedBytes := s.prefixLength
	s.prefixLength += copy(s.prefix[consumedBytes:], data)
	if !matchesMarker(s.prefix[:s.prefixLength]) {
		s.prefixLength = 0
		return s.scanControl(data)
	}
	if s.prefixLength < sizePrefixBytes {
		return len(data)
	}
	s.prefixLength = 0
	realBytes, fullBytes := parseSizes(s.prefix[:])
	if realBytes < MinBodyBytes || fullBytes < realBytes {
		return sizePrefixBytes - consumedBytes
	}
	s.remainingBytes = realBytes - int64(consumedBytes)
	s.remainingCharge = fullBytes - int64(consumedBytes)
	return 0
}

// findPrefix returns the offset of the first marker in data, including one that the end of data
// truncates, or len(data).
func findPrefix(data []byte) int {
	if offset := bytes.Index(data, []byte(bodyMarker)); offset >= 0 {
		return offset
	}
	offset := max(0, len(data)-len(bodyMarker)+1)
	for !matchesMarker(data[offset:]) {
		offset++
	}
	return offset
}

func matchesMarker(data []byte) bool {
	length := min(len(data), len(bodyMarker))
	return string(data[:length]) == bodyMarker[:length]
}
