package media

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// Format describes the audio and video tracks of a segment.
type Format struct {
	// Codecs has the RFC 6381 name of each codec. It is nil unless the codecs of all tracks are known.
	Codecs []string
	// Width and Height are those of the first video track in pixels, or 0 if they are unknown.
	Width, Height int
}

// InspectFormat returns the Format of an MPEG-TS segment, or of an MP4 segment that starts with its initialization
// section. It returns the zero value for any other body. It reads only headers, in linear time.
func InspectFormat(body []byte) Format {
	defer recoverParser(nil)
	var format Format
	if initialization, _, isMP4 := SplitMP4(body); !isMP4 {
		format.addMPEGTSTracks(body)
	} else if len(initialization) <= MaxInitializationBytes {
		format.addMP4Tracks(initialization)
	}
	if slices.Contains(format.Codecs, unknownCodec) {
		format.Codecs = nil
	}
	return format
}

// Codec names without parameters.
const (
	unknownCodec = ""
	codecMP3     = "mp4a.40.34"
	codecAC3     = "ac-3"
	codecEAC3    = "ec-3"
	codecOpus    = "opus"
)

// addTrack takes a width and height of 0 for audio.
func (f *Format) addTrack(codec string, width, height int) {
	if !slices.Contains(f.Codecs, codec) {
		f.Codecs = append(f.Codecs, codec)
	}
	if f.Width == 0 && width > 0 && height > 0 {
		f.Width, f.Height = width, height
	}
}

// readPadded returns size bytes of data from offset. Bytes after the end of data are 0.
func readPadded(data []byte, offset, size int) []byte {
	field := make([]byte, size)
	copy(field, skipBytes(data, offset))
	return field
}

func skipBytes(data []byte, count int) []byte { return data[min(count, len(data)):] }

// formatH264Codec takes a sequence parameter set or an avcC box, which both have the profile, constraints and level at offset 1.
func formatH264Codec(sampleEntry string, configuration []byte) string {
	return fmt.Sprintf("%s.%x", sampleEntry, readPadded(configuration, 1, 3))
}

// formatH265Codec follows ISO/IEC 14496-15, E.3. data starts with the general profile_tier_level structure.
func formatH265Codec(sampleEntry string, data []byte) string {
	fields := readPadded(data, 0, 12)
	profileSpace, tier := []string{"", "A", "B", "C"}[fields[0]>>6], "LH"[fields[0]>>5&1]
	codec := fmt.Sprintf("%s.%s%d.%X.%c%d", sampleEntry, profileSpace, fields[0]&0x1F, bits.Reverse32(binary.BigEndian.Uint32(fields[1:])), tier, fields[11])
	for _, constraints := range bytes.TrimRight(fields[5:11], "\x00") {
		codec += fmt.Sprintf(".%X", constraints)
	}
	return codec
}

func formatMPEG4AudioCodec(objectType byte) string { return fmt.Sprintf("mp4a.40.%d", objectType) }
