package ownership_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

const (
	// partsSeedBit turns any schedule into one whose broadcasters upload parts.
	partsSeedBit     = 1 << 32
	partDuration     = 200 * time.Millisecond
	maxSegmentBytes  = 1 << 20
	maxPartsInFlight = 4
)

// partID names a part by its number, or by its upload. A part's body is "broadcast/index:part.variant;".
type (
	partID struct {
		number uint64
		index  int
	}
	partUploadID struct {
		upload string
		index  int
	}
)

// partHistory checks the promises for each part.
type partHistory struct {
	partIDs       []partID
	parts         map[partID]*exposure
	partsByUpload map[partUploadID]partID
	rejectedParts map[partUploadID]bool
	// closedNumbers have an acknowledged last part.
	closedNumbers map[uint64]bool
	// absentTargets have got a final "never saved".
	absentTargets map[ownership.Target]bool
}

func newPartHistory() partHistory {
	return partHistory{
		parts: make(map[partID]*exposure), partsByUpload: make(map[partUploadID]partID), rejectedParts: make(map[partUploadID]bool),
		closedNumbers: make(map[uint64]bool), absentTargets: make(map[ownership.Target]bool),
	}
}

func (id partID) getTarget() ownership.Target {
	return ownership.Target{Number: id.number, PartIndex: id.index, IsPart: true}
}

func isPartBody(body string) bool { return strings.HasSuffix(body, ";") }

// listContents returns what a write makes durable: its parts, and a closed segment. That is its digest if it has parts.
func listContents(entry segmentlog.Entry) (contents []content) {
	var header logpb.StoredSegment
	if err := proto.Unmarshal(entry.Metadata, &header); err != nil {
		panic(err)
	}
	if isCommitMarker(entry.Key) {
		return nil
	}
	for _, section := range logpb.DecodeSegment(header.Segment).ListSections() {
		for _, part := range section.SplitBody(entry.Body[section.BodyOffset:], time.Time{}) {
			contents = append(contents, content{section.Number, string(part.Body)})
		}
		if section.IsGap {
			contents = append(contents, content{section.Number, describeGap(section.Info)})
		} else if section.PartCount > 0 && section.Open == nil {
			contents = append(contents, content{section.Number, string(section.Digest[:])})
		}
	}
	return contents
}

// checkWholeOfParts checks the first exposure of a segment that has parts, and returns the content of its closing entry.
func (sim *simulation) checkWholeOfParts(s *server, number uint64, body string) content {
	parts := strings.SplitAfter(body, ";")
	for index, part := range parts[:len(parts)-1] {
		sim.checkPartExposure(s, partID{number, index}, part)
	}
	if later := sim.parts[partID{number, len(parts) - 1}]; later != nil {
		sim.reportViolation("two contents: %s closes number %d as %q without its part %q", s.member.ID, number, body, later.body)
	}
	sim.checkNotAbsent(ownership.Target{Number: number})
	digest := sha256.Sum256([]byte(body))
	return content{number, string(digest[:])}
}

func (sim *simulation) checkPartExposure(s *server, id partID, body string) {
	if first := sim.parts[id]; first != nil {
		if first.body != body {
			sim.reportViolation("two contents: %s exposes part %v as %q after %q", s.member.ID, id, body, first.body)
		}
		return
	}
	sim.logEvent("%s exposes part %v as %q", s.member.ID, id, body)
	sim.parts[id], sim.partIDs = &exposure{id.number, body, sim.now, sim.now}, append(sim.partIDs, id)
	upload, position, _ := strings.Cut(body, ":")
	uploadID := partUploadID{upload, id.index}
	_, isRepeated := sim.partsByUpload[uploadID]
	first := sim.parts[partID{id.number, 0}]
	switch whole := sim.byNumber[id.number]; {
	case whole != nil && !strings.Contains(whole.body, body), first != nil && !strings.HasPrefix(first.body, upload+":"):
		sim.reportViolation("two contents: %s exposes part %v as %q, which is not of that segment", s.member.ID, id, body)
	case !strings.HasPrefix(position, fmt.Sprint(id.index, ".")):
		sim.reportViolation("unmarked gap: part %v is %q", id, body)
	case len(sim.writers[content{id.number, body}]) < 2:
		sim.reportViolation("not saved twice: %s exposes part %v, which only %v have written", s.member.ID, id, sim.writers[content{id.number, body}])
	case isRepeated && !sim.isLossUnlimited:
		sim.reportViolation("two numbers: upload %v is part %v and %v", uploadID, sim.partsByUpload[uploadID], id)
	case sim.rejectedParts[uploadID] && !sim.isLossUnlimited:
		sim.reportViolation("false rejection: upload %v is part %v after a 409", uploadID, id)
	}
	sim.partsByUpload[uploadID] = id
	sim.checkNotAbsent(id.getTarget())
}

