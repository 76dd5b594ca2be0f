package validate

import (
	"net/http"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateSwitch checks the exchanges of one viewer from a channel switch to its first delivery.
func (v *validator) validateSwitch(exchanges []*history.Exchange) {
	first := exchanges[0]
	for _, e := range exchanges {
		if !e.HasSwitched || e.Canceled {
			return
		}
		if !v.hasServerFault(first.StartedAt, e.FinishedAt) {
			v.checkCondition(e.Error == "" && e.Status != http.StatusServiceUnavailable, "overload/switch-refused", e, "the viewer has a slot of the same bitrate")
		}
		if e.HasStatus(http.StatusOK) {
			v.checkCondition(e.Discontinuity, "order/missing-discontinuity", e, "number %d is the first after a channel switch", e.Number)
			return
		}
	}
}
