package segmentlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"
)

const formatVersion = 1

// maxCachedMetadataBytes bounds the metadata that the index keeps of an entry that this process has written.
const maxCachedMetadataBytes = 1 << 10

// Offsets in the fixed part of a record header. Integers are little-endian. The stream name, the
// metadata and the body follow it.
const (
	markerOffset         = 0  // uint64: the marker of the file.
	headerChecksumOffset = 8  // uint32: CRC-32C from bodyChecksumOffset to the end of the metadata.
	bodyChecksumOffset   = 12 // uint32: CRC-32C of the body.
	epochOffset          = 16 // uint64
	numberOffset         = 24 // uint64
	metadataSizeOffset   = 32 // uint32
	bodySizeOffset       = 36 // uint32
	streamSizeOffset     = 40 // uint8
	flagsOffset          = 41 // uint8
	fixedHeaderBytes     = 42
)

// flagStartsBatch marks the first record after a sync: all earlier bytes of the file were durable
// when it was written.
const flagStartsBatch = 1

var fileNamePattern = regexp.MustCompile(`^([0-9a-f]{16})-([0-9a-f]{16})\.v([0-9]+)\.log$`)

// fileID is encoded in the file name, where damage to the content cannot reach it.
type fileID struct {
	// sequence orders the files of a directory.
	sequence uint64
	// marker is random and starts each record. Recovery searches for it after damage, so a body
	// that contains an encoded record is never mistaken for one.
	marker uint64
}

func (id fileID) formatName() string {
	return fmt.Sprintf("%016x-%016x.v%d.log", id.sequence, id.marker, formatVersion)
}

// parseFileName returns isLogFile false for the name of an unrelated file.
func parseFileName(name string) (id fileID, isLogFile bool, err error) {
	match := fileNamePattern.FindStringSubmatch(name)
	if match == nil {
		return fileID{}, false, nil
	}
	if match[3] != strconv.Itoa(formatVersion) {
		return fileID{}, true, fmt.Errorf("file %s has version %s, expected %d: %w",
			name, match[3], formatVersion, ErrUnsupportedVersion)
	}
	// The pattern admits only 16 hexadecimal digits, so parsing cannot fail.
	id.sequence, _ = strconv.ParseUint(match[1], 16, 64)
	id.marker, _ = strconv.ParseUint(match[2], 16, 64)
	return id, true, nil
}

// recordHeader is a record without its body.
type recordHeader struct {
	key          Key
	metadata     []byte
	bodySize     int64
	bodyChecksum uint32
	startsBatch  bool
	// omittedBytes and omittedChecksum replace metadata after omitLargeMetadata.
	omittedBytes    int
	omittedChecksum uint32
}

// omitLargeMetadata releases metadata above maxCachedMetadataBytes. With renditions it can far exceed the body.
func (h *recordHeader) omitLargeMetadata() {
	if len(h.metadata) > maxCachedMetadataBytes {
		h.metadata, h.omittedBytes, h.omittedChecksum = nil, len(h.metadata), computeChecksum(h.metadata)
	}
}

// restoreMetadata returns h with its metadata, which may alias encoded, the stored record. It returns false if that is damaged.
func (h recordHeader) restoreMetadata(encoded []byte) (restored recordHeader, isIntact bool) {
	if h.omittedBytes == 0 {
		return h, true
	}
	endOffset := int(h.getEncodedSize())
	h.metadata, h.omittedBytes = encoded[endOffset-h.omittedBytes:endOffset:endOffset], 0
	return h, computeChecksum(h.metadata) == h.omittedChecksum
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func (h *recordHeader) getEncodedSize() int64 {
	return int64(fixedHeaderBytes + len(h.key.Stream) + len(h.metadata) + h.omittedBytes)
}

func (h *recordHeader) getRecordSize() int64 { return h.getEncodedSize() + h.bodySize }

func (h *recordHeader) encodeHeader(marker uint64) []byte {
	encoded := make([]byte, fixedHeaderBytes, h.getEncodedSize())
	binary.LittleEndian.PutUint64(encoded[markerOffset:], marker)
	binary.LittleEndian.PutUint32(encoded[bodyChecksumOffset:], h.bodyChecksum)
	binary.LittleEndian.PutUint64(encoded[epochOffset:], h.key.Epoch)
	binary.LittleEndian.PutUint64(encoded[numberOffset:], h.key.Number)
	binary.LittleEndian.PutUint32(encoded[metadataSizeOffset:], uint32(len(h.metadata)))
	binary.LittleEndian.PutUint32(encoded[bodySizeOffset:], uint32(h.bodySize))
	encoded[streamSizeOffset] = byte(len(h.key.Stream))
	if h.startsBatch {
		encoded[flagsOffset] = flagStartsBatch
	}
	encoded = append(append(encoded, h.key.Stream...), h.metadata...)
	binary.LittleEndian.PutUint32(encoded[headerChecksumOffset:], computeChecksum(encoded[bodyChecksumOffset:]))
	return encoded
}

// decodeHeaderSize returns the size of the whole header that starts with fixed, and false if the
// marker differs or the size is above the limit.
func decodeHeaderSize(fixed []byte, marker uint64) (int64, bool) {
	metadataSize := int64(binary.LittleEndian.Uint32(fixed[metadataSizeOffset:]))
	valid := binary.LittleEndian.Uint64(fixed[markerOffset:]) == marker && metadataSize <= MaxMetadataBytes
	return fixedHeaderBytes + int64(fixed[streamSizeOffset]) + metadataSize, valid
}

// decodeHeader parses a header of the size from decodeHeaderSize, and returns false if its
// checksum differs. The metadata aliases encoded.
func decodeHeader(encoded []byte) (recordHeader, bool) {
	if binary.LittleEndian.Uint32(encoded[headerChecksumOffset:]) != computeChecksum(encoded[bodyChecksumOffset:]) {
		return recordHeader{}, false
	}
	streamEnd := fixedHeaderBytes + int(encoded[streamSizeOffset])
	return recordHeader{
		key: Key{
			Stream: string(encoded[fixedHeaderBytes:streamEnd]),
			Epoch:  binary.LittleEndian.Uint64(encoded[epochOffset:]),
			Number: binary.LittleEndian.Uint64(encoded[numberOffset:]),
		},
		metadata:     encoded[streamEnd:],
		bodySize:     int64(binary.LittleEndian.Uint32(encoded[bodySizeOffset:])),
		bodyChecksum: binary.LittleEndian.Uint32(encoded[bodyChecksumOffset:]),
		startsBatch:  encoded[flagsOffset]&flagStartsBatch != 0,
	}, true
}
