package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	maxBatchControls = 1024
	// maxYieldFactor leaves a peer's backlog half of a busy link.
	maxYieldFactor = 2
	// maxSocketUnsentBytes bounds the segment bytes that can no longer be dropped, beyond those in flight. A send buffer
	// holds up to 16 MiB, or 22 s of a stream of 6 Mbit/s. A lower bound needs more writes for each segment.
	maxSocketUnsentBytes = 1 << 20
	maxSendBufferBytes   = 16 << 20
)

// link is the state that all streams share for one peer. It ends with the control session.
type link struct {
	hub  *Hub
	peer cluster.NodeID
	// usesSegments is true if this link has sent or requested segments.
	usesSegments atomic.Bool
	// isWarm is true once a segment has opened the congestion window towards the peer.
	isWarm atomic.Bool
	// isGateway is true once Hub.warmGateways has opened the connections.
	isGateway atomic.Bool
	// subscriptionCount is the number of replicas from which the peer copies.
	subscriptionCount atomic.Int64
	// chargedUntil is when the server's capacity has carried the bytes that were charged for the peer. Only HandleWrite uses it.
	chargedUntil atomic.Pointer[time.Time]
	// Only Hub.warmGateways uses these.
	keptAliveAt time.Time
	warmUpBytes int

	mu                  sync.Mutex // Guards the fields below, and orders the batches.
	anchor              clockAnchor
	controls            []*replicapb.Control
	proofs              proofBatch
	flushTimer          *time.Timer
	isFlushTimerRunning bool
	sentAt              time.Time
	// needsNewAnchor marks the next batch. anchorReplacedAt is when it was last set.
	needsNewAnchor   bool
	anchorReplacedAt time.Time
}

func (h *Hub) getLink(peer cluster.NodeID) *link {
	value, found := h.links.Load(peer)
	if !found {
		value, _ = h.links.LoadOrStore(peer, &link{hub: h, peer: peer})
	}
	return value.(*link)
}

// NeedsSession implements peer.RetentionHandler. It keeps the sessions that a join may wait for: with a gateway, and with the
// other origin of a stream, which a query asks. A subscription has regular statuses, so its session is not idle.
func (h controlHandler) NeedsSession(peer cluster.NodeID) bool {
	if value, found := h.links.Load(peer); found && value.(*link).isGateway.Load() {
		return true
	}
	for _, value := range h.replicas.Range {
		if location := &value.(*Replica).GetSnapshot().Location; location.Owner == h.options.Self && location.Backup == peer {
			return true
		}
	}
	return false
}

// NeedsSession implements peer.RetentionHandler. The end of a link's segment session would end its subscriptions.
func (h segmentHandler) NeedsSession(peer cluster.NodeID) bool {
	_, found := h.links.Load(peer)
	return found
}

func (h *Hub) sendUnsubscribe(to cluster.NodeID, key cluster.ReplicaKey) {
	h.getLink(to).sendControl(&replicapb.Control{Stream: string(key), Kind: &replicapb.Control_Unsubscribe{}}, false)
}

func (l *link) getAnchor() clockAnchor {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.anchor
}

// isConnected reports whether the peer has sent a message in this session.
func (l *link) isConnected() bool { return l.getAnchor().clockID != 0 }

// recordBatch updates the anchor, and answers with a clock reading if the peer needs one. The
// first reading is repeated at once, because it waited for the connection to open. A peer that opens
// the connection without a request gets a reading too, which shows that this server is running.
func (l *link) recordBatch(batch *replicapb.Batch, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	hasContent := len(batch.Controls)+len(batch.RoutineStatuses) > 0
	isFirstReply := l.anchor.clockID == 0 && (!l.sentAt.IsZero() || !hasContent)
	if batch.ReplacesAnchor {
		l.anchor = clockAnchor{}
	}
	l.anchor = l.anchor.selectTighter(clockAnchor{clockID: batch.SenderClockId, sentAt: batch.SentAt, receivedAt: now})
	l.hub.queueDelay.addSample(l, delaySample{time.Duration(l.anchor.convertTime(now) - batch.SentAt), now})
	if isFirstReply || !l.sentAt.IsZero() && hasContent && now.Sub(l.sentAt) > anchorInterval {
		l.flushControls()
	}
}

// sendControl sends control after all earlier ones: at once if urgent, else within batchDelay.
func (l *link) sendControl(control *replicapb.Control, urgent bool) (startsMessage bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	startsMessage = !l.isFlushTimerRunning
	l.controls = append(l.controls, control)
	if urgent || len(l.controls) >= maxBatchControls {
		l.flushControls()
	} else {
		l.startFlushTimer()
	}
	return startsMessage
}

// startFlushTimer requires l.mu.
func (l *link) startFlushTimer() {
	if l.flushTimer == nil {
		l.flushTimer = time.AfterFunc(batchDelay, l.flushPendingControls)
	} else if !l.isFlushTimerRunning {
		l.flushTimer.Reset(batchDelay)
	}
	l.isFlushTimerRunning = true
}

// sendClockReading renews the peer's anchor after a jump of this server's clock.
func (l *link) sendClockReading() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flushControls()
}