func (sim *simulation) checkNotAbsent(target ownership.Target) {
	if sim.absentTargets[target] && !sim.isLossUnlimited {
		sim.reportViolation("false absence: %+v is saved after it was gone", target)
	}
}

// isInWindow reports whether exposed, which may be nil, must be available.
func (sim *simulation) isInWindow(exposed *exposure) bool {
	return exposed != nil && !sim.isLossUnlimited && exposed.number > sim.minNumber && sim.now.Sub(exposed.windowAt) <= segment.WindowDuration
}

func (s *server) PublishPart(_ cluster.StreamLocation, saved *segment.Part) {
	s.sim.useRendition(saved.Segment.RenditionRef, func() { s.sim.checkPartExposure(s, partID{saved.Segment.Number, saved.Index}, string(saved.Body)) })
	s.sim.checkSharedFacts(saved.Segment, string(saved.Body))
	s.sim.checkOrder(saved.Segment)
}

// checkPublishedSums also checks that a segment which does not continue its predecessor has a discontinuity.
func (sim *simulation) checkPublishedSums(saved *segment.Segment) {
	if saved.PartCount > 0 && (saved.Digest != sha256.Sum256(saved.Body) || saved.Checksum != segment.ComputeChecksum(saved.Body, saved.Digest) ||
		saved.Size != len(saved.Body) || len(saved.Parts) != saved.PartCount || saved.Duration != time.Duration(saved.PartCount)*partDuration) {
		sim.reportViolation("two contents: %+v does not describe %q", saved.Info, saved.Body)
	}
	previous := sim.byNumber[saved.PreviousNumber]
	if previous == nil || saved.Discontinuity || saved.FollowsGap || saved.IsGap {
		return
	}
	if strings.HasPrefix(previous.body, "gap") {
		sim.reportViolation("unmarked gap: number %d continues %q", saved.Number, previous.body)
	} else if isPartBody(previous.body) {
		upload, _, _ := strings.Cut(previous.body, ":")
		_, indexText, _ := strings.Cut(upload, "/")
		if index, _ := strconv.ParseUint(indexText, 10, 64); strings.Count(previous.body, ";") != countParts(index) {
			sim.reportViolation("unmarked gap: number %d continues %q, which is closed short", saved.Number, previous.body)
		}
	}
}

// checkPartProof checks the parts that the epoch of s, or a later one, has exposed.
func (sim *simulation) checkPartProof(s *server, proof segment.Proof) {
	firstNumber := max(s.node.GetRecord(streamName).FirstNumber, proof.NewestNumber+1, sim.minNumber+1)
	for _, id := range sim.partIDs[max(len(sim.partIDs)-50, 0):] {
		if (id.number >= firstNumber || id.number == proof.OpenNumber) && (id.number != proof.OpenNumber || id.index >= proof.OpenPartCount) && sim.parts[id].at.Before(proof.ValidAt) {
			sim.reportViolation("false proof: %s states %+v after the exposure of part %v", s.member.ID, proof, id)
		}
	}
}

// readTarget returns the status of the answer of s, and the body if it is readable.
func (s *server) readTarget(target ownership.Target) (response *logpb.ReadResponse, body string) {
	target.Rendition = s.sim.selector
	response = s.node.LookUpTarget(s.sim.now, streamName, target)
	body, _ = s.readBody(response)
	if body != "" && target.IsPart {
		parts := logpb.DecodeSegment(response.Segment).SplitBody([]byte(body), time.Time{})
		body = string(parts[target.PartIndex-parts[0].Index].Body)
	}
	return response, body
}

