// Package segmentpb defines the messages that the segment log, ingest and replication share.
package segmentpb

import "bitlark.example/bitlark/internal/segment"

// EncodeTimeline returns the wire form of timeline, or nil for the zero value.
func EncodeTimeline(timeline segment.Timeline) *Timeline {
	if timeline == (segment.Timeline{}) {
		return nil
	}
	message := &Timeline{
		ProgramTimeNanos: timeline.ProgramTimeNanos, SequenceOffset: timeline.SequenceOffset,
		WindowStart: timeline.WindowStart, PeakBitrateBps: timeline.PeakBitrateBps,
		AwaitsDiscontinuity: timeline.AwaitsDiscontinuity,
	}
	for _, peak := range timeline.DurationPeaks {
		if peak.Seconds != 0 {
			message.DurationPeaks = append(message.DurationPeaks, &DurationPeak{Seconds: peak.Seconds, LastNumber: peak.LastNumber})
		}
	}
	return message
}

// DecodeTimeline is the inverse of EncodeTimeline.
func DecodeTimeline(message *Timeline) segment.Timeline {
	timeline := segment.Timeline{
		ProgramTimeNanos: message.GetProgramTimeNanos(), SequenceOffset: message.GetSequenceOffset(),
		WindowStart: message.GetWindowStart(), PeakBitrateBps: message.GetPeakBitrateBps(),
		AwaitsDiscontinuity: message.GetAwaitsDiscontinuity(),
	}
	peaks := message.GetDurationPeaks()
	for index := range min(len(peaks), len(timeline.DurationPeaks)) {
		timeline.DurationPeaks[index] = segment.DurationPeak{Seconds: peaks[index].Seconds, LastNumber: peaks[index].LastNumber}
	}
	return timeline
}
