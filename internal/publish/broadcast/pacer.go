package broadcast

import (
	"context"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/timing"
)

// Pacer slows a source to real time. It never delays one that runs in real time, whatever the durations of its pieces.
type Pacer struct {
	mediaTime time.Time // When the next piece would start in real time.
}

// NewPacer returns the Pacer of a source that starts now.
func NewPacer() *Pacer { return &Pacer{mediaTime: time.Now()} }

// WaitUntilDue waits until the next piece, which lasts for duration, may be sent. It returns false if ctx ends.
func (p *Pacer) WaitUntilDue(ctx context.Context, duration time.Duration) bool {
	// A source that has stalled may catch up by the backlog that the cluster accepts at once.
	p.mediaTime = timing.GetLater(p.mediaTime, time.Now().Add(MaxLead-client.DefaultMaxBacklog-duration))
	dueAt := p.mediaTime.Add(min(duration-MaxLead, 0))
	p.mediaTime = p.mediaTime.Add(duration - duration/clockToleranceDivisor)
	return timing.SleepFor(ctx, time.Until(dueAt))
}