// readParts asks all servers and the record about a recent or random part, its successor and its segment.
func (sim *simulation) readParts() {
	if len(sim.partIDs) == 0 {
		return
	}
	id := sim.partIDs[min(sim.random.IntN(2*len(sim.partIDs)), len(sim.partIDs)-1)]
	next, partCount, wasWhole := partID{id.number, id.index + 1}, len(sim.partIDs), sim.byNumber[id.number] != nil
	sim.checkTarget(id.getTarget(), sim.parts[id])
	sim.checkTarget(next.getTarget(), sim.parts[next])
	sim.checkTarget(ownership.Target{Number: id.number}, sim.byNumber[id.number])
	// What these reads have exposed first was saved after the part id, possibly long ago.
	for _, added := range sim.partIDs[partCount:] {
		sim.parts[added].windowAt = sim.parts[id].windowAt
	}
	if whole := sim.byNumber[id.number]; whole != nil && !wasWhole {
		whole.windowAt = sim.parts[id].windowAt
	}
}

// checkTarget checks all answers about target. exposed is nil unless a client has had it.
func (sim *simulation) checkTarget(target ownership.Target, exposed *exposure) {
	checkClassification := func(formerHolder string, classification error) {
		switch {
		case classification == nil || target.Number <= sim.minNumber:
		case errors.Is(classification, segment.ErrNotSaved) && exposed != nil:
			sim.reportViolation("false absence: %s says that %+v is not saved", formerHolder, target)
		case errors.Is(classification, segment.ErrExpired) && sim.isInWindow(exposed):
			sim.reportViolation("early expiry: %s says that %+v is gone after %v", formerHolder, target, sim.now.Sub(exposed.at))
		case errors.Is(classification, segment.ErrExpired) && sim.isInWindow(sim.parts[partID{target.Number, 0}]):
			sim.absentTargets[target] = true
		}
	}
	aboveTailCounts := make(map[uint64]int)
	for _, s := range sim.servers {
		if !s.isRunning() {
			continue
		}
		switch response, body := s.readTarget(target); {
		case body != "" && target.IsPart:
			sim.checkPartExposure(s, partID{target.Number, target.PartIndex}, body)
		case body != "":
			sim.checkExposure(s, target.Number, body)
		case response.Status == logpb.ReadStatus_READ_STATUS_EXPIRED:
			checkClassification(string(s.member.ID), segment.ErrExpired)
		case response.Status == logpb.ReadStatus_READ_STATUS_ABOVE_TAIL:
			if aboveTailCounts[response.Route.Epoch]++; aboveTailCounts[response.Route.Epoch] == 2 {
				checkClassification("both holders", segment.ErrNotSaved)
			}
		}
	}
	if sim.isStoreUsable() {
		checkClassification("the record", ownership.ClassifyTarget(sim.record, target))
	}
}

// findUnrepairedPart returns a part of the window that the holders do not both serve, alone and in its closed segment, or nil.
func (sim *simulation) findUnrepairedPart() *exposure {
	for _, id := range sim.partIDs {
		exposed := sim.parts[id]
		if !sim.isInWindow(exposed) {
			continue
		}
		for _, holder := range sim.listHolders() {
			if _, body := holder.readTarget(id.getTarget()); body != exposed.body {
				return exposed
			}
			if _, whole := holder.readTarget(ownership.Target{Number: id.number}); sim.closedNumbers[id.number] && !strings.Contains(whole, exposed.body) {
				return exposed
			}
		}
	}
	return nil
}

func countParts(index uint64) int { return 1 + int(index*3%5) }

