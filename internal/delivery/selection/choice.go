package selection

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// slowStartRoundTrips carry 1.5 MB from an initial window of 32 packets.
const slowStartRoundTrips = 5

// Candidate is a segment that the viewer lacks.
type Candidate struct {
	// SavedAt is a lower bound of the segment's first acknowledgement or delivery.
	SavedAt time.Time
	Size    int
	// Duration is the media time.
	Duration time.Duration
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
	// BitrateBps is the stream's declared bitrate, or 0.
	BitrateBps int64
	// FollowsJump is true if the numbers jump before Successor. Segments of any age may have those in between.
	FollowsJump bool
	// QueueDelay is how long a body would wait for the server's link.
	QueueDelay time.Duration
	// IsSaturated is true if the server lacks CPU time, which can interrupt a body.
	IsSaturated bool
	// ReplayedUntil is that of the viewer's previous Choice, or zero if it has waited for a save since.
	ReplayedUntil time.Time
	// IsNewPath is true if this server has sent the viewer no body yet, so Estimate is from another path.
	IsNewPath bool
	// NewPathRoundTrip is set with IsNewPath for a viewer of another region.
	NewPathRoundTrip time.Duration
	// SwitchAt, unless zero, is when an announced raid needs the viewer's connection.
	SwitchAt time.Time
	// HasEnded is true if Newest is the last segment of its broadcast.
	HasEnded bool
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
	// NeedsNewerProof is true if State.CurrentAt is so old that the body would probably be reset at Deadline.
	NeedsNewerProof bool
	// boundAt is the end of the body's freshness bound, or zero if it is a first body or its link is unmeasured.
	boundAt time.Time
	// minDeadline, unless zero, is the earliest result of ComputeBodyDeadline.
	minDeadline time.Time
	// slowestTime is the predicted time of the transfer, if the server's link slows it to its reserved rate.
	slowestTime time.Duration
	// LatestStart is the last instant at which the body can start and be in time.
	LatestStart time.Time
	// QueueDeadline is when the body leaves the egress queue, whatever the load.
	QueueDeadline time.Time
	// LatestHeaders is before LatestStart if the headers have a marker that is due.
	LatestHeaders time.Time
	// ReplayedUntil is when the body arrives in the replay that defines what is owed: without queueing, at
	// the lower of the link's rate and the stream's.
	ReplayedUntil time.Time
}

// ComputeBodyDeadline returns when the connection is reset unless the body, which starts at startAt, is complete. The server's own
// delay extends Deadline, because a reset would only add a handshake to its load. But while the body can be in time, no extension
// passes the freshness bound: a link that has slowed then gets a reset and a marker, and no late body.
func (c Choice) ComputeBodyDeadline(startAt time.Time) time.Time {
	extended := timing.GetLater(c.Deadline.Add(max(startAt.Sub(c.LatestStart), 0)), c.minDeadline)
	limit := timing.GetLater(c.boundAt.Add(-timeouts.PathAllowance), startAt.Add(c.slowestTime+timeouts.PathAllowance))
	if limit.After(c.boundAt) {
		return extended
	}
	return timing.GetEarlier(extended, limit)
}

// ComputeStreamedDeadline is ComputeBodyDeadline for the last bytes of a segment that is streamed in parts. They get at least
// timeouts.ResumeAllowance. Slow start with newPathRoundTrip, which is State.NewPathRoundTrip, adds to that within the freshness bound.
func ComputeStreamedDeadline(savedAt, startAt time.Time, newPathRoundTrip time.Duration) time.Time {
	minDeadline := startAt.Add(timeouts.ResumeAllowance)
	deadline := timing.GetLater(savedAt.Add(timeouts.BodyDeadline), minDeadline.Add(slowStartRoundTrips*newPathRoundTrip))
	return timing.GetLater(minDeadline, timing.GetEarlier(deadline, savedAt.Add(timeouts.FreshnessBound-timeouts.PathAllowance)))
}

// ChooseSegment returns the response for state. No body may occupy the connection at state.SwitchAt, so
// one that can wait does so until then. A viewer that stays gets it afterwards.
func ChooseSegment(state State) Choice {
	choice, lastStart := chooseByDeadline(state), state.SwitchAt.Add(-timeouts.PathAllowance)
	switch {
	case state.SwitchAt.IsZero():
	case lastStart.Sub(state.Now) >= state.QueueDelay:
		choice.QueueDeadline = timing.GetEarlier(choice.QueueDeadline, lastStart)
	case !state.IsFirst && !state.IsBehind && !state.HasEnded:
		return Choice{Action: Wait, Deadline: state.SwitchAt}
	}
	return choice
}

