package directory

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

const (
	// startRefusalLifetime is how long a server that has refused a broadcast's start gets no further start.
	startRefusalLifetime = time.Second
	maxProblemBytes      = 4096
)

// startRefusals keeps the starts of broadcasts away from overloaded servers, whose refusals would cost as much as saves.
// It is safe for concurrent use.
type startRefusals struct {
	byServer sync.Map // cluster.NodeID to startRefusal.
}

type startRefusal struct {
	expiresAt  time.Time
	retryAfter time.Duration
}

// observeResponse records the response of server to a start, and leaves its body readable. It returns the refusal, if that is one.
func (r *startRefusals) observeResponse(server cluster.NodeID, response *http.Response) *api.Problem {
	if response.StatusCode != http.StatusServiceUnavailable {
		return nil
	}
	prefix, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes)) // The next read repeats an error.
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(prefix), response.Body), response.Body}
	var problem api.Problem
	_ = json.Unmarshal(prefix, &problem) // Another body leaves no type.
	if problem.Type != api.ProblemNoCapacity {
		return nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16) // Without it, the default applies.
	problem.Status, problem.RetryAfter = response.StatusCode, time.Duration(seconds)*time.Second
	r.byServer.Store(server, startRefusal{time.Now().Add(startRefusalLifetime), problem.RetryAfter})
	return &problem
}

// filterServers removes those of servers that have just refused a start. It returns their refusal if none remains.
func (r *startRefusals) filterServers(stream string, servers []cluster.NodeID) ([]cluster.NodeID, error) {
	var latest startRefusal
	remaining := slices.DeleteFunc(servers, func(server cluster.NodeID) bool {
		value, _ := r.byServer.Load(server)
		refusal, _ := value.(startRefusal)
		isCurrent := time.Now().Before(refusal.expiresAt)
		if isCurrent {
			latest = refusal
		}
		return isCurrent
	})
	if len(remaining) > 0 || latest.expiresAt.IsZero() {
		return remaining, nil
	}
	return nil, api.NewStartRefusal(stream, latest.retryAfter)
}
