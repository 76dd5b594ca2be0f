package directory

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
)

// maxTickInterval is the longest stall of this node after which no punctual server's report is overdue.
const maxTickInterval = placement.ReportTimeout - placement.ReportInterval

// pauseDetector notices that this process has not run, from the ticks of each placement.PlanInterval.
type pauseDetector struct {
	mu                  sync.Mutex // Guards the fields below.
	tickedAt, resumedAt time.Time
}

func (p *pauseDetector) recordTick(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isTickOverdue(now) {
		p.resumedAt = now
	}
	p.tickedAt = now
}

// isTickOverdue requires p.mu.
func (p *pauseDetector) isTickOverdue(now time.Time) bool {
	return !p.tickedAt.IsZero() && now.Sub(p.tickedAt) > maxTickInterval
}

// isResuming reports whether a missing report can be due to a pause of this node.
func (p *pauseDetector) isResuming(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isTickOverdue(now) || now.Sub(p.resumedAt) < reportGrace
}

// waitForUsualServer waits, for at most reportGrace after a pause of this node, for a report of the server that gets
// the ffmpeg files of stream. The reports return one by one, and only a server that gets a whole backlog can order it.
func (f *forwarder) waitForUsualServer(ctx context.Context, stream string) {
	f.waitForFormerServer(ctx, stream)
	ctx, cancel := context.WithTimeout(ctx, reportGrace)
	defer cancel()
	for server := range f.rankFileServers(stream) {
		if f.holdsLease(server) {
			for f.pauses.isResuming(time.Now()) && !f.isHealthy(server, 0) && timing.SleepFor(ctx, healthPollInterval) {
			}
			return
		}
	}
}
