package validate

import (
	"slices"

	"bitlark.example/bitlark/test/blackbox/history"
)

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
		if documentedStatuses[e.Kind] == nil {
			continue
		}
		if e.Kind == history.KindLive {
			v.validateLiveResponse(e)
		}
		v.checkCondition(e.Node != "", "api/foreign-url", e, "a response led outside the cluster")
		if e.Error != "" {
			continue
		}
		v.checkCondition(slices.Contains(documentedStatuses[e.Kind], e.Status), "api/undocumented-status", e, "for a valid %s request", e.Kind)
		v.checkCondition(len(e.HeaderDefects) == 0, "api/headers", e, "%v", e.HeaderDefects)
	}
}
