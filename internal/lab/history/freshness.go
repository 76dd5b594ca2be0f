package history

import (
	"slices"
	"time"
)

const (
	// resumeBound is the time from a viewer's last byte to another server's headers or a refusal.
	resumeBound = 4 * time.Second
	// maxOutstandingAge is the age up to which a segment keeps FreshnessBound when its server fails.
	maxOutstandingAge = 2 * time.Second
)

// waitKey groups the viewers that knew of nothing above one number in equal circumstances.
type waitKey struct {
	Scope         scope
	CoveredNumber uint64
	// ReceivedNumber precedes the first outstanding segment.
	ReceivedNumber uint64
	// ServedSecond is the start of the last request that Scope.Server answered.
	ServedSecond int64
	HasSlowLink  bool
	// ExceedsResumeBound is true if no headers followed the last byte within resumeBound.
	ExceedsResumeBound bool
	// IsResponse is true for the instant of a 200 or 204, which must be current also after a pause.
	IsResponse bool
	// NextServer is the host of the incomplete body that followed Scope.Server's last response, if any.
	NextServer string
}

// wait is the longest wait of a waitKey, with the times that only the whole stream's history gives.
type wait struct {
	Key waitKey
	// Witness is the viewer, and At is the end of its wait.
	Witness Violation
	// NextNumber is the first available number above Key.CoveredNumber.
	NextNumber uint64
	// NextAt and OutstandingAt are the earliest availability above CoveredNumber and ReceivedNumber.
	NextAt, OutstandingAt instant
	// IsLate is true if the wait lasted beyond FreshnessBound.
	IsLate bool
}

func (s *streamRecord) mergeWait(key waitKey, witness Violation) {
	if s.waits == nil {
		s.waits = make(map[waitKey]Violation)
	}
	if witness.At.After(s.waits[key].At) {
		s.waits[key] = witness
	}
}

// observeWaiting notes that the viewer knew of nothing above coveredNumber until at.
func (v *Viewer) observeWaiting(at time.Time) {
	session := &v.session
	isReleased := !session.releasedAt.IsZero() && at.Sub(session.releasedAt) <= FreshnessBound
	if session.isServed && !isReleased {
		v.observeNewest(v.buildWaitKey(), session.discountIdleTime(at))
		if session.unfinishedWait != nil {
			key := *session.unfinishedWait
			key.Scope.Peer = key.NextServer
			v.observeNewest(key, session.discountIdleTime(at))
		}
	}
}

// observeResponse notes that a server presented coveredNumber as current at the instant at.
func (v *Viewer) observeResponse(at time.Time) {
	v.observeNewest(waitKey{Scope: v.session.getScope(), CoveredNumber: v.session.coveredNumber, HasSlowLink: v.info.SlowLink, IsResponse: true}, at)
}

func (v *Viewer) buildWaitKey() waitKey {
	session := &v.session
	return waitKey{
		Scope: session.getScope(), CoveredNumber: session.coveredNumber, ReceivedNumber: session.receivedNumber,
		ServedSecond: session.servedAt.Unix(), HasSlowLink: v.info.SlowLink, ExceedsResumeBound: session.silence > resumeBound,
	}
}

// observeNewest keeps an ordinary wait as one instant of its segment. Any other wait keeps its
// circumstances, because a fault may change its deadline.
func (v *Viewer) observeNewest(key waitKey, at time.Time) {
	state, session := v.recorder.state, &v.session
	if key.CoveredNumber == 0 {
		return
	}
	stream, until := state.ensureStream(session.stream), newInstant(at)
	record := stream.segments[key.CoveredNumber]
	isLong := session.hasFailed || session.silence > resumeBound || record == nil || until.measureSince(record.availableAt) > FreshnessBound
	if !isLong && !v.info.SlowLink {
		if until > record.newestUntil {
			record.newestUntil, record.witnessID = until, v.info.ID
		}
		return
	}
	witness := Violation{At: at.UTC(), Stream: session.stream, ViewerID: v.info.ID}
	if isLong {
		witness.Exchanges = v.trace.listExchanges()
	}
	if next := stream.segments[key.CoveredNumber+1]; next != nil && next.availableAt != 0 && until.measureSince(next.availableAt) > FreshnessBound {
		state.suspectCounts[ClauseLate]++
	}
	stream.mergeWait(key, witness)
}

