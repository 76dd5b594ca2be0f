package validate

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateSwitch checks the exchanges of one viewer from a channel switch to its first delivery.
func (v *validator) validateSwitch(exchanges []*history.Exchange) {
	first := exchanges[0]
	for _, e := range exchanges {
		if !e.HasSwitched || e.Canceled {
			return
		}
		switch {
		case v.hasServerFault(first.StartedAt, e.FinishedAt):
		case e.RaisesReservation && e.Problem == "no-capacity":
			v.checkCondition(v.isClosedToNewViewers(e), "overload/switch-refused", e, "the region is not closed to new viewers")
		default:
			v.checkCondition(e.Error == "" && e.Status != http.StatusServiceUnavailable, "overload/switch-refused", e, "the viewer has a slot of the required size")
		}
		if e.HasStatus(http.StatusOK) {
			v.checkCondition(e.Discontinuity, "order/missing-discontinuity", e, "number %d is the first after a channel switch", e.Number)
			return
		}
	}
}

// minRetryDelay is the shortest Retry-After.
const minRetryDelay = time.Second

// isClosedToNewViewers reports whether a viewer without a token was refused for capacity within outrankTime of refusal,
// and no new one of the region was admitted before the refused viewer could ask again.
func (v *validator) isClosedToNewViewers(refusal *history.Exchange) bool {
	return slices.ContainsFunc(v.Exchanges, func(e *history.Exchange) bool {
		return e.Problem == "no-capacity" && e.TokenAge == 0 && !e.HasSwitched && (e.FinishedAt-refusal.FinishedAt).Abs() <= outrankTime
	}) && !slices.ContainsFunc(v.admissions, func(admission *history.Exchange) bool {
		return admission.Region == refusal.Region && admission.StartedAt > refusal.FinishedAt && admission.HeadersAt < refusal.FinishedAt+minRetryDelay
	})
}
