package ownership

import (
	"maps"
	"math"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// A new holder needs a new epoch, and so the metadata store. While no epoch replaces a lost partner, the remaining holder
// offers its saved entries to another server, which fetches them. That is safe without any agreement, because a key
// determines the content of a saved entry. The interim copy gives no role, and is no evidence about a tail.
//
// No record leads a repair to that copy, so its server offers it in turn: to the holders, and while none accepts, to another server.
// So does a former holder while the holders cannot be replaced.

const (
	// interimCopyDelay exceeds every change of holders that the metadata store and the voters allow.
	interimCopyDelay = forcedFailoverDelay + 5*time.Second
	offerInterval    = time.Second
	// offerLifetime is how long an offer, or its acceptance, stays valid.
	offerLifetime = 3 * offerInterval
	// interimHolderEpoch marks a copied entry, also across a restart. Such an entry does not show that the disk is that of any epoch.
	interimHolderEpoch = math.MaxUint64
)

// interimSource is the side of the remaining holder, or of a server with a copy that no record lists.
type interimSource struct {
	stream *stream

	// isCopy is the result of hasUnrecordedCopy at the last offer.
	isCopy        bool
	unpairedSince time.Time // Zero while this server has a partner, or needs none.
	nextOfferAt   time.Time
	target        cluster.NodeID
	acceptances   map[cluster.NodeID]acceptance
}

type acceptance struct {
	receivedAt  time.Time
	storedCount int
}

func (i *interimSource) enterEpoch() { *i = interimSource{stream: i.stream} }

// findUnpairedRecord returns the newest record that names this server, if its other holder may have lost the window.
func (i *interimSource) findUnpairedRecord() *metadata.StreamRecord {
	s, record := i.stream, &i.stream.record
	if !s.access.known && s.heldBeforeStart != nil {
		record = &s.heldBeforeStart.Record
	}
	self := s.node.self.ID
	if len(s.window.byPosition) == 0 || record.Retired || (record.Owner.ID != self && record.Backup.ID != self) ||
		(s.role != roleNone && !s.detector.hasPartnerFailed()) {
		return nil
	}
	return record
}

// mayHoldersBeIrreplaceable reports whether no new holders would fetch the entries of a former holder if both current ones were lost.
// It stays true until an offer has been accepted.
func (i *interimSource) mayHoldersBeIrreplaceable() bool {
	n, recovery := i.stream.node, i.stream.recoverer.recovery
	return n.budgets.isMetadataFailing || !i.unpairedSince.IsZero() ||
		(recovery != nil && !recovery.answered && n.now.Sub(recovery.unresponsiveSince) > forcedFailoverDelay)
}

// hasUnrecordedCopy reports whether this server stores saved entries that no repair would fetch.
func (i *interimSource) hasUnrecordedCopy() bool {
	s := i.stream
	if s.isUnassigned() {
		return false
	}
	if s.role == roleNone && s.access.known && i.mayHoldersBeIrreplaceable() {
		return len(s.window.byPosition) > 0
	}
	for position, stored := range s.window.byPosition {
		isInterim := stored.holderEpoch == interimHolderEpoch
		if (isInterim && !s.access.known) || ((isInterim || position <= s.node.minNumber) && !s.repair.isRepairSource(stored.getKey())) {
			return true
		}
	}
	return false
}

func (i *interimSource) advanceOffers() {
	s := i.stream
	if record := i.findUnpairedRecord(); record != nil {
		i.isCopy = false
		if i.awaitCopyDelay() && i.startOfferRound() {
			i.offerToTarget(record)
		}
		return
	}
	if (s.role == roleNone || len(s.recoverer.unresolvedSince) > 0) && i.startOfferRound() {
		i.isCopy = i.hasUnrecordedCopy()
		if i.isCopy {
			i.offerCopy()
		}
	}
	if !i.isCopy {
		i.unpairedSince = time.Time{}
	}
}

// awaitCopyDelay starts interimCopyDelay unless it runs, and reports whether it has ended.
func (i *interimSource) awaitCopyDelay() bool {
	now := i.stream.node.now
	i.unpairedSince = timing.GetEarlierNonzero(i.unpairedSince, now)
	return now.Sub(i.unpairedSince) >= interimCopyDelay
}

// startOfferRound returns true once in each offerInterval.
func (i *interimSource) startOfferRound() bool {
	now := i.stream.node.now
	if now.Before(i.nextOfferAt) {
		return false
	}
	i.nextOfferAt = now.Add(offerInterval)
	return true
}

// offerCopy offers to both holders, because a drain needs both. Without them, the server that has supplied the copy is its second one.
func (i *interimSource) offerCopy() {
	s := i.stream
	partners := listOtherHolders(&s.record, s.node.self.ID)
	if source := s.interimCopy.source; source != "" && !slices.Contains(partners, source) && !slices.ContainsFunc(partners, i.hasAccepted) {
		partners = append(partners, source)
	}
	runs := i.listIntactRuns()
	for _, id := range partners {
		i.sendOffer(id, &s.record, runs)
	}
	if s.role != roleNone || slices.ContainsFunc(partners, i.hasAccepted) {
		i.unpairedSince = time.Time{}
		return
	}
	s.access.scheduleRead(recordRecheckDelay)
	if i.awaitCopyDelay() {
		i.offerToTarget(&s.record)
	}
}

// offerToTarget offers to the first candidate that accepts, for as long as it does.
func (i *interimSource) offerToTarget(record *metadata.StreamRecord) {
	if !i.hasAccepted(i.target) {
		candidates := i.listCandidates(record)
		index := slices.IndexFunc(candidates, i.hasAccepted)
		if index < 0 {
			for _, id := range candidates {
				i.sendOffer(id, record, nil)
			}
			return
		}
		i.target = candidates[index]
	}
	i.sendOffer(i.target, record, i.listIntactRuns())
}

func (i *interimSource) sendOffer(to cluster.NodeID, record *metadata.StreamRecord, runs []*logpb.EntryRun) {
	offer := &logpb.CopyOffer{Epoch: record.Epoch, Runs: runs, IsCopy: i.isCopy}
	i.stream.sendMessage(to, &logpb.Message{Kind: &logpb.Message_CopyOffer{CopyOffer: offer}}, nil)
}

func (i *interimSource) hasAccepted(id cluster.NodeID) bool {
	return i.stream.node.now.Sub(i.acceptances[id].receivedAt) <= offerLifetime
}

// countSingleCopies returns the number of entries that this server must offer, and that no other server has confirmed.
func (i *interimSource) countSingleCopies() int {
	if !i.isCopy && i.findUnpairedRecord() == nil {
		return 0
	}
	storedCount := 0
	for id, accepted := range i.acceptances {
		if i.hasAccepted(id) {
			storedCount = max(storedCount, accepted.storedCount)
		}
	}
	return max(i.countOffered()-storedCount, 0)
}

// isOffered omits the entries that the partner of a holder gets from its saves and its repair.
func (i *interimSource) isOffered(stored *entry) bool {
	s := i.stream
	return !i.isCopy || s.role == roleNone || !s.repair.isRepairSource(stored.getKey())
}

func (i *interimSource) countOffered() (offeredCount int) {
	for _, stored := range i.stream.window.byPosition {
		if i.isOffered(stored) {
			offeredCount++
		}
	}
	return offeredCount
}

func listOtherHolders(record *metadata.StreamRecord, self cluster.NodeID) []cluster.NodeID {
	ids := []cluster.NodeID{record.Owner.ID, record.Backup.ID}
	return slices.DeleteFunc(ids, func(id cluster.NodeID) bool { return id == self || id == "" })
}

// listCandidates returns the other holder, which may only have restarted, then the likely successors of that holder, and
// then the voters, which span the regions.
func (i *interimSource) listCandidates(record *metadata.StreamRecord) []cluster.NodeID {
	n := i.stream.node
	roster := n.membership.GetRoster()
	ids := listOtherHolders(record, n.self.ID)
	successors := n.backups.getCandidates(roster, n.self.ID).rankBackups(i.stream.name)
	others := successors[:min(len(successors), maxRetainerCandidates)]
	for _, voter := range record.Voters {
		others = append(others, voter.ID)
	}
	self, _ := roster.GetMember(n.self.ID)
	isAllowed := newBackupFilter(roster, self)
	for _, id := range others {
		if member, found := roster.GetMember(id); found && id != n.self.ID && isAllowed(member) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (i *interimSource) listIntactRuns() (runs []*logpb.EntryRun) {
	saved := i.stream.window.byPosition
	for _, position := range slices.Sorted(maps.Keys(saved)) {
		switch stored, last := saved[position], len(runs)-1; {
		case !stored.isIntact() || !i.isOffered(stored):
		case last >= 0 && runs[last].Epoch == stored.Epoch && runs[last].Last+1 == position:
			runs[last].Last = position
		default:
			runs = append(runs, &logpb.EntryRun{Epoch: stored.Epoch, First: position, Last: position})
		}
	}
	return runs
}

func (i *interimSource) handleAccept(from cluster.NodeID, accept *logpb.CopyAccept) {
	if i.acceptances == nil {
		i.acceptances = make(map[cluster.NodeID]acceptance)
	}
	i.acceptances[from] = acceptance{i.stream.node.now, int(accept.StoredCount)}
}

// interimCopy is the side of the server that fetches.
type interimCopy struct {
	stream *stream

	source    cluster.NodeID
	offeredAt time.Time
	// isSourceCopy is CopyOffer.IsCopy.
	isSourceCopy bool
	// lostAt estimates when the source has lost its partner.
	lostAt time.Time
	queue  []entryKey // Ascending; the newest is fetched first.
	// fetchedSince has the start of each fetch in flight.
	fetchedSince map[entryKey]time.Time
	pausedUntil  time.Time
}

// enterEpoch leaves the missing entries to the repair of a holder.
func (c *interimCopy) enterEpoch() {
	if c.stream.role != roleNone {
		c.queue, c.fetchedSince = nil, nil
	}
}

func (c *interimCopy) handleOffer(from cluster.NodeID, offer *logpb.CopyOffer) {
	s, now := c.stream, c.stream.node.now
	if !s.node.canHold() || (offer.Epoch < s.record.Epoch && !offer.IsCopy) {
		return
	}
	hasSource := now.Sub(c.offeredAt) <= offerLifetime
	// A holder has its repair, unless no source of that repair has the entries.
	replacesRepair := s.repair.isStalled || (from == c.source && len(c.queue)+len(c.fetchedSince) > 0)
	accept := &logpb.CopyAccept{}
	var queue []entryKey
	for _, run := range offer.Runs {
		for position := run.First; position <= run.Last; position++ {
			switch key := (entryKey{run.Epoch, position}); {
			case position <= s.window.expiredThrough || s.window.entries[key].isIntact():
				accept.StoredCount++
			case c.needsEntry(key) && (replacesRepair || !s.repair.isMissing(key)):
				queue = append(queue, key)
			}
		}
	}
	s.sendMessage(from, &logpb.Message{Kind: &logpb.Message_CopyAccept{CopyAccept: accept}}, nil)
	if len(offer.Runs) == 0 {
		return
	}
	s.keepUntil = now.Add(idleStateLifetime)
	if from != c.source && (len(c.fetchedSince) > 0 || (hasSource && len(queue) == 0)) {
		return
	}
	if from != c.source || !hasSource {
		c.lostAt = now.Add(-silenceTimeout - interimCopyDelay - offerInterval)
	}
	c.source, c.isSourceCopy = from, offer.IsCopy
	c.offeredAt = now
	c.queue = queue
}

// addRepairRates gives the copy the deadlines of a repair, so that its source reserves the rate, and evicts viewers if it is late.
func (c *interimCopy) addRepairRates() {
	s, missingCount := c.stream, len(c.queue)+len(c.fetchedSince)
	if missingCount == 0 {
		return
	}
	rates := &s.node.openPeer(c.source).repairRates
	rates.neededBps += s.repair.computeBpsUntil(missingCount, c.lostAt.Add(repairTargetTime))
	rates.requiredBps += s.repair.computeBpsUntil(missingCount, c.lostAt.Add(repairDeadline))
	rates.addWindow(&s.window, missingCount)
}

// needsEntry excludes what reconcileEntry would delete, and the epoch in which this server saves.
func (c *interimCopy) needsEntry(key entryKey) bool {
	s := c.stream
	closed, isClosed := s.record.FindRange(key.position)
	isInWindow := (isClosed && closed.Epoch == key.epoch) || (s.role == roleNone && key.epoch >= s.record.Epoch)
	return isInWindow && key.position > s.window.expiredThrough && s.window.entries[key].needsBody()
}

func (c *interimCopy) advanceFetches() {
	s, n := c.stream, c.stream.node
	if len(c.queue)+len(c.fetchedSince) == 0 {
		return
	}
	if n.now.Sub(c.offeredAt) > offerLifetime || !n.canHold() {
		c.queue, c.fetchedSince = nil, nil
		return
	}
	maps.DeleteFunc(c.fetchedSince, func(_ entryKey, startedAt time.Time) bool { // The next offer queues the key again.
		return n.isFetchOverdue(fetch{source: c.source, startedAt: startedAt})
	})
	fetchLimit := maxFetchesPerStream
	if len(s.window.entries) == 0 { // An offer has no sizes, so the first answer gives the estimate.
		fetchLimit = 1
	}
	for len(c.queue) > 0 && len(c.fetchedSince) < fetchLimit && !n.now.Before(c.pausedUntil) && n.canFetchFrom(c.source) {
		key := c.queue[len(c.queue)-1]
		c.queue = c.queue[:len(c.queue)-1]
		if !c.fetchedSince[key].IsZero() || !c.needsEntry(key) {
			continue
		}
		if c.fetchedSince == nil {
			c.fetchedSince = make(map[entryKey]time.Time)
		}
		c.fetchedSince[key] = n.now
		n.chargeFetch(c.source, int64(s.window.estimateEntrySize()))
		rates := &n.openPeer(c.source).repairRates
		request := &logpb.Fetch{
			Epoch: key.epoch, Position: key.position, NeededBps: rates.neededBps, RequiredBps: rates.requiredBps,
			ConnectionIndex: uint32(key.position % RepairConnectionCount),
		}
		s.sendMessage(c.source, &logpb.Message{Kind: &logpb.Message_Fetch{Fetch: request}}, nil)
	}
}

// handleFetched stores an offered entry for a whole Retention, like one that the log has at a start. Between two servers
// without a role, a copy keeps its expiry, because they could otherwise renew it for ever.
func (c *interimCopy) handleFetched(from cluster.NodeID, answer *logpb.Fetched, body []byte) {
	s, now := c.stream, c.stream.node.now
	if from != c.source || len(c.fetchedSince) == 0 {
		return
	}
	copied := newEntry(now, logpb.DecodeSegment(answer.Segment), true)
	if key := copied.getKey(); answer.Segment != nil && !c.fetchedSince[key].IsZero() && c.needsEntry(key) {
		copied.savedAt = c.fetchedSince[key].Add(-time.Duration(answer.AgeNanos))
		copied.holderEpoch = interimHolderEpoch
		if c.isSourceCopy && s.role == roleNone {
			copied.startRetention(now.Add(time.Duration(answer.RemainingNanos)))
		}
		s.window.storeFetchedEntry(copied, body)
	}
	maps.DeleteFunc(c.fetchedSince, func(key entryKey, _ time.Time) bool { return key.position == answer.Position })
	if answer.Busy {
		c.pausedUntil = now.Add(TickInterval)
	}
}

// ListInterimCopies returns the streams of which this server stores entries, although no record may name it.
func (n *Node) ListInterimCopies() (names []string) {
	for _, s := range n.streams {
		if s.role != roleNone {
			continue
		}
		for _, stored := range s.window.byPosition {
			if stored.holderEpoch == interimHolderEpoch {
				names = append(names, s.name)
				break
			}
		}
	}
	return names
}
