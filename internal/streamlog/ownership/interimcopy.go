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

const (
	// interimCopyDelay exceeds every change of holders that the metadata store and the voters allow.
	interimCopyDelay = forcedFailoverDelay + 5*time.Second
	offerInterval    = time.Second
	// offerLifetime is how long an offer, or its acceptance, stays valid.
	offerLifetime = 3 * offerInterval
	// interimHolderEpoch marks a copied entry, also across a restart. Such an entry does not show that the disk is that of any epoch.
	interimHolderEpoch = math.MaxUint64
)

// interimSource is the side of the remaining holder.
type interimSource struct {
	stream *stream

	unpairedSince time.Time // Zero while this server has a partner, or is no holder.
	nextOfferAt   time.Time
	target        cluster.NodeID
	acceptedAt    map[cluster.NodeID]time.Time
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

func (i *interimSource) advanceOffers() {
	s, now, record := i.stream, i.stream.node.now, i.findUnpairedRecord()
	if record == nil {
		i.unpairedSince = time.Time{}
		return
	}
	i.unpairedSince = timing.GetEarlierNonzero(i.unpairedSince, now)
	if now.Sub(i.unpairedSince) < interimCopyDelay || now.Before(i.nextOfferAt) {
		return
	}
	i.nextOfferAt = now.Add(offerInterval)
	sendOffer := func(to cluster.NodeID, runs []*logpb.EntryRun) {
		s.sendMessage(to, &logpb.Message{Kind: &logpb.Message_CopyOffer{CopyOffer: &logpb.CopyOffer{Epoch: record.Epoch, Runs: runs}}}, nil)
	}
	hasAccepted := func(id cluster.NodeID) bool { return now.Sub(i.acceptedAt[id]) <= offerLifetime }
	if !hasAccepted(i.target) {
		candidates := i.listCandidates(record)
		index := slices.IndexFunc(candidates, hasAccepted)
		if index < 0 {
			for _, id := range candidates {
				sendOffer(id, nil)
			}
			return
		}
		i.target = candidates[index]
	}
	sendOffer(i.target, i.listIntactRuns())
}

// listCandidates returns the other holder, which may only have restarted, then the likely successors of that holder, and
// then the voters, which span the regions.
func (i *interimSource) listCandidates(record *metadata.StreamRecord) []cluster.NodeID {
	n := i.stream.node
	roster := n.membership.GetRoster()
	ids := slices.DeleteFunc([]cluster.NodeID{record.Owner.ID, record.Backup.ID}, func(id cluster.NodeID) bool { return id == n.self.ID })
	successors := n.backups.getCandidates(roster, n.self.ID).rankBackups(i.stream.name)
	others := successors[:min(len(successors), maxRetainerCandidates)]
	for _, voter := range record.Voters {
		others = append(others, voter.ID)
	}
	self, _ := roster.GetMember(n.self.ID)
	isAllowed := newBackupFilter(roster, self)
	for _, id := range others {
		if member, found := roster.GetMember(id); found && isAllowed(member) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (i *interimSource) listIntactRuns() (runs []*logpb.EntryRun) {
	saved := i.stream.window.byPosition
	for _, position := range slices.Sorted(maps.Keys(saved)) {
		switch stored, last := saved[position], len(runs)-1; {
		case !stored.isIntact():
		case last >= 0 && runs[last].Epoch == stored.Epoch && runs[last].Last+1 == position:
			runs[last].Last = position
		default:
			runs = append(runs, &logpb.EntryRun{Epoch: stored.Epoch, First: position, Last: position})
		}
	}
	return runs
}

func (i *interimSource) handleAccept(from cluster.NodeID) {
	if i.acceptedAt == nil {
		i.acceptedAt = make(map[cluster.NodeID]time.Time)
	}
	i.acceptedAt[from] = i.stream.node.now
}

// interimCopy is the side of the server that fetches.
type interimCopy struct {
	stream *stream

	source    cluster.NodeID
	offeredAt time.Time
	// lostAt estimates when the source has lost its partner.
	lostAt time.Time
	queue  []entryKey // Ascending; the newest is fetched first.
	// fetchedSince has the start of each fetch in flight.
	fetchedSince map[entryKey]time.Time
	pausedUntil  time.Time
}

func (c *interimCopy) handleOffer(from cluster.NodeID, offer *logpb.CopyOffer) {
	s, now := c.stream, c.stream.node.now
	if !s.node.canHold() || offer.Epoch < s.record.Epoch {
		return
	}
	s.sendMessage(from, &logpb.Message{Kind: &logpb.Message_CopyAccept{CopyAccept: &logpb.CopyAccept{}}}, nil)
	if len(offer.Runs) == 0 || s.role != roleNone || (from != c.source && len(c.fetchedSince) > 0) { // A holder has its repair.
		return
	}
	s.keepUntil = now.Add(idleStateLifetime)
	if from != c.source || now.Sub(c.offeredAt) > offerLifetime {
		c.lostAt = now.Add(-silenceTimeout - interimCopyDelay - offerInterval)
	}
	c.source = from
	c.offeredAt = now
	c.queue = nil
	for _, run := range offer.Runs {
		for position := run.First; position <= run.Last; position++ {
			if key := (entryKey{run.Epoch, position}); c.needsEntry(key) {
				c.queue = append(c.queue, key)
			}
		}
	}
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

func (c *interimCopy) needsEntry(key entryKey) bool {
	return key.position > c.stream.window.expiredThrough && c.stream.window.entries[key].needsBody()
}

func (c *interimCopy) advanceFetches() {
	s, n := c.stream, c.stream.node
	if len(c.queue)+len(c.fetchedSince) == 0 {
		return
	}
	if s.role != roleNone || n.now.Sub(c.offeredAt) > offerLifetime || !n.canHold() {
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

// handleFetched stores an offered entry for a whole Retention, like one that the log has at a start.
func (c *interimCopy) handleFetched(from cluster.NodeID, answer *logpb.Fetched, body []byte) {
	s, now := c.stream, c.stream.node.now
	if from != c.source || len(c.fetchedSince) == 0 {
		return
	}
	copied := newEntry(now, logpb.DecodeSegment(answer.Segment), true)
	if key := copied.getKey(); answer.Segment != nil && !c.fetchedSince[key].IsZero() && c.needsEntry(key) {
		copied.savedAt = c.fetchedSince[key].Add(-time.Duration(answer.AgeNanos))
		copied.holderEpoch = interimHolderEpoch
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
