package agent

import (
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
	"bitlark.example/bitlark/internal/timeouts"
)

// heartbeatTimes has the arrival of the newest heartbeat, and of the newest one with each statement.
type heartbeatTimes struct {
	newestAt, isolatedAt atomic.Pointer[time.Time]
	reports, summaries   inputEvidence
	// slowServers is that of the newest heartbeat.
	slowServers atomic.Pointer[cluster.SlowServers]
}

// inputEvidence is what the directory nodes say about one of their inputs.
type inputEvidence struct {
	presentAt, missingAt atomic.Pointer[time.Time]
}

func (e *inputEvidence) recordStatement(now *time.Time, isMissing bool) {
	if isMissing {
		e.missingAt.Store(now)
	} else {
		e.presentAt.Store(now)
	}
}

// isMissing reports whether all directory nodes that send heartbeats lack the input.
func (e *inputEvidence) isMissing() bool {
	return isYounger(&e.missingAt, heartbeatTimeout) && !isYounger(&e.presentAt, 3*wire.HeartbeatInterval/2)
}

func (h *heartbeatTimes) recordHeartbeat(heartbeat *directorypb.Command) {
	now := new(time.Now())
	h.reports.recordStatement(now, heartbeat.LacksReports)
	h.summaries.recordStatement(now, heartbeat.LacksSummaries)
	h.slowServers.Store(h.slowServers.Load().ReplaceIDs(wire.ConvertIDs[cluster.NodeID](heartbeat.SlowServers)))
	if h.newestAt.Store(now); heartbeat.Isolated {
		h.isolatedAt.Store(now)
	}
}

func isYounger(instant *atomic.Pointer[time.Time], maxAge time.Duration) bool {
	at := instant.Load()
	return at != nil && time.Since(*at) < maxAge
}

// IsIsolated reports whether a directory node has recently found the server's region cut off from
// all others.
func (a *Agent) IsIsolated() bool { return isYounger(&a.heartbeats.isolatedAt, heartbeatTimeout) }

// GetSlowServers returns placement.Policy.GetSlowServers of the server's region. Heartbeats reach a slow server late, so the
// result lasts for timeouts.FreshnessBound without one.
func (a *Agent) GetSlowServers() *cluster.SlowServers {
	if slowServers := a.heartbeats.slowServers.Load(); slowServers != nil && isYounger(&a.heartbeats.newestAt, timeouts.FreshnessBound) {
		return slowServers
	}
	return nil
}

// GetContact returns what the recent heartbeats show.
func (a *Agent) GetContact() placement.Contact {
	switch times := &a.heartbeats; {
	case !isYounger(&times.newestAt, heartbeatTimeout):
		return placement.ContactNoHeartbeats
	case times.reports.isMissing():
		return placement.ContactNoReports
	case times.summaries.isMissing():
		return placement.ContactNoSummaries
	}
	return placement.ContactIntact
}
