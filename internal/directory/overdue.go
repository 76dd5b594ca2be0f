package directory

import (
	"net/http"

	"bitlark.example/bitlark/internal/api"
)

// refuseOverdueLookup returns a refusal if the viewer says that no server could answer it before its
// deadline, and nil otherwise. It needs no state, so even a node that is starting answers at once.
func refuseOverdueLookup(request *http.Request) error {
	if request.Header.Get(api.HeaderOverdue) != "1" {
		return nil
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemResumeTimeout,
		"the request has %s: no server could answer within 6 s of the save of the viewer's next segment", api.HeaderOverdue)
}
