package history

import "time"

const (
	// owedAge is the age by which a segment must arrive in the replay to be owed to the viewer.
	owedAge = 4 * time.Second
	// segmentDuration is the time that each segment of the lab takes at its declared bitrate.
	segmentDuration = 2 * time.Second
	// replayResolution groups the skips of viewers whose replays differ by less.
	replayResolution = 100 * time.Millisecond
)

// skipKey groups the viewers that got the same gap with the same replay.
type skipKey struct {
	Scope  scope
	Gap    Gap
	Second int64
	// OwedFrom is the earliest availability with which Gap.First arrives by owedAge in the replay.
	OwedFrom instant
}

func (s *streamRecord) mergeSkip(key skipKey, added finding) {
	if s.skips == nil {
		s.skips = make(map[skipKey]finding)
	}
	added.Count += s.skips[key].Count
	s.skips[key] = added
}

// replayDelivery sends a delivered segment at its declared bitrate, after the previous one.
// availableAt is the earliest instant at which this process knew of the segment.
func (s *session) replayDelivery(exchange *Exchange, availableAt time.Time) {
	if availableAt.After(exchange.HeadersAt) || s.replayedUntil.IsZero() {
		availableAt = exchange.HeadersAt
	}
	startAt := s.replayedUntil.Add(s.idleTime)
	// A viewer that had to wait for the segment has no queue, whatever the replay has.
	if startAt.Before(availableAt) || s.deliveredAt.Before(availableAt) {
		startAt = availableAt
	}
	s.replayedUntil = startAt.Add(segmentDuration)
}

// observeSkip notes a gap for validateSkips. A slow link needs more than owedAge for one segment,
// so nothing is owed to it. The gap after a refusal belongs to that refusal.
func (v *Viewer) observeSkip(exchange *Exchange, gap Gap) {
	session := &v.session
	if v.info.SlowLink || session.replayedUntil.IsZero() {
		return
	}
	owedFrom := session.replayedUntil.Add(session.idleTime + segmentDuration - owedAge)
	key := skipKey{
		Scope: scope{Stream: session.stream, Server: session.deliveredBy, Peer: exchange.Host}, Gap: gap,
		Second: exchange.FinishedAt.Unix(), OwedFrom: newInstant(owedFrom.Truncate(replayResolution).Add(replayResolution)),
	}
	if session.peer != "" {
		key.Scope.Peer = session.peer
	}
	v.recorder.state.suspectCounts[ClauseSkipped]++
	sample := v.newViolation(ClauseSkipped, exchange.Number, exchange.FinishedAt)
	v.recorder.state.ensureStream(session.stream).mergeSkip(key, finding{Count: 1, Sample: sample})
}

// validateSkips checks that the first segment of each gap was not owed.
func (v streamValidator) validateSkips() {
	for key, skip := range v.stream.skips {
		number, availableAt := v.findNextAvailable(key.Gap.First - 1)
		if number <= key.Gap.Last && availableAt.measureSince(key.OwedFrom) < v.clockError {
			continue
		}
		for range skip.Count {
			v.reportFinding(findingKey{Scope: key.Scope}, skip.Sample,
				"gap %v starts with a segment that arrives within %v at the declared bitrate", key.Gap, owedAge)
		}
	}
}
