package ownership_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	segmentDuration = 500 * time.Millisecond
	clientTimeout   = 2 * time.Second
)

// broadcaster uploads one segment after another. An erratic one also skips indexes, retries old
// ones, retries with other bytes, and ends or abandons its broadcasts.
type broadcaster struct {
	sim       *simulation
	name      string
	isErratic bool
	// A persistent broadcaster repeats an upload after 503 broadcast-interrupted, and deviates less meanwhile.
	isPersistent bool
	runCount     int
	index        uint64
	variant      int
	// partIndex is the oldest unacknowledged part of index. hasDropped marks its part 0 as a discontinuity.
	partIndex  int
	hasDropped bool
	target     *server
	// side, unless nil, has the only servers that the broadcaster reaches.
	side []*server
	// attempt identifies the request that the broadcaster waits for.
	attempt int
	// siblings, unless nil, upload the renditions of the same broadcasts. They include this broadcaster.
	siblings  []*broadcaster
	rendition string
}

func (sim *simulation) startBroadcaster(index int, isErratic bool) {
	b := &broadcaster{sim: sim, name: string(rune('a' + index)), isErratic: isErratic, target: sim.drawServer()}
	sim.broadcasters = append(sim.broadcasters, b)
	b.scheduleUpload(sim.drawDuration(time.Second))
	if sim.hasRenditions {
		b.addRenditions()
	}
}

func (b *broadcaster) drawDeviation(probability float64) bool {
	if b.isPersistent && b.sim.now.Sub(b.sim.acknowledgedAt) > clientTimeout {
		probability /= 10
	}
	return b.isErratic && b.sim.drawChance(probability)
}

func (b *broadcaster) scheduleUpload(delay time.Duration) {
	b.attempt++
	attempt := b.attempt
	b.sim.scheduleEvent(delay, func() {
		if b.attempt == attempt && !b.sim.stopped {
			b.sendUpload()
		}
	})
}

func (b *broadcaster) startNewBroadcast() {
	runCount := b.runCount + 1
	for _, uploader := range append([]*broadcaster{b}, b.siblings...) {
		uploader.runCount, uploader.index, uploader.partIndex, uploader.hasDropped = runCount, 0, 0, false
	}
}

func (b *broadcaster) sendUpload() {
	sim := b.sim
	if b.siblings != nil && b.pausesRendition() {
		return
	}
	switch isLeader := b.siblings == nil || b == b.siblings[0]; {
	case isLeader && b.drawDeviation(0.02):
		b.submitRequest(b.target, ownership.Request{Kind: ownership.KindEnd}, func(ownership.Outcome) {})
	case isLeader && b.drawDeviation(0.01):
		b.startNewBroadcast()
	case b.drawDeviation(0.05):
		b.index, b.partIndex, b.hasDropped = b.index+1, 0, b.partIndex > 0 // Otherwise it forgets the header.
	case b.drawDeviation(0.2):
		b.variant++
	case b.drawDeviation(0.2):
		if sim.hasParts {
			b.retryOldPart()
			break
		}
		b.submitUpload(b.target, uint64(sim.random.Int64N(int64(b.index)+1)), 0, func(ownership.Outcome) {})
	}
	target := b.target
	if b.side != nil && !slices.Contains(b.side, target) {
		target = b.side[sim.random.IntN(len(b.side))]
	}
	b.target = sim.drawServer() // The target after a timeout.
	b.scheduleUpload(clientTimeout)
	attempt, runCount := b.attempt, b.runCount
	if sim.hasParts && (b.partIndex > 0 || b.index%7 != 6) {
		b.submitParts(target)
		return
	}
	b.submitUpload(target, b.index, b.variant, func(outcome ownership.Outcome) {
		if b.attempt == attempt && (b.siblings == nil || b.runCount == runCount) {
			b.handleOutcome(target, outcome)
		}
	})
}

