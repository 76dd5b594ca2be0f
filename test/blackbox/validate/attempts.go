package validate

import (
	"cmp"
	"net/http"
	"slices"

	"bitlark.example/bitlark/test/blackbox/history"
)

// concurrentExchangeCount bounds how many exchanges of a viewer end between two that overlap.
const concurrentExchangeCount = 4

// removeLostAttempts removes each attempt that a viewer abandoned for a concurrent one that was answered.
// An unanswered request to the viewer's own server stays, as a failure at the start of that other attempt.
func removeLostAttempts(exchanges []*history.Exchange) []*history.Exchange {
	var result []*history.Exchange
	for index, e := range exchanges {
		neighbors := exchanges[max(0, index-concurrentExchangeCount):min(len(exchanges), index+concurrentExchangeCount)]
		winnerIndex := slices.IndexFunc(neighbors, func(other *history.Exchange) bool {
			isDuring := other != e && other.Status != 0 && e.StartedAt < other.HeadersAt && other.HeadersAt <= cmp.Or(e.HeadersAt, e.FinishedAt)
			isStillOpen := other.Status != 0 && other.StartedAt < e.FinishedAt && e.FinishedAt < other.HeadersAt
			return e.Status == 0 && (isDuring || isStillOpen) || isDuring && other.Status/100 == 2
		})
		switch {
		case winnerIndex < 0 || e.Canceled || e.HasStatus(http.StatusOK):
			result = append(result, e)
		case e.StartedAt < neighbors[winnerIndex].StartedAt && isPoll(exchanges[:index], e):
			failure := *e
			failure.Status, failure.Error, failure.HeadersAt, failure.FinishedAt = 0, "no response", 0, neighbors[winnerIndex].StartedAt
			result = append(result, &failure)
		}
	}
	slices.SortStableFunc(result, func(a, b *history.Exchange) int { return cmp.Compare(a.FinishedAt, b.FinishedAt) })
	return result
}

// isPoll reports whether e follows a 200 or 204 of the same server.
func isPoll(earlier []*history.Exchange, e *history.Exchange) bool {
	for _, previous := range slices.Backward(earlier) {
		if previous.FinishedAt <= e.StartedAt && previous.Error == "" {
			return previous.Node == e.Node && previous.Status/100 == 2
		}
	}
	return false
}
