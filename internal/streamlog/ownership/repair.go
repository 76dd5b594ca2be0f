package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// maxFetchesPerStream and maxFetchesPerNode bound the fetches in flight beyond those of countNeededFetches.
	maxFetchesPerStream = 16
	maxFetchesPerNode   = 64
	// windowCopyTime is the time in which the fetches in flight copy a whole window, if the link allows. The rest
	// of repairDeadline covers a takeover on a long path.
	windowCopyTime = 30 * time.Second
	// maxFetchQueueTime bounds the fetch latency above the round trip that adds fetches. On a full link, more only lengthen the queue.
	maxFetchQueueTime = 2 * time.Second
	// maxFetchQueueBytes bounds those fetches too. A link that is slower than declared queues the answers in the source's connections.
	maxFetchQueueBytes = 64 << 20
	// RepairConnectionCount is the number of connections on which a source answers. One carries a TCP
	// window in each round trip, which is under 1 Gbit/s between continents.
	RepairConnectionCount = 4
)

// repair makes a holder fetch the segments of the window that it lacks, in the order of compareKeys.
type repair struct {
	stream *stream

	// outdated is true if queue must be computed again.
	outdated bool
	queue    []entryKey
	fetches  []fetch
	// urgentRanges is the partner's StreamStatus.UncopiedRanges.
	urgentRanges positionRanges
	// retries precede queue. Each goes to the next source, or to that of findSpareSource.
	retries []fetch
	// isStalled is true from the failure of one segment at all sources until a source shows that it has another.
	isStalled bool
	// sourceIndex selects the partner or a former holder. It advances when the source fails.
	// Without a deadline, it follows the source that delivers.
	sourceIndex  int
	failureCount int // Consecutive failures.
	startedAt    time.Time
	pausedUntil  time.Time

	loss copyLoss
	// heldExpiredThrough is the window's expiredThrough when this server last was a holder. A former holder
	// knows of no retried upload, so its own timers may end early.
	heldExpiredThrough uint64
}

type fetch struct {
	key       entryKey
	source    cluster.NodeID
	startedAt time.Time
	// sourceIndex selects source, and failedCount is the number of sources that have failed for key.
	sourceIndex, failedCount int
	// estimatedBytes counts toward peer.pendingFetchBytes[connectionIndex] of source.
	connectionIndex int
	estimatedBytes  int64
}

// listMissing returns the saved segments of the window of which this holder has no intact copy, ascending.
func (r *repair) listMissing() []entryKey {
	s := r.stream
	open := metadata.EpochRange{Epoch: s.record.Epoch, First: s.record.GetFirstPosition(), Last: s.tail.GetPosition()}
	var missing []entryKey
	for _, closed := range append(slices.Clone(s.record.Ranges), open) {
		for position := max(closed.First, s.window.expiredThrough+1); position <= closed.Last && !closed.Unresolved; position++ {
			if !s.window.byPosition[position].isIntact() {
				missing = append(missing, entryKey{closed.Epoch, position})
			}
		}
	}
	return missing
}

// isMissing reports whether key is a saved segment of the window, and this holder needs its body.
func (r *repair) isMissing(key entryKey) bool {
	s := r.stream
	closed, isClosed := s.record.FindRange(key.position)
	isSaved := isClosed && !closed.Unresolved && closed.Epoch == key.epoch ||
		key.epoch == s.record.Epoch && key.position >= s.record.GetFirstPosition() && key.position <= s.tail.GetPosition()
	return isSaved && s.role != roleNone && key.position > s.window.expiredThrough && s.window.entries[key].needsBody()
}

func (r *repair) getRepairSource(sourceIndex int) cluster.NodeID {
	s := r.stream
	if index := sourceIndex % (1 + len(s.record.FormerHolders)); index > 0 {
		return s.record.FormerHolders[index-1]
	}
	return s.getPartner().ID
}

// findSpareSource returns the source to ask after that of busyIndex had no time. Without a deadline, the partner and a
// running former holder both have the window, and neither evicts viewers for it. After a loss, the busy source stays: another
// one may be the lost server, and this one would release its reservation.
func (r *repair) findSpareSource(busyIndex int) int {
	if r.loss.hasDeadline() {
		return busyIndex
	}
	for index := busyIndex + 1; index <= busyIndex+len(r.stream.record.FormerHolders); index++ {
		if member, _ := r.stream.node.membership.GetRoster().GetMember(r.getRepairSource(index)); member.Live {
			return index
		}
	}
	return busyIndex
}

