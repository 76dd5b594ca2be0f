package segmenter

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media/elementary"
)

// container multiplexes the frames of one period.
type container interface {
	getContentType() string
	// addAudioTrack reports whether a container of only video has added a track of format within the current segment.
	addAudioTrack(format *elementary.Format) (bool, error)
	// writeFrame takes a frame with output times, and does not retain its units.
	writeFrame(frame elementary.Frame) error
	// takePart returns the frames since the previous call, whose main track lasts until end.
	// The result is valid until the next call of any method.
	takePart(end time.Duration, endsSegment bool) ([]byte, error)
}

func needsMP4(format *elementary.Format) bool {
	if format == nil {
		return false
	}
	aac, isAAC := format.Codec.(*codecs.MPEG4Audio)
	return getStreamType(format.Codec) == 0 || (isAAC && aac.Config.FrameLengthFlag) // ADTS has no frames of 960 samples.
}

// newContainer prefers MPEG-TS, because GStreamer neither joins fragmented MP4 nor follows its
// discontinuities (journal/ingress-container.md).
func newContainer(formats [kindCount]*elementary.Format, prefersMP4 bool) (container, error) {
	if prefersMP4 || slices.ContainsFunc(formats[:], needsMP4) {
		return newMP4Container(formats)
	}
	return newTransportContainer(formats)
}
