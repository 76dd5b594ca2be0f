package linksim

import "time"

const (
	// earlyTolerance is how far ahead of its arrival time a chunk may be delivered. Go timers fire
	// 0 to 1 ms late, so it centers the error, and bytes inside a region need no timer at all.
	earlyTolerance = 400 * time.Microsecond
	// clientLatency is the lowest one-way latency of a connection with a client.
	clientLatency = ClientRoundTrip / 2
)

// lockAndAdvance locks e.mu, applies the model events up to the present, and returns the present.
// The caller must call deliverAndUnlock.
func (e *Emulator) lockAndAdvance() time.Duration {
	e.mu.Lock()
	now := e.readClock()
	e.advanceModel(now)
	return now
}

// advanceModel applies each event at its own time, so a late timer does not distort the model.
func (e *Emulator) advanceModel(now time.Duration) {
	for {
		finishAt, resumeAt := e.link.getNextFinishTime(), e.resumes.getNextTime()
		switch {
		case min(finishAt, resumeAt) > now:
			return
		case finishAt <= resumeAt:
			e.link.finishTransmission().finishTransmission(finishAt)
		default:
			e.resumes.popMin().startTransmission(resumeAt)
		}
	}
}

// deliverAndUnlock sets the timer, unlocks e.mu, and writes the chunks that have arrived to their
// sockets.
func (e *Emulator) deliverAndUnlock(now time.Duration) {
	// The model runs slightly ahead of the clock, so that a short write inside a region is
	// delivered by its own goroutine. startTransmission never starts before link.updatedAt.
	e.advanceModel(now + earlyTolerance/4)
	var storage [8]*sender
	arrived := storage[:0]
	for e.arrivals.getNextTime() <= now+earlyTolerance {
		if sender := e.arrivals.popMin(); sender.collectArrivals(now + earlyTolerance) {
			arrived = append(arrived, sender)
		}
	}
	e.scheduleTimer(now)
	e.mu.Unlock()
	for _, sender := range arrived {
		sender.flushArrivals(false)
	}
}

func (e *Emulator) scheduleTimer(now time.Duration) {
	eventAt := min(e.link.getNextFinishTime(), e.resumes.getNextTime())
	if e.nearFlowCount == 0 && eventAt != never {
		// No event can be observed sooner than this, so it shares a wake-up with a batch or with nearby events.
		observedAt := eventAt + clientLatency
		if batchAt := observedAt.Truncate(e.options.BatchInterval); batchAt-earlyTolerance >= eventAt {
			observedAt = batchAt
		}
		eventAt = observedAt - earlyTolerance
	}
	dueAt := min(eventAt, e.arrivals.getNextTime()-earlyTolerance)
	if dueAt >= e.timerDueAt || dueAt >= never-earlyTolerance {
		return
	}
	e.timerDueAt = dueAt
	if e.timer == nil {
		e.timer = time.AfterFunc(dueAt-now, e.handleTimer)
	} else {
		e.timer.Reset(dueAt - now)
	}
}

func (e *Emulator) handleTimer() {
	now := e.lockAndAdvance()
	e.timerDueAt = never
	e.deliverAndUnlock(now)
}
