package segmenter

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	// stillInterval gives a segment of 2 s three pictures. With fewer, hls.js misjudges the duration of the last.
	stillInterval = 2 * time.Second / 3
	// hevcEndOfSequence lets a decoder accept a CRA picture whose picture order count it has had.
	hevcEndOfSequence = "\x48\x01"
)

// stillPicture is the latest keyframe. It stands in for video that has stopped, because hls.js loads no further than one
// segment without video (journal/ingress-media-model.md).
type stillPicture struct {
	keyframe elementary.Frame // Without Units.
	// data has the units, each of which ends at an offset in unitEnds.
	data     []byte
	unitEnds []int
	// isOpen is true while continuations belong to keyframe, and isShown from its first repetition to the next keyframe.
	isOpen, isShown bool
}

// recordFrame takes each video frame that is written.
func (s *stillPicture) recordFrame(frame elementary.Frame) {
	if frame.IsKeyframe {
		s.keyframe, s.data, s.unitEnds, s.isShown = frame, s.data[:0], s.unitEnds[:0], false
		s.keyframe.Units, s.keyframe.FollowsJump = nil, false
	}
	if s.isOpen = frame.IsKeyframe || (s.isOpen && frame.IsContinuation && len(s.data)+8*len(s.unitEnds) < elementary.MaxFrameBytes); s.isOpen {
		for _, unit := range frame.Units {
			s.data = append(s.data, unit...)
			s.unitEnds = append(s.unitEnds, len(s.data))
		}
	}
}

// writeStillPicture follows each audio frame of a period. It repeats the latest keyframe once the video has paused for maxTrackSilence.
func (s *Segmenter) writeStillPicture(segmentIndex uint64) error {
	p, still := s.period, &s.still
	silence := p.silences[kindVideo]
	if silence <= maxTrackSilence && (!still.isShown || silence < stillInterval) {
		return nil
	}
	frame, start := still.keyframe, 0
	for _, end := range still.unitEnds {
		frame.Units, start = append(frame.Units, still.data[start:end]), end
	}
	dts := p.clocks[kindVideo].dts + silence
	frame.DTS, frame.PTS, frame.SegmentIndex = dts, dts+frame.PTS-frame.DTS, segmentIndex
	_, isHEVC := frame.Format.Codec.(*codecs.H265)
	if isHEVC {
		frame.Units = append(frame.Units, []byte(hevcEndOfSequence))
	}
	if !still.isShown {
		s.options.reportWarning("the video has stopped for " + maxTrackSilence.String() + ", so its last keyframe is repeated")
		if still.isShown, s.videoFormat = true, nil; isHEVC {
			if err := p.addFrame(elementary.Frame{Format: frame.Format, DTS: dts, PTS: dts, IsContinuation: true, Units: frame.Units[len(frame.Units)-1:]}); err != nil {
				return err
			}
		}
	}
	return p.addFrame(frame)
}
