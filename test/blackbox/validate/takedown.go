package validate

import (
	"net/http"
	"slices"
	"strings"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateTakedowns checks that no node serves a stream for longer than freshnessBound after its takedown.
func (v *validator) validateTakedowns() {
	for _, fault := range v.Faults {
		if fault.Scope != history.ScopeTakedown {
			continue
		}
		for _, e := range v.Exchanges {
			if age := e.HeadersAt - fault.EndTime.Sub(v.StartTime); e.Stream == fault.Stream && age > freshnessBound && e.Kind != history.KindLeave {
				isUncertain := e.Status == http.StatusServiceUnavailable
				v.checkExcusable(e.Status >= http.StatusMultipleChoices && !isUncertain, isUncertain && v.hasFault(e.StartedAt, e.FinishedAt),
					"takedown/served", e, "the takedown is %v old", age)
			}
		}
	}
}

// isOverriddenByTakedown reports whether the check no longer applies to the stream of e. Numbers stay
// reserved, and viewers must still learn of the end in time.
func (v *validator) isOverriddenByTakedown(check string, e *history.Exchange) bool {
	for _, prefix := range []string{"takedown/", "freshness/", "one-content/conflict", "one-content/never-uploaded", "one-content/retry-renumbered", "api/headers", "api/foreign-url"} {
		if strings.HasPrefix(check, prefix) && check != "one-content/conflict-accepted" {
			return false
		}
	}
	if check == "api/undocumented-status" && !e.HasStatus(http.StatusUnauthorized) { // The takedown revokes the key.
		return false
	}
	return slices.ContainsFunc(v.Faults, func(fault history.Fault) bool {
		return fault.Scope == history.ScopeTakedown && fault.Stream == e.Stream && fault.StartTime.Sub(v.StartTime) <= e.FinishedAt
	})
}