// findNextAvailable returns the number above position that was available first, or zeros.
func (v streamValidator) findNextAvailable(position uint64) (number uint64, availableAt instant) {
	index, _ := slices.BinarySearch(v.numbers, position+1)
	if number = v.firstAvailable[index]; number == 0 {
		return 0, 0
	}
	return number, v.stream.segments[number].availableAt
}

// collectWaits keeps the waits that may violate promise 4, for validateWaits.
func (v streamValidator) collectWaits() {
	collectWait := func(key waitKey, witness Violation) {
		collected := wait{Key: key, Witness: witness}
		collected.NextNumber, collected.NextAt = v.findNextAvailable(key.CoveredNumber)
		_, collected.OutstandingAt = v.findNextAvailable(key.ReceivedNumber)
		v.Totals.MaxLag = max(v.Totals.MaxLag, collected.measureLag())
		if next := v.stream.segments[collected.NextNumber]; next != nil && next.encodedAt != 0 && !key.HasSlowLink {
			v.Totals.MaxEncoderLag = max(v.Totals.MaxEncoderLag, newInstant(witness.At).measureSince(next.encodedAt))
		}
		collected.IsLate = collected.measureLag() > FreshnessBound+v.clockError
		if collected.IsLate || key.ExceedsResumeBound {
			v.Waits = append(v.Waits, collected)
		}
	}
	for number, record := range v.stream.segments {
		if record.newestUntil != 0 {
			collectWait(waitKey{Scope: scope{Stream: v.name}, CoveredNumber: number},
				Violation{At: record.newestUntil.toTime(), Stream: v.name, ViewerID: record.witnessID})
		}
	}
	for key, witness := range v.stream.waits {
		collectWait(key, witness)
	}
}

func (w *wait) measureLag() time.Duration {
	if w.NextAt == 0 {
		return 0
	}
	return newInstant(w.Witness.At).measureSince(w.NextAt)
}

// validateWaits checks each wait against FreshnessBound, or against resumeBound if the viewer's
// server failed while its link or its outstanding segments left no time for a second transfer.
func (a *aggregates) validateWaits(options CheckOptions) {
	slices.SortFunc(a.Waits, func(first, second wait) int { return first.Witness.At.Compare(second.Witness.At) })
	isReported := make(map[waitKey]bool)
	for _, w := range a.Waits {
		reportKey := waitKey{Scope: w.Key.Scope, CoveredNumber: w.Key.CoveredNumber, ServedSecond: w.Witness.At.Unix()}
		violation := w.Witness
		violation.Number = w.NextNumber
		failedAt := options.findServerFailure(w.Key.Scope.Server, time.Unix(w.Key.ServedSecond, 0), violation.At)
		isOutstandingOld := w.OutstandingAt != 0 && failedAt.measureSince(w.OutstandingAt) > maxOutstandingAge-options.ClockError
		hasResumeBound := failedAt != 0 && !w.Key.IsResponse && (w.Key.HasSlowLink || isOutstandingOld)
		switch {
		case options.findServerFailure(w.Key.NextServer, time.Unix(w.Key.ServedSecond, 0), violation.At) != 0:
			// The wait at NextServer has its own key.
		case hasResumeBound && w.Key.ExceedsResumeBound:
			violation.Clause = ClauseResumeLate
			a.reportFinding(findingKey{Scope: w.Key.Scope}, violation,
				"no headers and no refusal within %v of the last byte from %s", resumeBound, w.Key.Scope.Server)
		case !hasResumeBound && w.IsLate && !isReported[reportKey]:
			violation.Clause, isReported[reportKey] = ClauseLate, true
			a.reportFinding(findingKey{Scope: w.Key.Scope}, violation,
				"viewer was still at number %d %v after the segment was available, expected at most %v",
				w.Key.CoveredNumber, w.measureLag(), FreshnessBound)
		}
	}
}