// ChooseWithLimitedEstimate is ChooseSegment with limited, a result of LimitExtrapolation, in place of state.Estimate. If the link
// is slow after all, only an early reset is in time. So a body whose own deadline is too near for one is chosen by state.Estimate.
func ChooseWithLimitedEstimate(state State, limited Estimate) (choice Choice, needsMeasurement bool) {
	if limited == state.Estimate {
		return ChooseSegment(state), false
	}
	assumed := state
	assumed.Estimate, assumed.BitrateBps = limited, 0 // No measurement can be compared with the bitrate.
	choice = ChooseSegment(assumed)
	if state.IsFirst {
		return choice, true
	}
	deadline := state.Newest.getDeadline()
	if choice.Action == SendSuccessor {
		deadline = state.Successor.getDeadline()
	}
	if deadline.Sub(state.Now) <= timeouts.SegmentDuration+timeouts.PathAllowance {
		return ChooseSegment(state), false
	}
	choice.Deadline = timing.GetEarlier(choice.Deadline, deadline)
	return choice, true
}

// chooseByDeadline returns the successor if it is in time, and is owed or leaves time for the newest. Otherwise
// it returns the newest. It refuses a link that carries that within timeouts.SegmentDuration only below the bitrate.
func chooseByDeadline(state State) Choice {
	newestTime := state.predictTransferTime(state.Newest)
	mayBeAdequate := newestTime <= timeouts.SegmentDuration+timeouts.PathAllowance
	lastNewestStart := state.Newest.SavedAt.Add(timeouts.FreshnessBound - timeouts.PathAllowance - newestTime)
	// During a backlog, a busy server's link can slow a body to the reserved rate. A reset would not help then.
	var busyDelay time.Duration
	if state.QueueDelay > timeouts.PathAllowance/2 && state.Estimate.Size > 0 {
		busyDelay = max(min(state.Newest.Duration, timeouts.SegmentDuration)-newestTime, 0)
	}
	if state.IsBehind && !state.IsFirst {
		choice, successorTime := state.planBody(SendSuccessor, state.Successor, state.Successor.getDeadline()),
			state.predictTransferTime(state.Successor)
		// The queue is ordered by deadline, so a longer transfer passes that much of it. The reserved rate bounds the wait.
		queueDelay := min(state.QueueDelay, state.Successor.Duration) - successorTime
		// A measurement includes protocol overhead that the promise's replay lacks.
		if isOwed := choice.ReplayedUntil.Sub(state.Successor.SavedAt) <= timeouts.OwedAge+timeouts.PathAllowance/2; isOwed {
			queueDelay -= timeouts.PathAllowance + busyDelay
		} else if mayBeAdequate { // No later segment may come to carry a marker for the newest, and no refusal may cover it.
			// The viewers in the queue will ask for this successor too, which takes the link as long again.
			choice.limitStart(lastNewestStart.Add(-busyDelay - successorTime - max(queueDelay, 0)))
		}
		if state.Now.Add(max(queueDelay, 0)).Before(choice.LatestStart) {
			choice.Deadline = choice.Deadline.Add(min(busyDelay, timeouts.ResumeAllowance))
			if state.IsSaturated && !choice.boundAt.IsZero() { // A backlog starts as late as it can. The rest of the bound is for a marker.
				choice.minDeadline = choice.boundAt.Add(-timeouts.PathAllowance)
			}
			return choice
		}
	}
	deadline := state.Newest.getDeadline()
	if state.IsFirst {
		deadline = state.computeFirstDeadline()
	}
	isAdequate := newestTime <= timeouts.SegmentDuration || mayBeAdequate && (state.IsFirst || state.Now.Before(lastNewestStart))
	if busyDelay == 0 && state.isBelowBitrate() &&
		state.Now.Add(newestTime).After(state.Newest.SavedAt.Add(timeouts.FreshnessBound-timeouts.PathAllowance/2)) {
		isAdequate = false // The segment is small enough, but it may be late, and this link may be refused.
	}
	if isAdequate || !state.Now.Add(newestTime).After(deadline) {
		choice := state.planBody(SendNewest, state.Newest, deadline)
		// At the end of a backlog the queue can be empty while the bodies that it has started still share the link.
		mayBeSlowed := state.IsBehind && state.Estimate.Size > 0 && deadline.Sub(state.Now) < min(state.Newest.Duration, timeouts.SegmentDuration)
		if isAdequate && (busyDelay > 0 || mayBeSlowed || !state.Now.Before(choice.LatestStart)) { // Nothing newer could replace a late body.
			choice.Deadline = timing.GetLater(deadline, state.computeFirstDeadline())
			choice.NeedsNewerProof = choice.Deadline.Sub(state.Now) < state.Estimate.PredictTransferTime(state.Newest.Size)+timeouts.PathAllowance
		}
		choice.LatestStart = timing.GetLater(choice.LatestStart, state.Now)
		if state.IsBehind {
			choice.LatestHeaders = timing.GetEarlier(choice.LatestHeaders, state.Successor.getDeadline())
		}
		return choice
	}
	if state.IsBehind {
		deadline = state.Successor.getDeadline()
	}
	if state.IsFirst || state.FollowsJump || newestTime > timeouts.BodyDeadline || !state.Now.Before(deadline) {
		return Choice{Action: Refuse}
	}
	return Choice{Action: Wait, Deadline: deadline}
}

