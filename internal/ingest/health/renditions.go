package health

import (
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// maxStartDifference covers the decode times of renditions that reorder different numbers of frames.
	maxStartDifference = 500 * time.Millisecond
	// errorLifetime is how long an error is reported after its latest segment.
	errorLifetime = time.Minute
)

// renditionSet has the renditions of the latest broadcast, in their order.
type renditionSet struct {
	declared segment.Renditions
	entries  [segment.MaxRenditionCount]renditionEntry
}

type renditionEntry struct {
	media   *api.MediaHealth // Immutable.
	bitrate bitrateMeter
	savedAt time.Time
	// gapCount counts the numbers that the rendition has skipped since newestNumber was first set.
	newestNumber, gapCount uint64
	// starts has the recent segments, by their number modulo its length.
	starts [8]segmentStart
	// misalignment is the latest evidence of unaligned keyframes.
	misalignment string
	misalignedAt time.Time
}

type segmentStart struct {
	number uint64
	time   time.Duration
}

// RecordRendition records a whole segment of a broadcast with renditions.
func (t *Tracker) RecordRendition(stream string, info segment.Info, body []byte) {
	if t == nil || info.IsGap {
		return
	}
	description, timing := describeMedia(body, info.Duration), media.MeasureSegment(body)
	// The count omits the keyframes of MP4 whose samples all have the default flags.
	frames := media.CountVideoFrames(body)
	lacksKeyframe := !frames.StartsWithKeyframe && ((frames.Frames > 0 && media.IsMPEGTS(body)) || (frames.Keyframes > 0 && description != nil && description.Width > 0))
	t.updateEntry(stream, true, func(e *entry, now time.Time) {
		if e.renditions == nil || e.renditions.declared != info.Renditions {
			e.renditions = &renditionSet{declared: info.Renditions}
		}
		own := &e.renditions.entries[info.RenditionIndex]
		if info.Number <= own.newestNumber {
			return
		} else if own.newestNumber != 0 && !info.Discontinuity {
			own.gapCount += info.Number - own.newestNumber - 1
		}
		own.newestNumber, own.savedAt, e.savedAt = info.Number, now, now
		if own.bitrate.addSegment(len(body), info.Duration); info.Duration >= minDescribedDuration {
			own.media = description
		}
		// A segment after an interruption may start anywhere.
		if info.Discontinuity || info.FollowsGap || timing.Duration == 0 {
			return
		}
		own.starts[info.Number%uint64(len(own.starts))] = segmentStart{info.Number, timing.Start}
		if lacksKeyframe {
			own.misalignment, own.misalignedAt = fmt.Sprintf("segment %d starts without a keyframe", info.Number), now
		} else if cause := e.renditions.compareStarts(info.Number, timing.Start); cause != "" {
			own.misalignment, own.misalignedAt = cause, now
		}
	})
}

func (s *renditionSet) hasReached(number uint64) bool {
	return slices.ContainsFunc(s.entries[:], func(entry renditionEntry) bool { return entry.newestNumber >= number })
}

// compareStarts describes a rendition in which the segment with number has another start, or returns "".
func (s *renditionSet) compareStarts(number uint64, start time.Duration) string {
	for index := range s.declared.GetCount() {
		other := s.entries[index].starts[number%uint64(len(s.entries[index].starts))]
		if difference := media.MeasureDistance(start, other.time); other.number == number && difference > maxStartDifference {
			return fmt.Sprintf("segment %d starts %.1f s apart from that of rendition %s", number, difference.Seconds(), s.declared.GetRendition(index).Name)
		}
	}
	return ""
}

// describeRenditions returns a copy of described, which may be nil, with the renditions of s.
func (s *renditionSet) describeRenditions(described *api.MediaHealth, now time.Time) *api.MediaHealth {
	var result api.MediaHealth
	if described != nil {
		result = *described
	}
	for index, declared := range s.declared.ListRenditions() {
		own := &s.entries[index]
		health := api.RenditionHealth{Name: declared.Name, GapCount: own.gapCount, Media: own.media}
		if !own.savedAt.IsZero() {
			health.BitrateBps, health.LastSaveAgeSeconds = own.bitrate.getBitrate(), new(measureAge(own.savedAt, now))
		}
		if result.Renditions = append(result.Renditions, health); now.Sub(own.misalignedAt) < errorLifetime {
			result.Errors = append(result.Errors, fmt.Sprintf("keyframes of rendition %s are not aligned: %s; %s", declared.Name, own.misalignment, api.AlignmentAdvice))
		}
	}
	return &result
}