// submitParts sends the oldest unacknowledged part and some successors at once. They arrive in any order.
func (b *broadcaster) submitParts(target *server) {
	attempt, index, partIndex, runCount := b.attempt, b.index, b.partIndex, b.runCount
	firstIndex := index
	for offset := range 1 + b.sim.random.IntN(maxPartsInFlight) {
		part := ownership.PartUpload{Index: partIndex, IsLast: partIndex == countParts(index)-1, Discontinuity: b.hasDropped && offset == 0 && partIndex == 0}
		nextIndex, nextPartIndex := index, partIndex+1
		if part.IsLast {
			nextIndex, nextPartIndex = index+1, 0
		}
		b.submitPart(target, index, part, b.variant, func(outcome ownership.Outcome) {
			isSaved := !outcome.Redirected && (outcome.Problem == nil || outcome.Problem.Type == api.ProblemContentConflict)
			switch {
			case isSaved && b.runCount == runCount && (nextIndex > b.index || nextIndex == b.index && nextPartIndex > b.partIndex):
				b.target, b.index, b.partIndex, b.variant, b.hasDropped = target, nextIndex, nextPartIndex, 0, false
				b.scheduleUpload(b.sim.drawDuration(2 * partDuration))
			case isSaved || offset > 0 || b.runCount != runCount || b.index != firstIndex || b.partIndex != part.Index:
			case outcome.Problem != nil && outcome.Problem.Type == api.ProblemPredecessorMissing: // It comes after clientTimeout.
				b.index, b.partIndex, b.hasDropped = b.index+1, 0, true
			case b.attempt != attempt:
			default:
				b.handleOutcome(target, outcome)
			}
		})
		if index, partIndex = nextIndex, nextPartIndex; partIndex == 0 && index%7 == 6 {
			return
		}
	}
}

func (b *broadcaster) retryOldPart() {
	index := uint64(b.sim.random.Int64N(int64(b.index) + 1))
	partIndex := b.sim.random.IntN(countParts(index))
	if index%7 != 6 {
		b.submitPart(b.target, index, ownership.PartUpload{Index: partIndex, IsLast: partIndex == countParts(index)-1}, 0, func(ownership.Outcome) {})
	}
}

func (b *broadcaster) submitPart(target *server, index uint64, part ownership.PartUpload, variant int, respond func(ownership.Outcome)) {
	sim, upload := b.sim, partUploadID{b.describeUpload(index), part.Index}
	body := fmt.Appendf(nil, "%s:%d.%d;", upload.upload, part.Index, variant)
	rendition, _ := b.getRendition()
	var wasExposed bool
	sim.useRendition(rendition, func() { _, wasExposed = sim.partsByUpload[upload] })
	request := ownership.Request{Index: index, Upload: ownership.Upload{Part: &part, Duration: partDuration, BitrateBps: 1e6, Body: body, Digest: sha256.Sum256(body)}}
	checkOutcome := func(outcome ownership.Outcome) {
		switch {
		case outcome.Redirected:
		case outcome.Problem == nil:
			sim.checkPartExposure(target, partID{outcome.Number, part.Index}, string(body))
			sim.closedNumbers[outcome.Number] = sim.closedNumbers[outcome.Number] || part.IsLast
			if sim.retryAcknowledgedAt = sim.now; outcome.Number >= sim.newestNumber {
				sim.acknowledgedAt = sim.now
			}
			if outcome.Created && wasExposed && !sim.isLossUnlimited {
				sim.reportViolation("false creation: the retry of upload %v got 201", upload)
			}
		case outcome.Problem.Type == api.ProblemBroadcastEnded, outcome.Problem.Type == api.ProblemIndexPassed:
			sim.rejectedParts[upload] = true
			if id, found := sim.partsByUpload[upload]; found && sim.isInWindow(sim.parts[id]) {
				sim.reportViolation("false rejection: %s rejects upload %v, which is part %v", target.member.ID, upload, id)
			}
		}
	}
	b.submitRequest(target, request, func(outcome ownership.Outcome) {
		sim.useRendition(rendition, func() { checkOutcome(outcome) })
		respond(outcome)
	})
}

func TestPartSchedules(t *testing.T) {
	runFaults := func(seed uint64) *simulation { return runSchedule(seed, nil) }
	kinds := []func(uint64) *simulation{runFaults, runFaults, runRollbackSchedule, runPartitionSchedule, runDuplicateSchedule}
	runSchedules(t, func(seed uint64) *simulation { return kinds[seed%uint64(len(kinds))](seed | partsSeedBit) })
}
