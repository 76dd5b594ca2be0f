// Package elementary represents coded audio and video frames independently of a protocol or a container.
// A demultiplexer passes payloads to one Parser for each track, which passes Frames to a Sink.
package elementary

import (
	"errors"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// videoClockRate is the Format.ClockRate of every video track.
const videoClockRate = 90000

// ErrUnsupportedCodec indicates a track that no Parser accepts.
var ErrUnsupportedCodec = errors.New("expected H.264, HEVC or AV1 video, and AAC, MP3, MP2, AC-3 or Opus audio")

// Format is an immutable decoder configuration. A Parser keeps the pointer until the configuration changes.
type Format struct {
	Codec codecs.Codec
	// ClockRate is the number of ticks per second: the sample rate, for audio.
	ClockRate int64
}

// Frame is one picture or one audio packet.
type Frame struct {
	Format *Format
	// DTS and PTS are the decode and presentation times on the encoder's clock, without wraps.
	DTS, PTS time.Duration
	// IsKeyframe is true if a decoder can start at this frame, as it can at any audio frame.
	IsKeyframe bool
	// IsContinuation is true for video that has no timestamp of its own: further slices, or a field or picture, after those of the previous Frame.
	IsContinuation bool
	// FollowsJump is set by a segmenter on the first frame after a jump of its track's timestamps.
	FollowsJump bool
	// SampleCount is the duration of an audio frame in ticks, and 0 for video.
	SampleCount int64
	// Units are the NAL units of H.264 and HEVC, with the parameter sets on each keyframe. Other codecs have one unit,
	// which the original header precedes in ADTS.
	Units [][]byte
	// TrackID distinguishes the tracks of one kind. A Parser leaves it 0.
	TrackID uint8
	// SegmentIndex is set by a segmenter that cuts several renditions alike.
	SegmentIndex uint64
}

// Track identifies the frames of one Parser.
type Track struct {
	IsVideo bool
	ID      uint8
}

// GetTrack returns the track of f.
func (f Frame) GetTrack() Track { return Track{f.Format.Codec.IsVideo(), f.TrackID} }

// Sink receives the frames of each track in decode order.
type Sink interface {
	// WriteFrame must not retain frame.Units.
	WriteFrame(frame Frame) error
	// MarkLoss reports that frames of track may be missing before its next one. It does not affect other tracks.
	MarkLoss(track Track, cause string) error
}

// TrackSink is the Sink of a demultiplexer.
type TrackSink interface {
	Sink
	// DeclareTrack precedes the frames of track, and reports whether the Sink takes them.
	DeclareTrack(track Track) (isUsed bool, err error)
	// ReportWarning names input that does not reach the Sink.
	ReportWarning(cause string)
}

// Payload is the content of one RTMP message, or some of that of a PES packet.
type Payload struct {
	Data     []byte
	DTS, PTS time.Duration
	// HasKeyframeFlag is the container's claim, which some encoders omit.
	HasKeyframeFlag bool
	// IsUntimed is true if DTS and PTS are unknown. Only a StreamParser accepts that.
	IsUntimed bool
}

// Parser converts the payloads of one track to frames. It retains no argument.
type Parser interface {
	// SetConfiguration applies an out-of-band decoder configuration record. It ignores an empty one.
	SetConfiguration(record []byte) error
	// ParsePayload writes the frames of payload to sink. It reports as lost those that precede the track's configuration.
	ParsePayload(payload Payload, sink Sink) error
}

// StreamParser converts one track of MPEG-TS to frames. Its payloads may end anywhere. It retains no argument.
type StreamParser interface {
	// ParsePayload writes the frames that payload completes to sink.
	ParsePayload(payload Payload, sink Sink) error
	// EndInput precedes a gap, a pause or the end of the input. It discards the last frame, unless isComplete.
	EndInput(isComplete bool, sink Sink) error
}

// ConvertToDuration returns the duration of ticks at clockRate.
func ConvertToDuration(ticks, clockRate int64) time.Duration {
	return time.Duration(ticks/clockRate)*time.Second + time.Duration(ticks%clockRate)*time.Second/time.Duration(clockRate)
}

// ConvertToTicks returns the number of ticks at clockRate that is nearest to duration, which must not be negative.
func ConvertToTicks(duration time.Duration, clockRate int64) int64 {
	return int64(duration/time.Second)*clockRate + int64((duration%time.Second*time.Duration(clockRate)+time.Second/2)/time.Second)
}
