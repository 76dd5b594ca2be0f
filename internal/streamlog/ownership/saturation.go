package ownership

import "time"

// saturation detects that events have waited for more than a tick throughout stallThreshold.
type saturation struct {
	shortQueueAt time.Time
	endsAt       time.Time
}

// ObserveQueueDelay reports how long events currently wait for a processor in this process.
func (n *Node) ObserveQueueDelay(now time.Time, delay time.Duration) {
	if delay <= TickInterval {
		n.saturation.shortQueueAt = now
	} else if now.Sub(n.saturation.shortQueueAt) > stallThreshold {
		n.saturation.endsAt = now.Add(confirmationLifetime) // Partners empty their queues at different times.
	}
}

func (n *Node) lacksCPU() bool { return n.now.Before(n.saturation.endsAt) }
