package validate

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// countInterval exceeds the longest segment of the load, so each served viewer has a delivery in it.
const countInterval = 5 * time.Second

// slotIdleTime is how long a slot outlasts a viewer that does not leave.
const slotIdleTime = 10 * time.Second

func (v *validator) countViewers() {
	type viewerInterval struct {
		client string
		index  int
	}
	isCounted := map[viewerInterval]bool{}
	for _, e := range v.Exchanges {
		key := viewerInterval{e.Client, int(e.FinishedAt / countInterval)}
		for len(v.viewerCounts) <= key.index {
			v.viewerCounts = append(v.viewerCounts, 0)
		}
		if e.Kind == history.KindLive && e.HasStatus(http.StatusOK) && !isCounted[key] {
			v.viewerCounts[key.index]++
			isCounted[key] = true
		}
	}
}

// hasCapacity reports whether, from slotIdleTime before the instant until just after it, the cluster served at
// most 60% of the viewers that it served at its peak. The failure of one server of nine then leaves room.
func (v *validator) hasCapacity(instant time.Duration) bool {
	first, last := max(0, int((instant-slotIdleTime)/countInterval)), min(len(v.viewerCounts), int(instant/countInterval)+2)
	return slices.Max(v.viewerCounts[first:last])*10 <= slices.Max(v.viewerCounts)*6
}

// resume is a viewer's way from the crash or pause of its server to its next 200 or 204.
type resume struct {
	// delivery is the last one before failure.
	delivery, failure *history.Exchange
	// refusals holds the 503 responses since failure.
	refusals []*history.Exchange
}

// validateResumes checks the last sentence of promise 4: after a crash or pause, a refusal does not stop
// the 6 s of a viewer that uses the client package, if there is capacity.
func (v *validator) validateResumes(exchanges []*history.Exchange) {
	var current resume
	for _, e := range exchanges {
		switch {
		case !e.UsesGoClient:
			return
		case current.delivery != nil && current.failure == nil && e.Error != "" && e.AtServer && v.isNodeDown(e.Node, e.StartedAt, e.FinishedAt):
			current.failure = e
		case e.HasStatus(http.StatusServiceUnavailable) && current.failure != nil:
			current.refusals = append(current.refusals, e)
		case e.HasStatus(http.StatusServiceUnavailable) && e.Problem == "slow-link":
			current = resume{}
		case e.Canceled || e.HasStatus(http.StatusOK, http.StatusNoContent, http.StatusNotFound, http.StatusGone):
			if current.failure != nil {
				v.validateResumeOutcome(current, e)
			}
			if current.failure, current.refusals = nil, nil; e.HasStatus(http.StatusOK) {
				current.delivery = e
			}
		}
	}
}

// validateResumeOutcome leaves a resume without a refusal to validateFreshness.
func (v *validator) validateResumeOutcome(r resume, outcome *history.Exchange) {
	from, to, position := r.delivery.StartedAt, outcome.FinishedAt, r.delivery.Number
	if len(v.listFaults(from, to, history.ScopeCluster)) > 0 {
		return
	}
	lag := v.measureLag(outcome.Stream, position, to)
	if outcome.Gap != "" {
		lag = max(v.measureLag(outcome.Stream, position, outcome.HeadersAt), v.measureLag(outcome.Stream, outcome.Number-1, to))
	}
	isInTime, subject := len(r.refusals) == 0 || lag <= freshnessBound, outcome
	if len(r.refusals) > 0 {
		subject = r.refusals[0]
	}
	// The client itself asks for resume-timeout. Only another refusal shows that the cluster could not serve it.
	if !slices.ContainsFunc(r.refusals, func(e *history.Exchange) bool { return e.Problem != "resume-timeout" }) {
		v.checkCondition(isInTime, "freshness/resume-timeout", subject, "no server refused the viewer, and at %v a number above %d is %v old", to, position, lag)
	} else if !outcome.HasSlowLink && v.hasCapacity(r.failure.FinishedAt) && len(v.listFaults(from, to, history.ScopePartition, history.ScopeHolders)) == 0 {
		v.checkCondition(isInTime, "freshness/resume-refused", subject, "the cluster has capacity, and at %v a number above %d is %v old", to, position, lag)
	}
}
