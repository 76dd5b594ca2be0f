package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// maxProgramTimeLag exceeds a broadcaster's backlog. A longer silence has omitted media, so dates return to the clock.
	maxProgramTimeLag = 30 * time.Second
	// maxSequenceJump bounds how far media sequence numbers pass the reserved ones. hls.js gives each omitted number a
	// target duration, and stalls at the jump to a minimum number, which is about 2^50.
	maxSequenceJump = 2 * maxReservedCount
)

// beginTimeline returns the timeline of next, the successor of previous, whose first upload lasts duration. The peaks omit next.
func (a *appender) beginTimeline(previous, next segment.Info, duration time.Duration) segment.Timeline {
	s := a.stream
	peaks := previous.DurationPeaks
	if mayHaveNewerSegment(s.record, s.tail.GetPosition()) { // Viewers may have received skipped numbers.
		peaks = peaks.AddSegment(next.Number-1, s.record.Playlist.MaxDuration)
	}
	next.Duration = duration
	return segment.Timeline{
		ProgramTimeNanos: computeProgramTime(s.node.now, previous, next).UnixNano(),
		SequenceOffset:   s.record.Playlist.SequenceOffset,
		WindowStart:      a.getWindowStart(),
		DurationPeaks:    peaks,
	}
}

func (a *appender) getWindowStart() uint64 {
	w, tail := &a.stream.window, &a.stream.tail
	windowStart := max(tail.WindowStart, w.findFirstNumber(max(w.unlistedThrough, w.expiredThrough)))
	for index := range tail.Renditions.GetCount() {
		windowStart = max(windowStart, tail.Multiplex.Tails[index].WindowStart)
	}
	return windowStart
}

// countDiscontinuities returns the DiscontinuityCount of next. Viewers may have received segments with the omitted
// media sequence numbers, and must not see their counts again.
func countDiscontinuities(previous, next segment.Info) uint64 {
	if !next.Discontinuity {
		return previous.DiscontinuityCount
	}
	previousSequence := previous.GetMediaSequence()
	return previous.DiscontinuityCount + max(next.GetMediaSequence(), previousSequence+1) - previousSequence
}

// computeProgramTime dates next, which arrives at now. Continuous media continues the date of previous. Dates
// overlap only if those of previous are a window ahead of the clock, as after a step of that clock.
func computeProgramTime(now time.Time, previous, next segment.Info) time.Time {
	continued, measured := time.Unix(0, previous.ProgramTimeNanos).Add(previous.Duration), now.Add(-next.Duration)
	if lag := measured.Sub(continued); lag > maxProgramTimeLag || (next.Discontinuity && (lag > 0 || lag < -segment.WindowDuration)) {
		return measured
	}
	return continued
}

// computeBitrate measures a segment of under half the duration of its predecessor in the broadcast together with that
// predecessor, because RFC 8216, 4.1, does not count it alone.
func computeBitrate(previous, next segment.Info) (bitrateBps int64) {
	size, duration := next.Size, next.Duration
	if duration < previous.Duration/2 {
		size, duration = size+previous.Size, duration+previous.Duration
	}
	return int64(size) * 8 * int64(time.Second) / int64(max(duration, time.Millisecond))
}

// buildPlaylistState returns the state for next, the successor of s.record. duration is that expected of its segments.
func (co *coordinator) buildPlaylistState(next metadata.StreamRecord, duration time.Duration) metadata.PlaylistState {
	state, tail := next.Playlist, next.Tail
	if co.stream.activity.isFinalEndDue() && !next.Live {
		state.FinalNumber = co.stream.tail.Number
	}
	isTailKnown := !mayHaveNewerSegment(next, tail.GetPosition())
	if isTailKnown {
		state.MaxDuration = 0
	}
	if next.BroadcastID == "" {
		return state
	}
	state.MaxDuration = max(state.MaxDuration, segment.RoundDuration(duration))
	state.SequenceOffset = max(state.SequenceOffset, tail.SequenceOffset)
	if sequence := max(state.ReservedSequenceLimit, tail.GetMediaSequence()) + maxSequenceJump; next.FirstNumber-
		state.SequenceOffset > sequence {
		// Positions that have run ahead of the numbers cause such a jump too, but a rolled-back disk may then hide segments.
		// An abandoned number leaves a jump in any case. Players pass it only if unused numbers precede the next segment.
		isAtMinNumber := next.FirstNumber > co.stream.record.ReservedLimit+1
		if isAtMinNumber && tail.Number != 0 && isTailKnown && !hasUnclosedNumber(tail) {
			sequence = tail.GetMediaSequence() + 1
		}
		state.SequenceOffset = next.FirstNumber - sequence
	}
	state.ReservedSequenceLimit = next.ReservedLimit - next.PositionOffset - state.SequenceOffset
	return state
}

// hasUnclosedNumber reports whether a number has saved parts or renditions after tail, but is not closed.
func hasUnclosedNumber(tail metadata.EntryHeader) bool {
	return tail.Open != nil || (tail.Multiplex != nil && len(tail.Multiplex.Pending) > 0)
}

// recordMaxDuration stores a rise of the segment duration. No save waits for it, because saves outlast the metadata store.
func (a *appender) recordMaxDuration() {
	s := a.stream
	duration := segment.RoundDuration(s.tail.Duration)
	if a.canUpdateBroadcast() && s.tail.Open == nil && duration > s.record.Playlist.MaxDuration {
		raised := s.record
		raised.Playlist.MaxDuration = duration
		s.access.updateRecord(raised)
	}
}
