package ownership_test

import (
	"errors"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/timing"
)

// exposure is the first acknowledgement or delivery of a number. Its body is "broadcast/index:variant".
type exposure struct {
	number uint64
	body   string
	at     time.Time
	// windowAt starts the window. It precedes at if a late read is the first exposure.
	windowAt time.Time
}

type content struct {
	number uint64
	body   string
}

// selectorHistory is what the clients of one rendition could have observed.
type selectorHistory struct {
	selector         string
	exposures        []*exposure
	byNumber         map[uint64]*exposure
	byUpload         map[string]uint64
	closingPositions map[uint64]uint64 // By number.
	rejectedUploads  map[string]bool
	newestNumber     uint64
	acknowledgedAt   time.Time // The last acknowledgement of the newest number.
	provedAt         time.Time
	partHistory
}

func newSelectorHistory(selector string) *selectorHistory {
	return &selectorHistory{
		selector: selector, byNumber: make(map[uint64]*exposure), byUpload: make(map[string]uint64), rejectedUploads: make(map[string]bool),
		closingPositions: make(map[uint64]uint64), partHistory: newPartHistory(),
	}
}

// history checks the promises against everything that clients could have observed.
type history struct {
	// selectorHistory is that of the default rendition, except during useSelector.
	*selectorHistory
	renditionHistory
	writers             map[content][]cluster.NodeID
	positions           map[content]uint64    // The highest that has been written with the content.
	startedWrite        content               // The latest write on any server.
	acknowledgedNumbers map[string]uint64     // By body.
	retryAcknowledgedAt time.Time             // The last acknowledgement of any number.
	unresolvedRanges    []metadata.EpochRange // Those of all swapped records.
	maxSavedAtError     time.Duration         // The most by which a published SavedAt followed the first exposure.
	// forcedOwners has the owner of each epoch that a forced failover has closed while both holders were silent.
	forcedOwners map[uint64]metadata.Holder
}

func newHistory() history {
	selected := newSelectorHistory("")
	return history{
		selectorHistory: selected, renditionHistory: renditionHistory{
			bySelector: map[string]*selectorHistory{"": selected}, facts: make(map[uint64]sharedFacts), uploadsByNumber: make(map[uint64]string),
		},
		writers: make(map[content][]cluster.NodeID), positions: make(map[content]uint64), acknowledgedNumbers: make(map[string]uint64),
		forcedOwners: make(map[uint64]metadata.Holder),
	}
}

func (h *history) recordWrite(s *server, entry segmentlog.Entry) {
	for _, key := range listContents(entry) {
		h.positions[key] = max(h.positions[key], entry.Number)
		if !slices.Contains(h.writers[key], s.member.ID) {
			h.writers[key] = append(h.writers[key], s.member.ID)
		}
	}
}

func (sim *simulation) checkExposure(s *server, number uint64, body string) {
	if first := sim.byNumber[number]; first != nil {
		if first.body != body {
			sim.reportViolation("two contents: %s exposes number %d as %q after %q", s.member.ID, number, body, first.body)
		}
		return
	}
	sim.logEvent("%s exposes number %d as %q", s.member.ID, number, body)
	sim.byNumber[number] = &exposure{number, body, sim.now, sim.now}
	sim.exposures = append(sim.exposures, sim.byNumber[number])
	sim.newestNumber = max(sim.newestNumber, number)
	written := content{number, body}
	if isPartBody(body) {
		written = sim.checkWholeOfParts(s, number, body)
	} else if part := sim.parts[partID{number, 0}]; part != nil {
		sim.reportViolation("two contents: %s exposes number %d as %q after its part %q", s.member.ID, number, body, part.body)
	}
	sim.closingPositions[number] = sim.positions[written]
	if writers := sim.writers[written]; len(writers) < 2 {
		sim.reportViolation("not saved twice: %s exposes number %d, which only %v have written", s.member.ID, number, writers)
	}
	upload, _, _ := strings.Cut(body, ":")
	if earlier := sim.byUpload[upload]; earlier != 0 && !sim.isLossUnlimited {
		sim.reportViolation("two numbers: upload %s has numbers %d and %d", upload, earlier, number)
	}
	if sim.rejectedUploads[upload] && !sim.isLossUnlimited {
		sim.reportViolation("false rejection: upload %s has number %d after a 409", upload, number)
	}
	sim.byUpload[upload] = number
}

