package hlsupload

import (
	"strings"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
)

const separateTracksCause = "audio and video are in separate variants, expected audio in each variant with video, as in -var_stream_map 'v:0,a:0 v:1,a:1'"

// inspectTracks takes a segment or an initialization section. Both results are false if a codec is unknown.
func inspectTracks(body []byte) (hasAudio, hasVideo bool) {
	format := media.InspectFormat(body)
	return classifyTracks(len(format.Codecs), format.Width)
}

func classifyTracks(codecCount, width int) (hasAudio, hasVideo bool) {
	if width > 0 {
		return codecCount > 1, codecCount > 0
	}
	return codecCount > 0, false
}

// hasSeparateTracks reports whether one rendition has only video, and another only audio.
func hasSeparateTracks(renditions []metadata.EncoderRendition) bool {
	var hasOnlyAudio, hasOnlyVideo bool
	for _, rendition := range renditions {
		hasAudio, hasVideo := classifyTracks(len(strings.FieldsFunc(rendition.Codecs, func(letter rune) bool { return letter == ',' })), rendition.Width)
		hasOnlyAudio, hasOnlyVideo = hasOnlyAudio || (hasAudio && !hasVideo), hasOnlyVideo || (hasVideo && !hasAudio)
	}
	return hasOnlyAudio && hasOnlyVideo
}

// lacksTrackOf reports whether body, which is of another variant, has audio or video that selected lacks.
func lacksTrackOf(selected metadata.EncoderVariant, body []byte) bool {
	hasAudio, hasVideo := inspectTracks(body)
	return selected.HasAudio != selected.HasVideo && ((hasAudio && !selected.HasAudio) || (hasVideo && !selected.HasVideo))
}
