package delivery

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// slot is the reservation of one viewer for one stream. A channel switch that succeeds replaces it.
type slot struct {
	// Immutable after construction.
	viewerID  uint64
	address   netip.Addr
	createdAt time.Time
	// enteredAt is when the viewer joined the stream or switched to it, or zero if it has resumed here.
	enteredAt time.Time

	// mayBeAhead is true from a redirect by a stale replica until the viewer is served here again.
	mayBeAhead atomic.Bool

	// Guarded by slotTable.mu.
	pendingSwitch pendingSwitch
	isArriving    bool // Counted in audience.arrivingCount.
	// isResuming is true from the admission of a displaced viewer until the first commit of its slot.
	isResuming bool

	// stream is immutable. A change of audience, to another rendition of stream, requires both slotTable.mu and mu.
	stream   string
	audience *audience

	mu         sync.Mutex // Guards the fields below. Lock order: slotTable.mu, mu, and the mu of a pending switch.
	bitrateBps int64
	// grantedBps is the latest declared bitrate for which the budget has had capacity.
	grantedBps int64
	// kept is the reservation for a higher rendition that the viewer has left.
	kept keptReservation
	// bypassedQueueAt is the arrival of the latest request whose round trip was shorter than the network's queue.
	bypassedQueueAt time.Time
	// isShed is true once the link cannot carry the viewer after a rise above grantedBps.
	isShed    bool
	isRemoved bool
	pins      httpserver.ConnectionPins
	// isLinked is true while the slot is in audience.slots.
	isLinked bool
	// hasVideo is true once a whole segment or part of the stream has been sent to the viewer.
	hasVideo  bool
	watchTime watchTime
	lease     admission.Lease
	region    string
	// awaitedNumber is the highest segment for whose grant a playlist request has waited. The viewer's next
	// segment request uses those grantedBytes.
	awaitedNumber uint64
	grantedBytes  int
	// formerServer has reserved this slot for a move, and keeps the viewer's until the next CommitSlot.
	formerServer cluster.NodeID
	departure    departure
	// standbyValues names the standby servers that the viewer knows, or is nil.
	standbyValues *[]string
	// rank is that of a rankedSlot, or 0 until the slot is committed.
	rank uint64
	// firstServer is set for an HLS player. Its forward always names the server that has the slot.
	firstServer cluster.NodeID
	// slowStream is the target of the latest switch that was refused for a slow link.
	slowStream string
	// namedParts is nil until an HLS player asks for a part.
	namedParts *partUsage
	viewerProgress
}

// viewerProgress is what the choice of a segment knows of a viewer's earlier responses.
type viewerProgress struct {
	estimate, previousEstimate selection.Estimate
	allowance                  selection.Allowance
	history                    selection.History
	// replayedUntil is that of the latest selection.Choice.
	replayedUntil time.Time
	// streamedUntil is where the latest streamed response has ended. Its continuation is no repeat.
	streamedUntil bytePosition
	// followsStreamed is true from the headers of a streamed response until the next request has read it.
	followsStreamed bool
	// firstNumber is the first segment of a broadcast with renditions that the slot has sent, and shortNumber the highest that was closed
	// short.
	firstNumber, shortNumber uint64
	// isRefused is true from a refusal for a slow link until the next body.
	isRefused bool
	// lostKeys identify the repetition of the latest request, while its body is incomplete at its deadline.
	lostKeys []uint64
	// dueRaid is the latest raid that a response has announced after its countdown.
	dueRaid raid.Notice
}

// bytePosition names the first offset bytes of the segment number.
type bytePosition struct {
	number uint64
	offset int
}

// discardEstimate makes the next body a first one, which measures the link again.
func (p *viewerProgress) discardEstimate() { p.estimate, p.isRefused = selection.Estimate{}, true }

// setEstimate records a measurement. A client repeats its report until the next body.
func (p *viewerProgress) setEstimate(measured selection.Estimate) {
	if measured != p.estimate {
		p.retireEstimate(p.estimate)
		p.estimate = measured
	}
}

// retireEstimate keeps a previousEstimate of a much larger body, because two small ones can both include an outage.
func (p *viewerProgress) retireEstimate(retired selection.Estimate) {
	if retired.Size == 0 || 4*retired.Size >= p.previousEstimate.Size {
		p.previousEstimate = retired
	}
}

// restartHistory charges a switch to the slot's stream. It requires exclusive access to s.
func (s *slot) restartHistory() {
	var newestNumber uint64
	if newest := s.audience.replica.GetSnapshot().GetNewest(); newest != nil {
		newestNumber = newest.Number
	}
	s.history.SwitchStream(time.Now(), newestNumber)
	s.firstNumber, s.shortNumber = 0, 0
}

// applyUpdate calls update with s.mu held.
func (s *slot) applyUpdate(update func(*slot)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	update(s)
}

// pinConnection keeps newcomers from replacing the connection of the request with ctx, until the slot's removal.
func (s *slot) pinConnection(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isRemoved {
		s.pins.PinConnection(ctx)
	}
}

// markRemoved requires s.mu.
func (s *slot) markRemoved() {
	s.isRemoved = true
	s.pins.ReleaseConnections()
}

// isValid is false after the slot's removal, and once it is shed.
// The viewer's next request is then admitted again. It requires s.mu.
func (s *slot) isValid() bool { return !s.isRemoved && !s.isShed }

// setWatchingState keeps audience.watchingCount equal to its linked slots with video. It requires exclusive access to s.
func (s *slot) setWatchingState(isLinked, hasVideo bool) {
	if wasCounted, isCounted := s.isLinked && s.hasVideo, isLinked && hasVideo; wasCounted && !isCounted {
		s.audience.watchingCount.Add(-1)
	} else if !wasCounted && isCounted {
		s.audience.watchingCount.Add(1)
	}
	s.isLinked, s.hasVideo = isLinked, hasVideo
}