// checkRejection checks a 409 that allows the broadcaster to send the same bytes as another upload.
func (sim *simulation) checkRejection(s *server, upload string) {
	sim.rejectedUploads[upload] = true
	if exposed := sim.byNumber[sim.byUpload[upload]]; exposed != nil && sim.now.Sub(exposed.windowAt) <= segment.WindowDuration && !sim.isLossUnlimited {
		sim.reportViolation("false rejection: %s rejects upload %s, which has number %d", s.member.ID, upload, exposed.number)
	}
}

func (sim *simulation) checkAcknowledgement(s *server, number uint64, body string) {
	sim.checkExposure(s, number, body)
	sim.acknowledgedNumbers[body], sim.retryAcknowledgedAt = number, sim.now
	if number == sim.newestNumber {
		sim.acknowledgedAt = sim.now
	}
}

// checkRanges checks that each closed number of record belongs to one epoch.
func (sim *simulation) checkRanges(record metadata.StreamRecord) {
	for index := 1; index < len(record.Ranges); index++ {
		if record.Ranges[index].First <= record.Ranges[index-1].Last {
			sim.reportViolation("overlapping ranges: %v", record.Ranges)
		}
	}
}

// checkOrder checks that numbers are skipped only by a marked forced failover.
func (sim *simulation) checkOrder(info segment.Info) {
	if info.PreviousNumber >= info.Number || (info.PreviousNumber+1 < info.Number && !info.Discontinuity) {
		sim.reportViolation("unmarked gap: %+v", info)
	}
}

func (sim *simulation) checkProof(s *server, proof segment.Proof) {
	sim.provedAt = sim.now
	sim.checkPartProof(s, proof)
	if proof.NewestNumber >= sim.newestNumber {
		return
	}
	for _, exposed := range sim.exposures {
		if exposed.number > proof.NewestNumber && exposed.at.Before(proof.ValidAt) && !sim.mayBeLost(exposed.number) {
			sim.reportViolation("false proof: %s states that %d was the newest number %v after the exposure of %d",
				s.member.ID, proof.NewestNumber, proof.ValidAt.Sub(exposed.at), exposed.number)
		}
	}
}

// mayBeLost reports whether number is in a closed epoch whose tail the cluster cannot know.
func (sim *simulation) mayBeLost(number uint64) bool {
	mayClose := func(r metadata.EpochRange) bool {
		if position := sim.closingPositions[number]; sim.hasRenditions { // A rendition may close a number after a later one has begun.
			return r.First <= position && position <= r.Last
		}
		return r.GetFirstNumber() <= number && (number < r.GetLastNumber() || number == r.GetLastNumber() && !r.EndsOpen)
	}
	found, isUnresolved := slices.ContainsFunc(sim.record.Ranges, mayClose), slices.ContainsFunc(sim.unresolvedRanges, mayClose)
	return number <= sim.minNumber || (isUnresolved && !found) || (number < sim.record.FirstNumber && !found && sim.isLossUnlimited)
}

func (sim *simulation) checkExpiry(formerHolder string, number uint64) {
	if exposed := sim.byNumber[number]; exposed != nil && sim.now.Sub(exposed.windowAt) <= segment.WindowDuration && !sim.isLossUnlimited {
		sim.reportViolation("early expiry: %s says that number %d is gone after %v", formerHolder, number, sim.now.Sub(exposed.at))
	}
}

func (sim *simulation) checkNotSaved(formerHolder string, number uint64) {
	if sim.byNumber[number] != nil {
		sim.reportViolation("false absence: %s say that number %d is not saved", formerHolder, number)
	}
}

func (sim *simulation) checkRecord(number uint64) {
	switch classification := ownership.ClassifyTarget(sim.record, ownership.Target{Number: number}); {
	case !sim.isStoreUsable() || number <= sim.minNumber:
	case errors.Is(classification, segment.ErrExpired):
		sim.checkExpiry("the record", number)
	case errors.Is(classification, segment.ErrNotSaved):
		sim.checkNotSaved("the record's numbers", number)
	}
}

func (s *server) lookUpSegment(number uint64) *logpb.ReadResponse {
	return s.node.LookUpTarget(s.sim.now, streamName, ownership.Target{Number: number, Rendition: s.sim.selector})
}

