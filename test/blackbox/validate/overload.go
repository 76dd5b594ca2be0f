package validate

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	// outrankTime is how long a displaced viewer may be refused while new viewers are admitted.
	outrankTime = 6 * time.Second
	// tokenLifetime is how long after its last 200 or 204 a viewer's token is valid.
	tokenLifetime = 30 * time.Second
)

// validateAdmission checks promise 5 on the exchanges of one viewer.
func (v *validator) validateAdmission(exchanges []*history.Exchange) {
	var (
		served       *history.Exchange // The latest 200 or 204; nil before admission and after losing the server.
		renewal      *history.Exchange // The latest 200 or 204, whose token the viewer holds.
		firstRefusal *history.Exchange // The first of consecutive refusals for capacity after admission.
		// checkedRefusal is the refusal of that series up to which validateRank has searched.
		checkedRefusal *history.Exchange
	)
	for _, e := range exchanges {
		if e.Canceled {
			return
		}
		isDropped := e.Error != "" || e.Status == http.StatusServiceUnavailable
		if served != nil && !e.HasSlowLink {
			isExcused := v.isNodeFailing(served.Node, served.StartedAt, e.FinishedAt) || v.isDropExcused(served.Node, e)
			v.checkExcusable(!isDropped, isExcused, "overload/dropped", e, "the viewer was served by %s", served.Node)
		}
		switch {
		case e.HasStatus(http.StatusOK) || (renewal != nil && e.HasStatus(http.StatusNoContent)):
			served, renewal, firstRefusal = e, e, nil
		case e.HasSlowLink && e.Problem == "slow-link": // This refusal ends the admission.
			served, renewal, firstRefusal = nil, nil, nil
		case renewal != nil && e.Problem == "no-capacity":
			if firstRefusal == nil {
				firstRefusal, checkedRefusal = e, e
			} else if e.StartedAt-firstRefusal.FinishedAt >= outrankTime {
				v.validateRank(renewal, firstRefusal, checkedRefusal, e)
				checkedRefusal = e
			}
			served = nil
		case isDropped:
			served, firstRefusal = nil, nil
		}
	}
}

// isDropExcused reports whether e went to a failing node, or got stale-replica from a fault upstream of server.
func (v *validator) isDropExcused(server string, e *history.Exchange) bool {
	return v.isNodeFailing(e.Node, e.StartedAt, e.FinishedAt) ||
		e.Problem == "stale-replica" && v.hasUpstreamFault(e.Stream, server, e.StartedAt, e.FinishedAt)
}

// validateRank checks that no new viewer of the region was admitted between two refusals of a displaced one.
// It ignores the admissions before checkedRefusal, which an earlier call has reported.
func (v *validator) validateRank(renewal, firstRefusal, checkedRefusal, lastRefusal *history.Exchange) {
	index := slices.IndexFunc(v.admissions, func(admission *history.Exchange) bool {
		return admission.Region == lastRefusal.Region && admission.StartedAt > firstRefusal.FinishedAt &&
			admission.HeadersAt >= checkedRefusal.StartedAt && admission.HeadersAt < lastRefusal.StartedAt
	})
	admission := &history.Exchange{}
	if index >= 0 {
		admission = v.admissions[index]
	}
	check := "overload/displaced-outranked"
	if lastRefusal.StartedAt >= renewal.StartedAt+tokenLifetime {
		check = "overload/expired-token-outranked"
	}
	v.checkCondition(index < 0, check, lastRefusal, "refused since %v, and %s admitted %s at %v",
		firstRefusal.FinishedAt, admission.Node, admission.Client, admission.HeadersAt)
}
