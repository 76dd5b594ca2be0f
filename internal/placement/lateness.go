package placement

import "slices"

// lateReportInterval is the interval between two reports from which a server counts as slow.
const lateReportInterval = ReportTimeout - ReportInterval

// measureLateness finds the instant from which the reports of most connected servers are overdue, or
// have recently been late. So many servers do not fail at once without closing their connections: this
// node was paused, or the region lacks CPU time or drops packets. journal/late-reports.md has the cases.
func (r *planningRound) measureLateness() {
	var lateTimes []instant
	for _, server := range r.topology.servers {
		switch {
		case !server.isConnected():
		case server.reportJitter > lateReportInterval:
			lateTimes = append(lateTimes, r.now)
		default:
			lateTimes = append(lateTimes, server.reportedAt+lateReportInterval)
		}
	}
	lateAt := r.policy.plannedAt + ReportTimeout    // A pause of this node delays every report.
	if slices.Sort(lateTimes); len(lateTimes) > 1 { // One server alone may well have failed.
		lateAt = min(lateAt, lateTimes[len(lateTimes)/2])
	}
	r.policy.plannedAt = r.now
	r.policy.reportsLateAt.Store(int64(lateAt))
}

// areReportsLate reports whether silence is no evidence of failure. The last reports then stay valid,
// and the planner starts no work that would add to the load.
func (p *regionPolicy) areReportsLate(now instant) bool {
	return now >= instant(p.reportsLateAt.Load())
}