func (s *server) readBody(response *logpb.ReadResponse) (body string, isReadable bool) {
	for _, header := range response.ListEntries() {
		stored, found := s.disk[segmentlog.Key{Stream: streamName, Epoch: header.Epoch, Number: header.GetPosition()}]
		if !found {
			return "", false
		}
		if body += string(stored.Body[header.BodyOffset:][:header.GetBodySize()]); header.IsGap {
			body = describeGap(header.Info)
		}
	}
	return body, true
}

// findUnrepaired returns a segment of the window that the holders do not both serve, or nil.
func (sim *simulation) findUnrepaired() *exposure {
	for _, exposed := range sim.exposures {
		if sim.isLossUnlimited || exposed.number <= sim.minNumber || sim.now.Sub(exposed.windowAt) > segment.WindowDuration {
			continue
		}
		for _, id := range []cluster.NodeID{sim.record.Owner.ID, sim.record.Backup.ID} {
			s := sim.findServer(id)
			response := s.lookUpSegment(exposed.number)
			if response.Segment == nil {
				return exposed
			}
			if body, _ := s.readBody(response); body != exposed.body {
				return exposed
			}
		}
	}
	return sim.findUnrepairedPart()
}

// checkRecovery checks that saves, proofs and two copies of the window return after the faults.
func (sim *simulation) checkRecovery() {
	// A server whose disk failed repeatedly waits for up to a minute before it tries again.
	timeout, endedAt, endNumber := 2*recoveryTime, sim.now, sim.newestNumber
	isSaving := func() bool {
		return sim.holdsForAllSelectors(func() bool {
			return sim.newestNumber > endNumber+1 && sim.acknowledgedAt.After(endedAt) && sim.provedAt.After(sim.acknowledgedAt)
		})
	}
	if !sim.waitForProgress(timeout, isSaving) {
		sim.reportViolation("no progress: nothing was saved and proved within %v", timeout)
	}
	for deadline := sim.now.Add(recoveryTime); sim.violation == nil; sim.runFor(330 * time.Millisecond) {
		var unrepaired *exposure
		if sim.holdsForAllSelectors(func() bool { unrepaired = sim.findUnrepaired(); return unrepaired == nil }) {
			return
		}
		if sim.now.After(deadline) {
			sim.reportViolation("not repaired: number %d is not on both holders", unrepaired.number)
		}
	}
}

// waitForProgress reports whether isDone holds within timeout. The timeout starts again while repeatsInterruptedUpload, up to
// the expiry of the range. The acknowledgement of a retry restarts that retention, for at most one more.
func (sim *simulation) waitForProgress(timeout time.Duration, isDone func() bool) bool {
	startedAt, deadline := sim.now, sim.now.Add(timeout)
	sim.runUntil(3*ownership.Retention, func() bool {
		if sim.repeatsInterruptedUpload() {
			retainedSince := timing.GetEarlier(timing.GetLater(startedAt, sim.retryAcknowledgedAt), startedAt.Add(ownership.Retention))
			deadline = timing.GetEarlier(sim.now.Add(timeout), retainedSince.Add(ownership.Retention+recoveryTime))
		}
		return isDone() || sim.now.After(deadline)
	})
	return isDone()
}

// repeatsInterruptedUpload reports whether a persistent broadcaster must wait for the end of an unresolved range.
func (sim *simulation) repeatsInterruptedUpload() bool {
	return sim.broadcasters[0].isPersistent && slices.ContainsFunc(sim.record.Ranges, func(r metadata.EpochRange) bool {
		return r.Unresolved && slices.ContainsFunc(sim.broadcasters, func(b *broadcaster) bool { return b.getBroadcastID() == r.BroadcastID })
	})
}

// checkCleanup checks that an abandoned stream is retired, and leaves no state, assignment or entry behind.
func (sim *simulation) checkCleanup() {
	isClean := func() bool {
		return sim.record.Retired && !slices.ContainsFunc(sim.servers, func(s *server) bool {
			summary := s.node.GetSummary()
			return len(s.disk) > 0 || summary.StateCount > 0 || summary.AssignmentCount > 0
		})
	}
	for deadline := sim.now.Add(3 * segment.WindowDuration); sim.violation == nil && !isClean(); sim.runFor(20 * time.Second) {
		if ownership.HasLostHolder(sim.roster, sim.record) && !sim.record.Retired {
			sim.drawServer().node.InspectStream(sim.now, streamName) // As the scan for abandoned streams does.
		}
		if sim.now.After(deadline) {
			sim.reportViolation("leak: the stream is not retired, or a server keeps its state")
		}
	}
}
