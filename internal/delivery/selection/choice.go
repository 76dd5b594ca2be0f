// Package selection chooses a viewer's next segment. It performs no I/O and reads no clock, so
// servers and the simulator run the same rules. docs/delivery.md states them.
package selection

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Candidate is a segment that the viewer lacks.
type Candidate struct {
	// SavedAt is a lower bound of the segment's first acknowledgement or delivery.
	SavedAt time.Time
	Size    int
}

func (c Candidate) getDeadline() time.Time { return c.SavedAt.Add(timeouts.BodyDeadline) }

// State describes a viewer that lacks at least the newest segment.
type State struct {
	Now time.Time
	// CurrentAt is the latest instant at which no segment followed Newest.
	CurrentAt time.Time
	// IsFirst is true for a join, a switch and a return after a refusal.
	IsFirst bool
	// IsBehind is true if the viewer lacks a segment before Newest. Successor is the first of those,
	// or the zero value if the server does not have it.
	IsBehind          bool
	Successor, Newest Candidate
	Estimate          Estimate
	// QueueDelay is how long Successor would wait for the server's link.
	QueueDelay time.Duration
	// IsNewPath is true if this server has sent the viewer no body yet, so Estimate is from another path.
	IsNewPath bool
}

// Action is the response to a live request.
type Action uint8

// Actions.
const (
	// Wait holds the request for a newer segment.
	Wait Action = iota
	// SendSuccessor sends State.Successor.
	SendSuccessor
	// SendNewest sends State.Newest, with a gap marker if State.IsBehind.
	SendNewest
	// Refuse means that no body can be in time on the viewer's link.
	Refuse
)

// Choice is the result of ChooseSegment.
type Choice struct {
	Action Action
	// Deadline is when the body's last byte is due, or when a Wait ends.
	Deadline time.Time
	// LatestStart is when the body must leave the egress queue.
	LatestStart time.Time
	// LatestMarker, unless zero, is when the headers must leave, because they have a marker.
	LatestMarker time.Time
}

// ChooseSegment returns the successor if it is in time and leaves time for the newest, else the
// newest. It never refuses a link that may be adequate.
func ChooseSegment(state State) Choice {
	isAdequate := state.Estimate.IsAdequate(state.Newest.Size)
	newestTime := state.predictTransferTime(state.Newest)
	if state.IsBehind && !state.IsFirst {
		finishBy, successorTime := state.Successor.getDeadline(), state.predictTransferTime(state.Successor)
		if isAdequate { // No later segment may come to carry a marker for the newest, and no refusal may cover it.
			finishBy = timing.GetEarlier(finishBy, state.Newest.SavedAt.Add(timeouts.FreshnessBound-newestTime))
		}
		// The queue is ordered by latest start, so a longer transfer passes that much of it.
		latestStart := computeLatestStart(finishBy, successorTime)
		if state.Now.Add(max(state.QueueDelay-successorTime, 0)).Before(latestStart) {
			return Choice{Action: SendSuccessor, Deadline: state.Successor.getDeadline(), LatestStart: latestStart}
		}
	}
	deadline := state.Newest.getDeadline()
	if state.IsFirst {
		deadline = state.computeFirstDeadline()
	} else if isAdequate && !state.Now.Before(computeLatestStart(deadline, newestTime)) {
		// The viewer has asked too late for the newest, so it gets that at once, with the deadline of a first body.
		return Choice{Action: SendNewest, Deadline: timing.GetLater(deadline, state.computeFirstDeadline()), LatestStart: state.Now}
	}
	if isAdequate || !state.Now.Add(newestTime).After(deadline) {
		choice := Choice{Action: SendNewest, Deadline: deadline, LatestStart: timing.GetLater(computeLatestStart(deadline, newestTime), state.Now)}
		if state.IsBehind {
			choice.LatestMarker = timing.GetLater(state.Successor.getDeadline(), state.Now)
		}
		return choice
	}
	if state.IsBehind {
		deadline = state.Successor.getDeadline()
	}
	if state.IsFirst || newestTime > timeouts.BodyDeadline || !state.Now.Before(deadline) {
		return Choice{Action: Refuse}
	}
	return Choice{Action: Wait, Deadline: deadline}
}

func (s State) predictTransferTime(sent Candidate) time.Duration {
	transferTime := s.Estimate.PredictTransferTime(sent.Size)
	if s.IsNewPath { // Slow start to a distant region takes this long on any link.
		return max(transferTime, timeouts.ResumeAllowance)
	}
	return transferTime
}

func computeLatestStart(deadline time.Time, transferTime time.Duration) time.Time {
	return deadline.Add(-transferTime - timeouts.PathAllowance)
}

// computeFirstDeadline returns the deadline of the segment that will follow Newest. It assumes a save
// at Now, and leaves time for a refusal even after a save at CurrentAt.
func (s State) computeFirstDeadline() time.Time {
	return timing.GetEarlier(s.Now.Add(timeouts.BodyDeadline), s.CurrentAt.Add(timeouts.FreshnessBound-timeouts.PathAllowance))
}
