// Package ingresstest records the output of a protocol in tests.
package ingresstest

import (
	"bytes"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/media/segmenter"
)

// Recorder is an ingress.Sink that cuts its frames as an ingress does.
type Recorder struct {
	*segmenter.Group
	// VideoFrames are the concatenated units of each video frame.
	VideoFrames []string
	// Segments are those of the first rendition, and OtherFrameCount is the number of video frames in the others.
	Segments           []media.Segment
	OtherFrameCount    int
	DiscontinuityCount int
	BitrateBps         int64
	// Warnings has each distinct cause once.
	Warnings []string
}

// NewRecorder returns a Recorder of segments of 2 s and at most 1 MiB.
func NewRecorder() *Recorder {
	r := new(Recorder)
	var current media.Segment
	r.Group = segmenter.NewGroup(segmenter.Options{
		SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 1 << 20,
		ReportWarning: func(cause string) {
			if !slices.Contains(r.Warnings, cause) {
				r.Warnings = append(r.Warnings, cause)
			}
		},
		EmitPart: func(part segmenter.Part) error {
			if part.Rendition > 0 {
				r.OtherFrameCount += media.CountVideoFrames(part.Body).Frames
				return nil
			}
			if current.Body, current.Duration = append(current.Body, part.Body...), current.Duration+part.Duration; part.Discontinuity {
				current.Discontinuity, r.DiscontinuityCount = true, r.DiscontinuityCount+1
			}
			if part.IsLast {
				r.Segments, current = append(r.Segments, current), media.Segment{}
			}
			return nil
		},
	})
	return r
}

// WriteFrame implements ingress.Sink.
func (r *Recorder) WriteFrame(frame elementary.Frame) error {
	if frame.Format.Codec.IsVideo() {
		r.VideoFrames = append(r.VideoFrames, string(bytes.Join(frame.Units, nil)))
	}
	return r.Group.WriteFrame(frame)
}

// DeclareBitrate implements ingress.Sink.
func (r *Recorder) DeclareBitrate(bitrateBps int64) { r.BitrateBps = bitrateBps }
