package hlsupload

import (
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
)

const separateTracksCause = "audio and video are in separate variants, expected both in one playlist; remove -var_stream_map"

// inspectTracks takes a segment or an initialization section. Both results are false if a codec is unknown.
func inspectTracks(body []byte) (hasAudio, hasVideo bool) {
	format := media.InspectFormat(body)
	if format.Width > 0 {
		return len(format.Codecs) > 1, len(format.Codecs) > 0
	}
	return len(format.Codecs) > 0, false
}

// lacksTrackOf reports whether body, which is of another variant, has audio or video that selected lacks.
func lacksTrackOf(selected metadata.EncoderVariant, body []byte) bool {
	hasAudio, hasVideo := inspectTracks(body)
	return selected.HasAudio != selected.HasVideo && ((hasAudio && !selected.HasAudio) || (hasVideo && !selected.HasVideo))
}