// replacePeerAnchor follows a proof that was dated after its arrival. The peer would keep its anchor, and
// so make every later proof too young, because it takes a lower reading for a delayed one.
func (l *link) replacePeerAnchor(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.anchorReplacedAt) > timeouts.PathAllowance { // Earlier proofs are still in transit.
		l.needsNewAnchor, l.anchorReplacedAt = true, now
		l.flushControls()
	}
}

func (l *link) flushPendingControls() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.controls)+len(l.proofs.statuses) > 0 {
		l.flushControls()
	}
}

// flushControls requires l.mu.
func (l *link) flushControls() {
	l.sentAt = time.Now()
	batch := &replicapb.Batch{
		SenderClockId:   l.hub.clock.id,
		SentAt:          l.hub.clock.getReading(l.sentAt),
		ReceiverClockId: l.anchor.clockID,
		Controls:        l.controls,
		RoutineStatuses: l.proofs.statuses,
		Saturated:       l.hub.options.IsSaturated(),
		ReplacesAnchor:  l.needsNewAnchor,
	}
	l.controls, l.needsNewAnchor = nil, false
	defer l.resetProofBatch() // SendMessage has then encoded the statuses.
	if l.isFlushTimerRunning {
		l.isFlushTimerRunning = false
		l.flushTimer.Stop()
	}
	l.hub.metrics.sentBatches.Inc()
	if !l.hub.controlMessenger.SendMessage(l.peer, batch, nil) {
		l.handleOverflow()
	}
}

// openSegmentConnection dials in parallel with the first subscription. Otherwise the source
// would dial only after that subscription has arrived.
func (l *link) openSegmentConnection() {
	if !l.usesSegments.Swap(true) {
		l.hub.segmentMessenger.SendMessage(l.peer, &replicapb.Segment{}, nil)
	}
}

// sendSegment sends a segment outside a subscription. It is dropped after fetchTimeout in the queue, when no fetch waits for it.
func (l *link) sendSegment(key cluster.ReplicaKey, sent *segment.Segment) {
	queuedAt := time.Now()
	l.sendRemainder(key, sent, 0, func() bool { return time.Since(queuedAt) > fetchTimeout })
}

// sendPayload sends one message on the segment connection. The peer discards one with an empty header.
// isExpired, unless nil, decides whether the message is dropped after its wait in the queue.
func (l *link) sendPayload(header *replicapb.Segment, payload []byte, isExpired func() bool) {
	l.usesSegments.Store(true)
	if !l.hub.segmentMessenger.SendExpiringMessage(l.peer, header, payload, isExpired) {
		l.handleOverflow()
	}
}

// HandleWrite implements peer.WriteHandler. A peer's backlog yields the link to viewers, because no delivery starts until
// the charged bytes have had their link time.
func (h segmentHandler) HandleWrite(to cluster.NodeID, payloadByteCount int) {
	self, _ := h.options.Roster.GetRoster().GetMember(h.options.Self)
	if h.options.GetEgressBacklog != nil && h.segmentMessenger.CountUnsentBytes(to) > maxCatchUpBacklogBytes {
		linkTime := time.Duration(8 * float64(payloadByteCount) / float64(max(self.CapacityBps, 1)) * float64(time.Second))
		timing.SleepFor(h.lifetime, min(h.options.GetEgressBacklog(), maxYieldFactor*linkTime, timeouts.ProofInterval))
	}
	chargedByteCount := payloadByteCount
	if value, found := h.links.Load(to); found && self.CapacityBps > 0 {
		chargedByteCount = value.(*link).limitCharge(time.Now(), payloadByteCount, self.CapacityBps)
	}
	h.options.ChargeEgress(chargedByteCount)
	h.metrics.sentBytes.Add(float64(payloadByteCount))
}

// limitCharge returns how many of byteCount bytes delay deliveries. The socket has accepted all earlier writes, so no more than
// maxSendBufferBytes of them still need the link. On a path that is faster than capacityBps, the others have left already.
func (l *link) limitCharge(now time.Time, byteCount int, capacityBps int64) (chargedByteCount int) {
	bytesPerSecond, pendingTime := float64(capacityBps)/8, time.Duration(0)
	if chargedUntil := l.chargedUntil.Load(); chargedUntil != nil {
		pendingTime = max(chargedUntil.Sub(now), 0)
	}
	departedByteCount := max(int(pendingTime.Seconds()*bytesPerSecond)-maxSendBufferBytes, 0)
	chargedByteCount = max(byteCount-departedByteCount, 0)
	l.chargedUntil.Store(new(now.Add(pendingTime + time.Duration(float64(chargedByteCount)/bytesPerSecond*float64(time.Second)))))
	return chargedByteCount
}

// handleOverflow ends all subscriptions with the peer, which then subscribes again or elsewhere.
func (l *link) handleOverflow() {
	l.hub.metrics.queueOverflows.Inc()
	l.hub.segmentMessenger.DisconnectPeer(l.peer)
	l.hub.controlMessenger.DisconnectPeer(l.peer)
}
