package media

import (
	"fmt"
	"strings"
)

// Sizes of the fields that precede child boxes (ISO/IEC 14496-12, 8.5.2).
const (
	sampleDescriptionHeaderSize = 8
	visualSampleEntrySize       = 78
	audioSampleEntrySize        = 28
	fullBoxHeaderSize           = 4
)

func (f *Format) addMP4Tracks(initialization []byte) {
	const handlerTypeOffset, dimensionsWordIndex = 8, 6
	for boxType, track := range iterateBoxes(findBox(initialization, "moov")) {
		if boxType != "trak" {
			continue
		}
		handlerType := string(readPadded(findBox(track, "mdia", "hdlr"), handlerTypeOffset, 4))
		for name, entry := range iterateBoxes(skipBytes(findBox(track, "mdia", "minf", "stbl", "stsd"), sampleDescriptionHeaderSize)) {
			switch handlerType {
			case "vide":
				dimensions := readWord(entry, dimensionsWordIndex)
				f.addTrack(identifyVisualEntry(name, skipBytes(entry, visualSampleEntrySize)), int(dimensions>>16), int(dimensions&0xFFFF))
			case "soun":
				f.addTrack(identifyAudioEntry(name, skipBytes(entry, audioSampleEntrySize)), 0, 0)
			}
		}
	}
}

// identifyVisualEntry returns the codec of a sample entry with the box type name and the child boxes children.
func identifyVisualEntry(name string, children []byte) string {
	for boxType, configuration := range iterateBoxes(children) {
		switch name + "/" + boxType {
		case "avc1/avcC", "avc3/avcC":
			return formatH264Codec(name, configuration)
		case "hvc1/hvcC", "hev1/hvcC":
			return formatH265Codec(name, skipBytes(configuration, 1))
		case "av01/av1C":
			fields := readPadded(configuration, 1, 2)
			bitDepth := 8 + 2*(fields[1]>>6&1) + 2*(fields[1]>>5&1)
			return fmt.Sprintf("av01.%d.%02d%c.%02d", fields[0]>>5, fields[0]&0x1F, "MH"[fields[1]>>7], bitDepth)
		case "vp09/vpcC":
			fields := readPadded(configuration, fullBoxHeaderSize, 3)
			return fmt.Sprintf("vp09.%02d.%02d.%02d", fields[0], fields[1], fields[2]>>4)
		}
	}
	return unknownCodec
}

// identifyAudioEntry is identifyVisualEntry for audio.
func identifyAudioEntry(name string, children []byte) string {
	switch name {
	case "mp4a":
		return identifyStreamDescriptor(skipBytes(findBox(children, "esds"), fullBoxHeaderSize))
	case "Opus", "fLaC", "alac", codecAC3, codecEAC3:
		return strings.ToLower(name)
	}
	return unknownCodec
}

// identifyStreamDescriptor returns the audio codec of an ES_Descriptor without optional fields (ISO/IEC 14496-1, 7.2.6.5).
func identifyStreamDescriptor(data []byte) string {
	const streamTag, decoderTag, specificInfoTag = 3, 4, 5
	const streamFieldsSize, decoderFieldsSize = 3, 13
	const mpeg4Audio, mpeg2Audio, mpeg1Audio, escapeObjectType = 0x40, 0x69, 0x6B, 31
	decoder := skipDescriptorHeader(skipBytes(skipDescriptorHeader(data, streamTag), streamFieldsSize), decoderTag)
	switch readPadded(decoder, 0, 1)[0] {
	case mpeg1Audio, mpeg2Audio:
		return codecMP3
	case mpeg4Audio:
		configuration := readPadded(skipDescriptorHeader(skipBytes(decoder, decoderFieldsSize), specificInfoTag), 0, 2)
		if objectType := configuration[0] >> 3; objectType == escapeObjectType {
			return formatMPEG4AudioCodec(escapeObjectType + 1 + (configuration[0]&7<<3 | configuration[1]>>5))
		} else if objectType != 0 {
			return formatMPEG4AudioCodec(objectType)
		}
	}
	return unknownCodec
}

// skipDescriptorHeader returns data after a descriptor's tag and variable-length size, or nil if it starts with another tag.
func skipDescriptorHeader(data []byte, tag byte) []byte {
	for offset := 1; offset < len(data) && data[0] == tag; offset++ {
		if data[offset]&0x80 == 0 {
			return data[offset+1:]
		}
	}
	return nil
}
