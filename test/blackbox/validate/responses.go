package validate

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// maxHoldTime is the API's limit for a 204, plus 100 ms for the round trip.
const maxHoldTime = 2600 * time.Millisecond

// validateResponses checks each response by itself against the API contract.
func (v *validator) validateResponses() {
	documentedStatuses := map[history.Kind][]int{
		history.KindUpload:     {200, 201, 409, 429, 503},
		history.KindEnd:        {204, 503},
		history.KindLive:       {200, 204, 307, 404, 410, 503},
		history.KindLeave:      {204},
		history.KindFetch:      {200, 307, 404, 410, 503},
		history.KindEntry:      {200, 307, 404, 410, 503},
		history.KindPlaylist:   {200, 301, 307, 404, 410, 503},
		history.KindHLSSegment: {200, 307, 404, 410, 503},
	}
	for _, e := range v.Exchanges {
		v.require(e.Node != "", "api/foreign-url", e, "a response led outside the cluster")
		if e.Error != "" {
			continue
		}
		v.require(slices.Contains(documentedStatuses[e.Kind], e.Status), "api/undocumented-status", e, "for a valid %s request", e.Kind)
		v.require(len(e.HeaderDefects) == 0, "api/headers", e, "%v", e.HeaderDefects)
		if e.Kind == history.KindLive && e.Status == http.StatusNoContent && !v.isNodeFailing(e.Node, e.StartedAt, e.FinishedAt) {
			holdTime := e.HeadersAt - e.StartedAt
			v.require(holdTime <= maxHoldTime, "api/hold-time", e, "held for %v, expected at most %v", holdTime, maxHoldTime)
		}
	}
}