func (r *repair) advanceRepair() {
	s := r.stream
	n := s.node
	for len(r.fetches) > 0 && n.isFetchOverdue(r.fetches[0]) {
		r.failFetch(0)
	}
	if s.role == roleNone {
		r.queue = nil
		r.retries = nil
		r.loss = copyLoss{}
		return
	}
	r.trackPartner()
	if held := s.heldBeforeStart; held != nil && s.record.Epoch > held.Record.Epoch {
		s.window.expireThrough(min(held.ExpiredThrough, s.tail.GetPosition()))
	}
	if r.heldExpiredThrough != s.window.expiredThrough {
		r.heldExpiredThrough = s.window.expiredThrough
		r.queue = slices.DeleteFunc(r.queue, func(key entryKey) bool { return key.position <= r.heldExpiredThrough })
	}
	if r.outdated {
		if r.countMissing() == 0 { // A new epoch does not give a running repair more time.
			r.startedAt = n.now
		}
		r.outdated, r.queue, r.sourceIndex, r.failureCount = false, r.listMissing(), 0, 0
		r.retries, r.isStalled = nil, false
		r.queue = slices.DeleteFunc(r.queue, func(key entryKey) bool { // countMissing would count a fetch in flight twice.
			return slices.ContainsFunc(r.fetches, func(pending fetch) bool { return pending.key == key })
		})
		slices.SortFunc(r.queue, r.compareKeys)
	}
	minFetchLimit := r.countNeededFetches()
	fetchLimit := max(maxFetchesPerStream, minFetchLimit)
	if s.detector.confirmedAt.IsZero() && n.now.Before(s.detector.unresponsiveSince) { // The partner's first answer may change the order.
		fetchLimit = 1
	}
	// Every stream may have at least one fetch, because a source reserves bandwidth only while it gets requests.
	for len(r.retries)+len(r.queue) > 0 && len(r.fetches) < fetchLimit &&
		(n.fetchCount < maxFetchesPerNode || len(r.fetches) < minFetchLimit) && n.fetchCount < n.budgets.fetchBudget &&
		!n.now.Before(r.pausedUntil) && n.canHold() && !r.isAwaitingUrgentFetch() && n.canFetchFrom(r.getNextSource()) {
		next := r.takeNextFetch()
		key := next.key
		if !r.isMissing(key) || r.findFetch(key.position) >= 0 {
			continue
		}
		source := r.getRepairSource(next.sourceIndex)
		p := n.openPeer(source)
		next.source, next.startedAt, next.estimatedBytes = source, n.now, max(int64(s.window.estimateEntrySize()), 1)
		next.connectionIndex = slices.Index(p.pendingFetchBytes[:], slices.Min(p.pendingFetchBytes[:]))
		p.pendingFetchBytes[next.connectionIndex] += next.estimatedBytes
		r.fetches = append(r.fetches, next)
		n.fetchCount++
		n.chargeFetch(source, next.estimatedBytes)
		request := &logpb.Fetch{
			Epoch: key.epoch, Position: key.position, NeededBps: p.repairRates.neededBps, RequiredBps: p.repairRates.requiredBps,
			ConnectionIndex: uint32(next.connectionIndex),
		}
		s.sendMessage(source, &logpb.Message{Kind: &logpb.Message_Fetch{Fetch: request}}, nil)
	}
}

// countNeededFetches returns the number of fetches that s may have in flight, whatever other streams have. By Little's law
// that is the needed rate times the latency. The streams of one source divide that count by what they lack, so they end together.
func (r *repair) countNeededFetches() int {
	source := r.stream.node.peers[r.getRepairSource(r.sourceIndex)]
	if source == nil {
		return 1
	}
	queueShare := min(maxFetchQueueBytes/float64(source.repairRates.getSharedBytes()+1), 1)
	queueTime := min(source.repairRates.fetchLatency-source.baseRoundTrip, maxFetchQueueTime,
		time.Duration(queueShare*float64(windowCopyTime)))
	latency := source.baseRoundTrip + max(queueTime, 0)
	missingCount := float64(r.countFetchable())
	// The sums omit s until the next tick.
	missingBytes := max(source.repairRates.missingBytes, missingCount*r.stream.window.estimateEntrySize(), 1)
	missingShare := missingBytes / max(source.repairRates.windowBytes, missingBytes)
	return 1 + int(missingCount/missingShare*latency.Seconds()/windowCopyTime.Seconds())
}

