package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// saturation detects that events have waited for more than a tick throughout stallThreshold.
type saturation struct {
	shortQueueAt time.Time
	endsAt       time.Time
	// answeredPingAt is the send time of the newest ping that any peer has answered.
	answeredPingAt time.Time
}

// ObserveQueueDelay reports how long events currently wait for a processor in this process.
func (n *Node) ObserveQueueDelay(now time.Time, delay time.Duration) {
	n.slowServers.detector.RecordSample(now, delay)
	if delay <= TickInterval {
		n.saturation.shortQueueAt = now
	} else if now.Sub(n.saturation.shortQueueAt) > stallThreshold {
		n.saturation.endsAt = now.Add(confirmationLifetime) // Partners empty their queues at different times.
	}
}

// LacksCPU reports whether ObserveQueueDelay has recently found a lasting queue.
func (n *Node) LacksCPU(now time.Time) bool { return now.Before(n.saturation.endsAt) }

func (n *Node) lacksCPU() bool { return n.LacksCPU(n.now) }

// isSilentAlone reports whether no pong of server id has arrived for confirmationLifetime, although another peer has answered a
// ping from after that time. This server's own delays then do not explain the silence.
func (n *Node) isSilentAlone(id cluster.NodeID) bool {
	pongAt := n.openPeer(id).pongAt
	return !pongAt.IsZero() && n.saturation.answeredPingAt.Sub(pongAt) > confirmationLifetime
}
