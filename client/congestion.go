package client

import (
	"math/rand/v2"
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// In a congested cluster every replica is stale at times, and a new connection costs as much as
// 15 segments. A viewer that suspects congestion therefore keeps the server that it has reached.
// See journal/overload-recovery.md.
const (
	// maxStayCount limits the consecutive refusals after which the viewer asks the same server.
	maxStayCount = 6
	// maxStayJitter keeps the delay of such a request below the idle timeout of the slot.
	maxStayJitter = 3 * time.Second
)

func (v *Viewer) suspectsCongestion(now time.Time) bool {
	return v.timeouts.isAdmitted && v.timeouts.countOverloadStalls(now) > 0
}

// forbidRedirects returns a copy of target that a server refuses instead of redirecting it.
func forbidRedirects(target *url.URL) *url.URL {
	changed, query := *target, target.Query()
	query.Set(api.QueryHops, strconv.Itoa(api.MaxHops))
	changed.RawQuery = query.Encode()
	return &changed
}

// stayAtServer schedules another request to the server of v.target, which has answered with
// problem, and reports whether it has done so.
func (v *Viewer) stayAtServer(problem *Problem, cause error) bool {
	now := time.Now()
	if v.target == nil || problem.Type != api.ProblemStaleReplica || !v.suspectsCongestion(now) || v.stayCount == maxStayCount {
		v.stayCount = 0
		return false
	}
	v.stayCount++
	delay := max(problem.RetryAfter, rejoinDelay) + rand.N(maxStayJitter)
	v.target, v.retryAt, v.timeouts.dueAt = v.buildLiveURL(v.target.Scheme, v.target.Host), now.Add(delay), time.Time{}
	v.reportRetry(cause, delay)
	return true
}
