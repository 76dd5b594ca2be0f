package validate

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// countInterval exceeds the longest segment of the load, so each served viewer has a delivery in it.
const countInterval = 5 * time.Second

// slotIdleTime is how long a slot outlasts a viewer that does not leave.
const slotIdleTime = 10 * time.Second

const (
	// resumeBound is the time from the last byte of a failed server to another server's headers or a refusal.
	resumeBound = 4 * time.Second
	// maxOutstandingAge is the age up to which a segment keeps freshnessBound when its server fails.
	maxOutstandingAge = 2 * time.Second
)

type serverInterval struct {
	server string
	index  int
}

// keepsFreshnessBound reports whether the viewer of exchanges has a link of twice the bitrate, and
// nothing outstanding that is older than maxOutstandingAge at failedAt.
func (v *validator) keepsFreshnessBound(exchanges []*history.Exchange, failedAt time.Duration) bool {
	var position uint64
	for _, e := range exchanges {
		if e.HasStatus(http.StatusOK) && e.FinishedAt <= failedAt {
			position = e.Number
		} else if position == 0 && e.Status == http.StatusOK {
			position = e.Number - 1
		}
	}
	viewer := exchanges[0]
	return (viewer.LinkRatio == 0 || viewer.LinkRatio >= 2) && v.measureLag(viewer.Stream, position, failedAt) <= maxOutstandingAge
}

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
			v.serverViewerCounts[serverInterval{e.Node, key.index}]++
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

// validateResume checks a part of promise 4: after the crash or pause of one server, a refusal
// does not stop the 6 s of a viewer that uses the client package and keeps them, if there is capacity.
func (v *validator) validateResume(exchanges []*history.Exchange) {
	var delivery, failure, refusal *history.Exchange
	for _, e := range exchanges {
		if !e.UsesGoClient || e.HasSlowLink {
			return
		}
		switch {
		case delivery != nil && failure == nil && e.Error != "" && e.AtServer:
			if failedAt, found := v.findNodeStop(e.Node, e.StartedAt, e.FinishedAt); found && v.keepsFreshnessBound(exchanges, failedAt) {
				failure = e
			}
		case failure != nil && refusal == nil && e.HasStatus(http.StatusServiceUnavailable):
			refusal = e
		case e.Canceled || e.HasStatus(http.StatusOK, http.StatusNoContent, http.StatusNotFound, http.StatusGone):
			if failure != nil {
				v.validateResumeOutcome(delivery, failure, refusal, e)
			}
			if failure, refusal = nil, nil; e.HasStatus(http.StatusOK) {
				delivery = e
			}
		}
	}
}

// validateResumeOutcome leaves a resume whose refusal is nil to validateFreshness.
func (v *validator) validateResumeOutcome(delivery, failure, refusal, outcome *history.Exchange) {
	faults := v.listFaults(delivery.StartedAt, outcome.FinishedAt, history.ScopePartition, history.ScopeHolders, history.ScopeCluster)
	if len(faults) > 0 || !v.hasCapacity(failure.FinishedAt) {
		return
	}
	lag := v.measureLag(outcome.Stream, delivery.Number, outcome.FinishedAt)
	if outcome.Gap != "" {
		lag = max(v.measureLag(outcome.Stream, delivery.Number, outcome.HeadersAt), v.measureLag(outcome.Stream, outcome.Number-1, outcome.FinishedAt))
	}
	v.checkCondition(refusal == nil || lag <= freshnessBound, "freshness/resume-refused", cmp.Or(refusal, outcome),
		"the cluster has capacity, and at %v a number above %d is %v old", outcome.FinishedAt, delivery.Number, lag)
}
