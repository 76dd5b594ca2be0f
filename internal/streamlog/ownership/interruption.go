package ownership

import (
	"net/http"

	"bitlark.example/bitlark/internal/api"
)

// checkInterruption returns 503 if the broadcast of request has ended, and its index may be saved on servers
// that have not answered yet. An observer's assignment may be outdated, so it never shows that an upload is unsaved.
func (s *stream) checkInterruption(request *Request) *api.Problem {
	_, isUnresolved := s.findInterruptedRange(request.BroadcastID)
	if isUnresolved || (hasEnded(s.record, request.BroadcastID) && s.mayBeMissing(request)) {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted,
			"broadcast %q has ended, and index %d may be saved on servers that have not answered yet; continue with a new broadcast ID",
			request.BroadcastID, request.Index)
	}
	return nil
}
