package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

// reportTable has the reports of all replicas together. A server reads them five times a second, and few change.
type reportTable struct {
	mu        sync.Mutex
	byReplica map[*Replica]placement.ReplicaReport
}

// ListReplicas returns the state of every replica that is in use, without viewer counts. Only an
// origin has Depth 0.
func (h *Hub) ListReplicas() []placement.ReplicaReport {
	due, _ := h.checkDeadlines.listExpired(time.Now())
	for _, r := range due { // Time alone changes the report of no other replica.
		r.applyUpdate(func(*Replica) {})
	}
	h.reports.mu.Lock()
	defer h.reports.mu.Unlock()
	return slices.AppendSeq(make([]placement.ReplicaReport, 0, len(h.reports.byReplica)), maps.Values(h.reports.byReplica))
}

// buildReport returns the zero value if ListReplicas omits the replica.
func (r *Replica) buildReport(now time.Time) placement.ReplicaReport {
	if r.removed || !r.isStarted() || !r.isOrigin && !r.isInUse(now) || r.isSuperseded() {
		return placement.ReplicaReport{}
	}
	depth := len(r.upstream.ancestors)
	if depth == 0 && !r.isOrigin {
		depth = maxDepth
	}
	return placement.ReplicaReport{
		Stream:          string(r.key),
		Source:          r.upstream.source,
		Depth:           depth,
		SubscriberCount: r.subscribers.getCount(),
		Current:         !r.cache.isEmpty() && now.Sub(r.getProofTime()) <= reportedCurrentAge,
		Draining:        r.IsDraining(),
		IsLate:          r.upstream.isLate,
		Reason:          r.getReason(),
		StartedAtMillis: r.startedAt.UnixMilli(),
	}
}

func (r *Replica) publishReport(now time.Time) {
	report, table := r.buildReport(now), &r.hub.reports
	if report == r.report {
		return
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	if r.report = report; report == (placement.ReplicaReport{}) {
		delete(table.byReplica, r)
	} else {
		table.byReplica[r] = report
	}
}
