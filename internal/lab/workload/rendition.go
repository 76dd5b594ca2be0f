package workload

import (
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// DefaultRendition is the name of the highest rendition of every stream that has several.
const DefaultRendition = "source"

func (v *validator) checkRenditions(background Background) {
	const key = "background.lower_renditions"
	if count := len(background.LowerRenditions); count >= segment.MaxRenditionCount {
		v.addError(key, "has %d elements, expected at most %d", count, segment.MaxRenditionCount-1)
	}
	previous := 1.0
	for _, share := range background.LowerRenditions {
		if !(share >= 0.01 && share < previous) {
			v.addError(key, "has %v after %v, expected descending shares from 0.01 to below 1", share, previous)
		}
		previous = share
	}
	if mean := background.MeanRenditionTime; mean != 0 && (mean < SegmentDuration || len(background.LowerRenditions) == 0) {
		v.addError("background.mean_rendition_time", "is %v, expected 0s, or at least %v together with %s", mean, SegmentDuration, key)
	}
}

// ListRenditions returns the renditions of stream, the highest first, or nil if the workload has none.
func (s *Scenario) ListRenditions(stream *Stream) (renditions []segment.Rendition) {
	for index, share := range s.background.LowerRenditions {
		if index == 0 {
			renditions = append(renditions, segment.Rendition{Name: DefaultRendition, BitrateBps: stream.BitrateBps})
		}
		renditions = append(renditions, segment.Rendition{Name: fmt.Sprint("lower-", index+1), BitrateBps: int64(share * float64(stream.BitrateBps))})
	}
	return renditions
}

// GetMeanRenditionTime returns 0 if viewers keep their renditions.
func (s *Scenario) GetMeanRenditionTime() time.Duration { return s.background.MeanRenditionTime }
