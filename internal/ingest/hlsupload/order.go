package hlsupload

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

const (
	// A request waits for a predecessor for reorderTimeout, or for arrivalTimeout if the predecessor's body is arriving.
	reorderTimeout = 2 * time.Second
	arrivalTimeout = 8 * time.Second
	maxTicketCount = 192
	// predecessorPollInterval applies to a predecessor at another server.
	predecessorPollInterval = 100 * time.Millisecond
	retryDelay              = 250 * time.Millisecond
)

// ticket makes the later requests of an encoder at this server wait.
type ticket struct {
	runName uint64
	// rendition is empty unless the run is known to have renditions.
	rendition string
	// rank is 0 for an initialization section, and otherwise the index plus 1.
	rank       uint64
	isArriving bool
	// response tells whether the file is held. The upload budget bounds such tickets, and maxTicketCount the others.
	response http.ResponseWriter

	// Only the request uses the fields below.
	receivedAt time.Time
	// listingTime is how long a file has waited for its playlist. Its predecessor has had that time too.
	listingTime time.Duration
}

func (t *ticket) isBefore(other *ticket) bool {
	return t.runName < other.runName || (t.runName == other.runName && t.rendition == other.rendition && t.rank < other.rank)
}

func (e *encoder) addTicket(added *ticket) (err error) {
	e.updateState(func() {
		waitingCount := 0
		for _, other := range e.tickets {
			if !requestbody.IsHeld(other.response) {
				waitingCount++
			}
		}
		if waitingCount >= maxTicketCount && !requestbody.IsHeld(added.response) {
			err = api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded, "stream %q has %d waiting files; run ffmpeg with -re", e.stream, maxTicketCount)
		} else {
			e.tickets = append(e.tickets, added)
		}
	})
	return err
}

func (e *encoder) removeTicket(removed *ticket) {
	e.updateState(func() { e.tickets = slices.DeleteFunc(e.tickets, func(other *ticket) bool { return other == removed }) })
}

// waitForTurn returns once no ticket precedes own, or when ctx ends. It removes the tickets of bodies that are overdue
// since startedAt, so that a half-open connection delays only one file.
func (e *encoder) waitForTurn(ctx context.Context, own *ticket, startedAt time.Time) {
	isFirst := func() bool {
		return !slices.ContainsFunc(e.tickets, func(other *ticket) bool {
			return other.isBefore(own) && (other.runName == own.runName || !e.hasLostInitSection(other.runName))
		})
	}
	for _, timeout := range []time.Duration{reorderTimeout, arrivalTimeout} {
		if e.waitUntil(startedAt.Add(timeout), isFirst) {
			return
		}
		e.updateState(func() {
			e.tickets = slices.DeleteFunc(e.tickets, func(other *ticket) bool {
				return other.isArriving && other.isBefore(own) && (other.runName < own.runName || timeout == arrivalTimeout)
			})
		})
	}
	e.waitForState(ctx, isFirst)
}

// submitInOrder repeats submit, in the turn of own, until its result is final or ctx ends. awaitsPredecessor is true until
// reorderTimeout after the owner has first missed the predecessor, so a failover does not use up that time. predecessorWait
// can extend that. It is false once the request has only reorderTimeout left: a request that timed out in this wait would be the
// missing predecessor of the next, which gets its turn equally late.
func (r *run) submitInOrder(ctx context.Context, own *ticket, submit func(awaitsPredecessor bool) error) error {
	wait := predecessorWait{run: r, own: own}
	for startedAt := time.Now(); ; {
		r.waitForTurn(ctx, own, startedAt)
		hasTimeLeft := time.Until(r.getSaveDeadline(own.receivedAt)) > reorderTimeout
		err := submit(hasTimeLeft && wait.shouldContinue(ctx))
		if isPredecessorMissing(err) {
			wait.recordMiss(ctx)
		}
		if delay, isTransient := getRetryDelay(err); !isTransient || !timing.SleepFor(ctx, delay) {
			return err
		}
	}
}

// getRetryDelay reports whether the operation that has returned err should be repeated, and when.
func getRetryDelay(err error) (delay time.Duration, isTransient bool) {
	problem, isProblem := errors.AsType[*api.Problem](err)
	switch {
	case err == nil:
		return 0, false
	case isProblem && problem.Type == api.ProblemBroadcastInterrupted:
		return 0, false // The file may be saved, so only the next one starts a new broadcast.
	case !isProblem, problem.Status == http.StatusServiceUnavailable:
		return retryDelay, true
	case problem.Status == http.StatusTooEarly:
		return predecessorPollInterval, true
	case problem.Status == http.StatusTooManyRequests, problem.Type == api.ProblemStreamBusy:
		return max(retryDelay, problem.RetryAfter), true
	}
	return 0, false
}

func isPredecessorMissing(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Status == http.StatusTooEarly
}

func hasProblemType(err error, problemType api.ProblemType) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Type == problemType
}