// compareKeys orders the newest first, but urgentRanges before the others, which a replaced holder may still have.
func (r *repair) compareKeys(a, b entryKey) int {
	switch isUrgent := r.urgentRanges.containsPosition(a.position); {
	case isUrgent == r.urgentRanges.containsPosition(b.position):
		return cmp.Compare(b.position, a.position)
	case isUrgent:
		return -1
	}
	return 1
}

// isAwaitingUrgentFetch reports whether the next fetch would compete with an urgent one for the source's link.
func (r *repair) isAwaitingUrgentFetch() bool {
	return len(r.retries) == 0 && !r.urgentRanges.containsPosition(r.queue[0].position) &&
		slices.ContainsFunc(r.fetches, func(pending fetch) bool { return r.urgentRanges.containsPosition(pending.key.position) })
}

// listPositions returns the missing positions in any order.
func (r *repair) listPositions() (positions []uint64) {
	for _, key := range r.queue {
		positions = append(positions, key.position)
	}
	for _, pending := range slices.Concat(r.fetches, r.retries) {
		positions = append(positions, pending.key.position)
	}
	return positions
}

// getNextSource returns the source for the result of takeNextFetch.
func (r *repair) getNextSource() cluster.NodeID {
	if len(r.retries) > 0 {
		return r.getRepairSource(r.retries[0].sourceIndex)
	}
	return r.getRepairSource(r.sourceIndex)
}

func (r *repair) takeNextFetch() (next fetch) {
	if len(r.retries) > 0 {
		next, r.retries = r.retries[0], r.retries[1:]
		return next
	}
	next, r.queue = fetch{key: r.queue[0], sourceIndex: r.sourceIndex}, r.queue[1:]
	return next
}

// prioritizeRepair makes the entry that probably is the upload of request the next fetch. It counts
// back from the nearest higher index. If indexes were skipped, later calls approach from below.
func (r *repair) prioritizeRepair(request *Request) {
	var above *entry
	var belowPosition uint64
	for _, e := range r.stream.window.byPosition {
		switch {
		case e.BroadcastID != request.BroadcastID:
		case e.Index < request.Index:
			belowPosition = max(belowPosition, e.GetPosition())
		case above == nil || e.Index < above.Index:
			above = e
		}
	}
	if above == nil {
		return
	}
	between := slices.DeleteFunc(r.listMissing(), func(key entryKey) bool {
		return key.position < belowPosition || key.position > above.GetPosition()
	})
	if count := min(above.Index-request.Index, uint64(len(between))); count > 0 {
		key := between[len(between)-int(count)]
		if index := slices.Index(r.queue, key); index > 0 {
			r.queue = slices.Insert(slices.Delete(r.queue, index, index+1), 0, key)
		}
	}
}

// HandleFetchProgress reports that a part of an answer to a repair fetch has arrived from server id.
func (n *Node) HandleFetchProgress(now time.Time, id cluster.NodeID) {
	n.beginEvent(now)
	n.openPeer(id).fetchedAt = now
}

// isFetchOverdue allows a fetch any time while its source keeps delivering. Asking again would only
// lengthen the queue on a slow link. A lost fetch is repeated once the others have ended.
func (n *Node) isFetchOverdue(f fetch) bool {
	return n.now.Sub(timing.GetLater(f.startedAt, n.openPeer(f.source).fetchedAt)) > fetchTimeout
}

func (r *repair) countMissing() int { return len(r.queue) + len(r.retries) + len(r.fetches) }

// countFetchable is countMissing, unless no source seems to have the missing segments.
func (r *repair) countFetchable() int {
	if r.isStalled {
		return 0
	}
	return r.countMissing()
}

func (r *repair) findFetch(position uint64) int {
	return slices.IndexFunc(r.fetches, func(f fetch) bool { return f.key.position == position })
}

func (r *repair) removeFetch(index int) fetch {
	removed := r.fetches[index]
	r.fetches = slices.Delete(r.fetches, index, index+1)
	r.stream.node.fetchCount--
	r.stream.node.incoming.chargeBytes(-removed.estimatedBytes) // handleFetched charges the actual size.
	r.stream.node.openPeer(removed.source).pendingFetchBytes[removed.connectionIndex] -= removed.estimatedBytes
	return removed
}

