package rtmp

import (
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// fourCC identifies a codec.
type fourCC [4]byte

const (
	codecH264 = "avc1"
	codecHEVC = "hvc1"
	codecAAC  = "mp4a"
	codecMP3  = ".mp3"
)

// Values of the FLV specification (E.4.2, E.4.3) and of Enhanced RTMP v2.
const (
	videoIsEnhanced  = 0x80
	frameTypeKey     = 1
	frameTypeCommand = 5
	videoIDH264      = 7
	// videoIDHEVC is in no specification, but hardware encoders use it.
	videoIDHEVC = 12

	soundFormatMP3       = 2
	soundFormatEnhanced  = 9
	soundFormatAAC       = 10
	soundFormatMP3At8kHz = 14

	packetSequenceStart   = 0
	packetCodedFrames     = 1
	packetCodedFramesX    = 3
	packetAudioMultitrack = 5
	packetVideoMultitrack = 6
	packetModEx           = 7

	layoutOneTrack   = 0
	layoutManyCodecs = 2
)

type tagContent int

const (
	// contentOther includes the end of a sequence, and color and channel metadata.
	contentOther tagContent = iota
	contentConfiguration
	contentFrame
)

// tagHeader describes an audio or video message.
type tagHeader struct {
	content            tagContent
	codec              fourCC
	isKeyframe         bool
	hasCompositionTime bool // Applies only to H.264 and HEVC.
	isMultitrack       bool
	layout             uint8
}

// trackBody is one track's share of a message.
type trackBody struct {
	trackID         uint8
	codec           fourCC
	compositionTime time.Duration
	data            []byte
}

// parseVideoHeader requires that input is not empty.
func parseVideoHeader(input *cryptobyte.String) (header tagHeader, isValid bool) {
	var first, packetType uint8
	input.ReadUint8(&first)
	header.isKeyframe, header.hasCompositionTime = first>>4&7 == frameTypeKey, true
	switch codecID := first & 0x0F; {
	case first>>4&7 == frameTypeCommand:
		return header, true
	case first&videoIsEnhanced != 0:
		isValid = header.readEnhancedFields(input, first&0x0F, packetVideoMultitrack)
		return header, isValid
	case codecID == videoIDH264:
		copy(header.codec[:], codecH264)
	case codecID == videoIDHEVC:
		copy(header.codec[:], codecHEVC)
	default:
		return describeUnknownCodec("v", codecID), true
	}
	isValid = input.ReadUint8(&packetType)
	header.content = classifyPacket(packetType)
	return header, isValid
}

// parseAudioHeader requires that input is not empty.
func parseAudioHeader(input *cryptobyte.String) (header tagHeader, isValid bool) {
	var first, packetType uint8
	switch input.ReadUint8(&first); first >> 4 {
	case soundFormatEnhanced:
		isValid = header.readEnhancedFields(input, first&0x0F, packetAudioMultitrack)
		return header, isValid
	case soundFormatAAC:
		isValid = input.ReadUint8(&packetType)
		return tagHeader{content: classifyPacket(packetType), codec: fourCC([]byte(codecAAC))}, isValid
	case soundFormatMP3, soundFormatMP3At8kHz:
		return tagHeader{content: contentFrame, codec: fourCC([]byte(codecMP3))}, true
	}
	return describeUnknownCodec("a", first>>4), true
}

// describeUnknownCodec names a legacy codec by its kind and number, for the error message.
func describeUnknownCodec(kind string, id uint8) tagHeader {
	return tagHeader{content: contentFrame, codec: fourCC(fmt.Appendf(nil, "%s#%02d", kind, id))}
}

func classifyPacket(packetType uint8) tagContent {
	switch packetType {
	case packetSequenceStart:
		return contentConfiguration
	case packetCodedFrames, packetCodedFramesX:
		return contentFrame
	}
	return contentOther
}

func (h *tagHeader) readEnhancedFields(input *cryptobyte.String, packetType, multitrackType uint8) bool {
	for ; packetType == packetModEx; packetType &= 0x0F { // The only modifier refines the timestamp by nanoseconds.
		var shortSize uint8
		isValid := input.ReadUint8(&shortSize)
		size := uint16(shortSize)
		if !isValid || (shortSize == 0xFF && !input.ReadUint16(&size)) || !input.Skip(int(size)+1) || !input.ReadUint8(&packetType) {
			return false
		}
	}
	if h.isMultitrack = packetType == multitrackType; h.isMultitrack {
		if !input.ReadUint8(&packetType) {
			return false
		}
		h.layout, packetType = packetType>>4, packetType&0x0F
	}
	h.content, h.hasCompositionTime = classifyPacket(packetType), packetType == packetCodedFrames
	return h.layout == layoutManyCodecs || input.CopyBytes(h.codec[:])
}

func (h *tagHeader) readTrackBody(input *cryptobyte.String) (body trackBody, isValid bool) {
	body.codec = h.codec
	if (h.layout == layoutManyCodecs && !input.CopyBytes(body.codec[:])) || (h.isMultitrack && !input.ReadUint8(&body.trackID)) {
		return body, false
	}
	var data cryptobyte.String
	if h.layout == layoutOneTrack {
		data, *input = *input, nil
	} else if !input.ReadUint24LengthPrefixed(&data) {
		return body, false
	}
	var offset uint32
	isValid = !h.hasCompositionTime || (string(body.codec[:]) != codecH264 && string(body.codec[:]) != codecHEVC) || data.ReadUint24(&offset)
	body.compositionTime, body.data = time.Duration(int32(offset<<8)>>8)*time.Millisecond, data
	return body, isValid
}
