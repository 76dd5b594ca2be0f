package segment

import (
	"slices"
	"time"
)

// Timeline has the facts that a playlist needs from the history of a stream. The owner decides them when it numbers a
// segment, so the newest segment alone determines them on every server. It is zero in a segment of a release before 0.7.0.
type Timeline struct {
	// ProgramTimeNanos is the Unix time of the segment's first sample.
	ProgramTimeNanos int64 `json:",omitzero"`
	// SequenceOffset is the segment's number minus its HLS media sequence number. It changes only at a jump of the numbers.
	SequenceOffset uint64 `json:",omitzero"`
	// WindowStart is the lowest number that a playlist may list if it ends with this segment. It never decreases.
	WindowStart uint64 `json:",omitzero"`
	// PeakBitrateBps is the highest bitrate of the broadcast's segments up to this one.
	PeakBitrateBps int64 `json:",omitzero"`
	// DurationPeaks covers all segments of the stream up to this one.
	DurationPeaks DurationPeaks `json:",omitzero"`
	// AwaitsDiscontinuity is true from a loss in this rendition up to the next Info.Discontinuity. Another rendition had begun
	// these numbers without one, and the variants of a stream need the same discontinuity sequence numbers.
	AwaitsDiscontinuity bool `json:",omitzero"`
}

// IsDiscontinuous reports whether the segment does not continue the previous content of its rendition.
func (i *Info) IsDiscontinuous() bool { return i.Discontinuity || i.FollowsGap }

// HasGapTag reports whether a live playlist lists the segment with EXT-X-GAP. One that AwaitsDiscontinuity has content, but
// its timestamps and format may not match its discontinuity sequence.
func (i *Info) HasGapTag() bool { return i.IsGap || i.AwaitsDiscontinuity }

// HasDiscontinuityTag reports whether EXT-X-DISCONTINUITY precedes the segment in a live playlist. A segment that
// IsDiscontinuous has that tag, or has or follows an EXT-X-GAP.
func (i *Info) HasDiscontinuityTag() bool {
	return i.Discontinuity && i.DiscontinuityCount > 0
}

// GetMediaSequence returns the HLS media sequence number of the segment.
func (i *Info) GetMediaSequence() uint64 { return i.Number - i.SequenceOffset }

// DurationPeak states that segment LastNumber is the last one with a rounded duration of at least Seconds.
type DurationPeak struct {
	Seconds    uint32 `json:",omitzero"`
	LastNumber uint64 `json:",omitzero"`
}

// DurationPeaks bounds the longest duration of each suffix of a stream. Seconds descend, LastNumber ascends, and unused elements are zero.
type DurationPeaks [4]DurationPeak

// AddSegment returns p with a segment that is newer than all others. No result of GetTargetDuration decreases.
func (p DurationPeaks) AddSegment(number uint64, duration time.Duration) (result DurationPeaks) {
	added := DurationPeak{Seconds: uint32(RoundDuration(duration) / time.Second), LastNumber: number}
	peaks := append(slices.DeleteFunc(p[:], func(peak DurationPeak) bool { return peak.Seconds <= added.Seconds }), added)
	if len(peaks) > len(result) { // Merging the two oldest peaks overstates the result for the fewest running sessions.
		peaks[1].Seconds = peaks[0].Seconds
		peaks = peaks[1:]
	}
	copy(result[:], peaks)
	return result
}

// GetTargetDuration returns at least the RoundDuration of each segment from firstNumber, or 0 if there is none.
func (p DurationPeaks) GetTargetDuration(firstNumber uint64) time.Duration {
	for _, peak := range p {
		if peak.LastNumber >= firstNumber {
			return time.Duration(peak.Seconds) * time.Second
		}
	}
	return 0
}

// RoundDuration returns the lowest EXT-X-TARGETDURATION that permits a segment of duration.
func RoundDuration(duration time.Duration) time.Duration {
	return max(duration.Round(time.Second), time.Second)
}