func (r *repair) failFetch(index int) {
	s := r.stream
	finished := r.removeFetch(index)
	finished.sourceIndex++
	finished.failedCount++
	if finished.failedCount <= len(s.record.FormerHolders) {
		r.retries = append(r.retries, finished)
	} else {
		r.queue, r.isStalled = append(r.queue, finished.key), true
	}
	if finished.source == r.getRepairSource(r.sourceIndex) {
		r.sourceIndex++
		r.failureCount++
		if r.failureCount > len(s.record.FormerHolders) {
			r.failureCount, r.pausedUntil = 0, s.node.now.Add(repairRetryDelay)
		}
	}
}

// handleFetch sends an entry even if this server does not know it to be saved. The requester
// knows, and the key determines the content.
func (r *repair) handleFetch(from cluster.NodeID, request *logpb.Fetch) {
	s := r.stream
	now, key := s.node.now, entryKey{request.Epoch, request.Position}
	answer := &logpb.Fetched{Position: request.Position, ConnectionIndex: request.ConnectionIndex % RepairConnectionCount}
	answer.ExpiredThrough = r.heldExpiredThrough
	message := &logpb.Message{Stream: s.name, Kind: &logpb.Message_Fetched{Fetched: answer}}
	if !s.window.isDurable(key) {
		s.sendMessage(from, message, nil)
		return
	}
	rates := &s.node.openPeer(from).repairRates
	rates.requested, rates.demanded = recentRate{request.NeededBps, now}, recentRate{request.RequiredBps, now}
	stored := s.window.entries[key]
	answer.Segment = logpb.EncodeSegment(stored.EntryHeader)
	answer.AgeNanos, answer.RemainingNanos = int64(now.Sub(stored.savedAt)), int64(Retention)
	if stored.saved {
		answer.RemainingNanos = int64(stored.expiresAt.Sub(now))
	}
	s.node.effects.SendStored(from, message, s.window.getLogKey(key))
}

// adoptExpiry lets the positions expire that an owner lacks, and that a source knows to have expired. The
// record has that position only as of the start of an epoch. A backup follows its owner.
func (r *repair) adoptExpiry(position uint64) {
	s := r.stream
	if s.role != roleOwner || position <= s.window.expiredThrough {
		return
	}
	for _, stored := range s.window.byPosition {
		if !stored.restored || stored.isPostponed { // A retry may have extended its retention. An old disk shows nothing.
			position = min(position, stored.GetPosition()-1)
		}
	}
	s.window.expireThrough(min(position, s.tail.GetPosition()))
}

func (r *repair) handleFetched(from cluster.NodeID, answer *logpb.Fetched, body []byte) {
	s := r.stream
	now := s.node.now
	if answer.Segment != nil || answer.Busy { // The refusals of another stream could otherwise keep a lost fetch waiting.
		s.node.openPeer(from).fetchedAt = now
	}
	index := r.findFetch(answer.Position)
	if index >= 0 {
		r.adoptExpiry(answer.ExpiredThrough)
	}
	fetched := newEntry(now, logpb.DecodeSegment(answer.Segment), true)
	fetched.savedAt = now.Add(-segment.WindowDuration) // The time of its request may be forgotten.
	switch key := fetched.getKey(); {
	case answer.Segment != nil && r.isMissing(key): // A late answer counts too.
		if index >= 0 {
			finished := r.removeFetch(index)
			fetched.savedAt = finished.startedAt.Add(-time.Duration(answer.AgeNanos))
			if !r.loss.hasDeadline() {
				r.sourceIndex = finished.sourceIndex
			}
			s.node.openPeer(from).repairRates.fetchLatency = now.Sub(finished.startedAt)
		} else {
			r.queue = slices.DeleteFunc(r.queue, func(queued entryKey) bool { return queued == key })
		}
		r.failureCount, r.isStalled = 0, false
		fetched.startRetention(now.Add(time.Duration(answer.RemainingNanos)))
		s.node.incoming.chargeBytes(int64(len(body)))
		s.window.storeFetchedEntry(fetched, body)
	case index < 0:
	case !r.isMissing(r.fetches[index].key):
		r.removeFetch(index)
	case from != r.fetches[index].source:
	case answer.Busy:
		retry := r.removeFetch(index)
		retry.sourceIndex, retry.failedCount = r.findSpareSource(retry.sourceIndex), 0
		r.retries = append(r.retries, retry)
		r.pausedUntil, r.isStalled = now.Add(TickInterval), false
	default:
		r.failFetch(index)
	}
}
