package replica

import (
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// peerSilence measures the time since the last control message. It counts ticks, so a pause of this process adds no time.
type peerSilence struct {
	// tickCount covers all peers, and foreignTickCount those of other regions.
	tickCount, foreignTickCount atomic.Int64
	// lacksProofs is true if the server has a replica, and none has a proof of the last silenceTimeout.
	lacksProofs atomic.Bool
}

func (s *peerSilence) recordTick(lacksProofs bool) {
	s.tickCount.Add(1)
	s.foreignTickCount.Add(1)
	s.lacksProofs.Store(lacksProofs)
}

func (h *Hub) recordPeerMessage(from cluster.NodeID) {
	h.silence.tickCount.Store(0)
	if h.silence.foreignTickCount.Load() > 0 && h.estimateRoundTrip(from) > 0 {
		h.silence.foreignTickCount.Store(0)
	}
}

// HasLostAllPeers reports whether every source, subscriber and partner of this server has fallen silent.
// It is false on an idle server, which expects no message.
func (h *Hub) HasLostAllPeers() bool {
	return h.silence.lacksProofs.Load() && exceedsSilenceTimeout(h.silence.tickCount.Load())
}

// HasLostOtherRegions reports whether no server of another region has sent a message for silenceTimeout.
func (h *Hub) HasLostOtherRegions() bool {
	return exceedsSilenceTimeout(h.silence.foreignTickCount.Load())
}

func exceedsSilenceTimeout(tickCount int64) bool {
	return time.Duration(tickCount)*tickInterval > silenceTimeout
}

// WakeRequests closes the Snapshot.Changed of every replica.
func (h *Hub) WakeRequests() {
	h.visitReplicas(func(r *Replica) { r.publishSnapshot(true) })
}
