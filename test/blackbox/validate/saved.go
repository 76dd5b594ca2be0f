package validate

import (
	"net/http"
	"slices"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateFetches checks promise 1.
func (v *validator) validateFetches() {
	for _, attempts := range v.groupByClient(history.KindFetch) {
		first, last := attempts[0], attempts[len(attempts)-1]
		saved := v.findSegment(first.Stream, first.Number)
		if saved == nil || first.StartedAt > saved.availableAt+windowDuration {
			continue
		}
		age := last.StartedAt - saved.availableAt
		if age < 0 {
			v.checkCondition(!last.HasStatus(http.StatusGone), "saved/expired-before-saved", last, "number %d was saved %v later", saved.number, -age)
			continue
		}
		// The promise counts from the start of the fetch, and a 410 on a retry after the window is true.
		if age > windowDuration && last.HasStatus(http.StatusGone) {
			continue
		}
		v.checkCondition(!last.HasStatus(http.StatusNotFound, http.StatusGone), "saved/fetch-failed", last, "number %d is %v old", saved.number, age)
		isExcused := v.areHoldersUnreachable(first.Stream, first.StartedAt, last.FinishedAt) || !slices.ContainsFunc(attempts, v.reachesRunningNode)
		v.checkExcusable(last.HasStatus(http.StatusOK, http.StatusNotFound, http.StatusGone), isExcused, "saved/fetch-unanswered", last,
			"number %d, %v old: no answer in %d attempts and %v", saved.number, age, len(attempts), last.FinishedAt-first.StartedAt)
		if !v.hasServerFault(first.StartedAt, last.FinishedAt) {
			for _, attempt := range attempts {
				wasStopped := slices.ContainsFunc(v.listFaults(attempt.StartedAt, attempt.FinishedAt, history.ScopeTransparent),
					func(fault history.Fault) bool { return slices.Contains(fault.Nodes, attempt.Node) })
				v.checkExcusable(!attempt.HasStatus(http.StatusServiceUnavailable), wasStopped, "saved/fetch-refused", attempt, "number %d, and no server is failing", saved.number)
			}
		}
	}
}

// reachesRunningNode is false only if e has no response, and its node was stopped both at its start and at its end.
func (v *validator) reachesRunningNode(e *history.Exchange) bool {
	return e.Status != 0 || !v.isNodeDown(e.Node, e.StartedAt, e.StartedAt) || !v.isNodeDown(e.Node, e.FinishedAt, e.FinishedAt)
}