// planBody lets sent wait in the queue for only a share of the remaining time: the square of the link's idle
// share. A backlog may follow it, and a headroom that is small may be an error of the measurement.
func (s State) planBody(action Action, sent Candidate, deadline time.Time) Choice {
	latestStart := deadline.Add(-s.predictTransferTime(sent) - slowStartRoundTrips*s.NewPathRoundTrip - timeouts.PathAllowance)
	choice := Choice{Action: action, Deadline: deadline, LatestStart: latestStart, QueueDeadline: latestStart, LatestHeaders: latestStart}
	transferTime := s.Estimate.PredictTransferTime(sent.Size)
	choice.ReplayedUntil = timing.GetLater(s.ReplayedUntil, sent.SavedAt).Add(max(transferTime, sent.Duration))
	if !s.IsFirst && s.Estimate.Size > 0 {
		choice.boundAt = sent.SavedAt.Add(timeouts.FreshnessBound)
		choice.slowestTime = max(s.predictTransferTime(sent)+slowStartRoundTrips*s.NewPathRoundTrip, min(sent.Duration, timeouts.SegmentDuration))
	}
	if !s.IsFirst {
		idleShare := max(1-float64(transferTime)/float64(max(sent.Duration, 1)), 0)
		choice.QueueDeadline = s.Now.Add(time.Duration(idleShare * idleShare * float64(latestStart.Sub(s.Now))))
	}
	return choice
}

func (c *Choice) limitStart(limit time.Time) {
	c.LatestStart = timing.GetEarlier(c.LatestStart, limit)
	c.QueueDeadline, c.LatestHeaders = timing.GetEarlier(c.QueueDeadline, limit), c.LatestStart
}

func (s State) predictTransferTime(sent Candidate) time.Duration {
	transferTime := s.Estimate.PredictTransferTime(sent.Size)
	if s.IsNewPath { // This path may be slower than the measured one.
		return max(transferTime, timeouts.ResumeAllowance)
	}
	return transferTime
}

// isBelowBitrate reports whether this server has measured the link below the bitrate by more than an error of measurement.
// A small body does not show that, because its delays would be multiplied.
func (s State) isBelowBitrate() bool {
	declaredSize := int(s.Newest.Duration.Seconds() * float64(s.BitrateBps) / 8)
	return !s.IsFirst && !s.IsNewPath && declaredSize > 0 && 2*s.Estimate.Size >= declaredSize &&
		s.Estimate.PredictTransferTime(declaredSize) > s.Newest.Duration+timeouts.PathAllowance/2
}

// computeFirstDeadline returns the deadline of the segment that will follow Newest. It assumes a save
// at Now, and leaves time for a refusal even after a save at CurrentAt.
func (s State) computeFirstDeadline() time.Time {
	return timing.GetEarlier(s.Now.Add(timeouts.BodyDeadline), s.CurrentAt.Add(timeouts.FreshnessBound-timeouts.PathAllowance))
}