func (b *broadcaster) handleOutcome(target *server, outcome ownership.Outcome) {
	delay := b.sim.drawDuration(2 * segmentDuration)
	switch {
	case outcome.Redirected:
		// As a forwarding server does, the redirecting one checks that the holders run.
		target.scheduleCall(0, func(node *ownership.Node) { node.InspectStream(b.sim.now, streamName) })
		b.target, delay = b.sim.findServer(outcome.Record.Owner.ID), b.sim.drawDuration(100*time.Millisecond)
	case outcome.Problem == nil, outcome.Problem.Type == api.ProblemContentConflict, outcome.Problem.Type == api.ProblemIndexPassed:
		b.target, b.index, b.variant, b.partIndex = target, b.index+1, 0, 0
	case outcome.Problem.Type == api.ProblemBroadcastInterrupted && b.isPersistent:
		b.target = target
	case outcome.Problem.Type == api.ProblemBroadcastEnded,
		outcome.Problem.Type == api.ProblemBroadcastInterrupted && b.sim.drawChance(0.2):
		b.startNewBroadcast()
	}
	b.scheduleUpload(delay)
}

func (b *broadcaster) getBroadcastID() string { return fmt.Sprintf("%s%d", b.name, b.runCount) }

func (b *broadcaster) submitUpload(target *server, index uint64, variant int, respond func(ownership.Outcome)) {
	broadcastID := b.getBroadcastID()
	upload := b.describeUpload(index)
	body, wasExposed := fmt.Appendf(nil, "%s:%d", upload, variant), false
	rendition, _ := b.getRendition()
	b.sim.useRendition(rendition, func() { wasExposed = b.sim.byUpload[upload] != 0 && !b.sim.isLossUnlimited })
	request := ownership.Request{BroadcastID: broadcastID, Index: index, Upload: ownership.Upload{Duration: segmentDuration, BitrateBps: 1e6, Body: body, Digest: sha256.Sum256(body)}}
	checkOutcome := func(outcome ownership.Outcome) {
		switch {
		case outcome.Redirected:
		case outcome.Problem == nil:
			b.sim.checkAcknowledgement(target, outcome.Number, string(body))
			if outcome.Created && wasExposed {
				b.sim.reportViolation("false creation: the retry of upload %s got 201", upload)
			}
		case outcome.Problem.Type == api.ProblemBroadcastEnded, outcome.Problem.Type == api.ProblemIndexPassed:
			b.sim.checkRejection(target, upload)
		}
	}
	b.submitRequest(target, request, func(outcome ownership.Outcome) {
		b.sim.useRendition(rendition, func() { checkOutcome(outcome) })
		respond(outcome)
	})
}

func (b *broadcaster) submitRequest(target *server, request ownership.Request, respond func(ownership.Outcome)) {
	request.Stream, request.BroadcastID, request.Respond = streamName, b.getBroadcastID(), respond
	if rendition, _ := b.getRendition(); request.Kind != ownership.KindEnd {
		request.Renditions, request.Rendition = rendition.Renditions, rendition.GetRenditionName()
	}
	target.scheduleCall(b.sim.drawDuration(20*time.Millisecond), func(node *ownership.Node) {
		request.Deadline = b.sim.now.Add(4 * time.Second)
		node.SubmitRequest(b.sim.now, request)
	})
}

// startReader keeps asking all servers about the newest numbers and about random older ones.
func (sim *simulation) startReader() {
	for _, selector := range sim.listSelectors() {
		sim.useSelector(selector, sim.readSegments)
	}
	sim.scheduleEvent(sim.drawDuration(time.Second), sim.startReader)
}

func (sim *simulation) readSegments() {
	number := sim.newestNumber + uint64(sim.random.IntN(2))
	if len(sim.exposures) > 0 && sim.drawChance(0.5) {
		number = sim.exposures[sim.random.IntN(len(sim.exposures))].number
	}
	aboveTailCounts := make(map[uint64]int)
	for _, s := range sim.servers {
		if !s.isRunning() {
			continue
		}
		switch response := s.lookUpSegment(number); response.Status {
		case logpb.ReadStatus_READ_STATUS_STORED:
			if body, isReadable := s.readBody(response); isReadable {
				sim.checkExposure(s, number, body)
			}
		case logpb.ReadStatus_READ_STATUS_EXPIRED:
			if number > sim.minNumber { // Only a stored segment counts as an answer about an earlier generation.
				sim.checkExpiry(string(s.member.ID), number)
			}
		case logpb.ReadStatus_READ_STATUS_ABOVE_TAIL:
			if aboveTailCounts[response.Route.Epoch]++; aboveTailCounts[response.Route.Epoch] == 2 {
				sim.checkNotSaved("both holders", number)
			}
		}
	}
	sim.checkRecord(number)
	if sim.hasParts {
		sim.readParts()
	}
}
