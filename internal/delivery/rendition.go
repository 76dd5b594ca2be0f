package delivery

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// A slot belongs to the audience of the rendition that its latest request has named. It keeps its identity, its history and its
// server at a change, because all renditions have the same numbers. A rise needs the capacity of a new viewer, so that
// it takes nothing from the reserve for a failure. The server never chooses a lower rendition than the slot has.

// keptReservationDuration is how long a viewer can return to a higher rendition on a full server.
const keptReservationDuration = timeouts.SlotLease

// keptReservation postpones the release of a slot's bitrate.
type keptReservation struct {
	bitrateBps int64
	expiresAt  time.Time
}

func (k keptReservation) isActive(now time.Time) bool { return now.Before(k.expiresAt) }

// hasRendition reports whether source has the rendition that selector resolves to. It allocates nothing.
func hasRendition(source *replica.Replica, selector string) bool {
	_, held := cluster.SplitReplicaKey(source.GetKey())
	if selector == "" {
		return held == ""
	}
	if index, _ := source.GetSnapshot().Location.Renditions.FindIndex(selector); index == 0 {
		return held == ""
	}
	return held == selector
}

// resolveKey returns the replica key of the requested rendition, as far as this server knows the broadcast.
func (s *Session) resolveKey() cluster.ReplicaKey {
	return s.service.options.Hub.ResolveKey(s.Stream, s.Rendition)
}

// GetReplicaKey returns the key of the rendition that the session gets.
func (s *Session) GetReplicaKey() cluster.ReplicaKey { return s.audience.key }

func (s *Session) getSelector() string { return cmp.Or(s.servedRendition, s.Rendition) }

// checkRenditionKnown refuses a join with a name that the broadcast lacks. A viewer with a token may come from another broadcast.
func (s *Session) checkRenditionKnown(snapshot *replica.Snapshot) error {
	if s.Rendition == "" || s.Token != "" || s.isReservation || snapshot.Ended {
		return nil
	}
	if _, found := snapshot.Location.Renditions.FindIndex(s.Rendition); found {
		return nil
	}
	return api.NewUnknownRenditionProblem(http.StatusNotFound, s.Rendition, snapshot.Location.Renditions)
}

// followRendition moves the attached slot to the requested rendition. If the rise to that does not fit, a request of
// api.RouteLive gets the slot's rendition. An HLS player is refused, because its URL names the content.
func (s *Session) followRendition(ctx context.Context) error {
	current := s.audience.replica
	if hasRendition(current, s.Rendition) {
		return nil
	}
	location, table := current.GetSnapshot().Location, s.service.slots
	// A viewer whose rendition has ended with its broadcast has none to keep. Its slot grows as after a rise of the declared bitrate.
	isForced := location.GetReplicaKey() != current.GetKey()
	if isForced || table.canReserve(s.slot, location.SelectRendition(s.Rendition).BitrateBps) { // Otherwise the copy would be useless.
		ctx, cancel := context.WithDeadline(ctx, s.getReplicaDeadline())
		defer cancel()
		source, err := s.service.options.Hub.AcquireRendition(ctx, s.Stream, s.Rendition)
		if err == nil && table.changeRendition(s, source, isForced) {
			return nil
		} else if err != nil && (isForced || s.IsPlayer) {
			return causeStale
		}
	}
	s.service.metrics.renditionChanges.WithLabelValues("denied").Inc()
	if s.IsPlayer {
		return ErrRiseDenied
	}
	_, selector := cluster.SplitReplicaKey(current.GetKey())
	s.servedRendition, s.parts.offset = cmp.Or(selector, location.Renditions.GetRendition(0).Name), 0
	return nil
}

// ErrRiseDenied refuses an HLS player a higher rendition. The player keeps its slot. hls.js repeats a 5xx until its
// buffer is empty, and ExoPlayer changes its variant after only a few statuses, so both need 403 to return to the lower one.
var ErrRiseDenied error = api.NewProblem(http.StatusForbidden, api.ProblemNoCapacity,
	"the server has no capacity for a higher rendition; the previous one continues")

// canReserve reports whether raised may grow to bitrateBps.
func (t *slotTable) canReserve(raised *slot, bitrateBps int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	raised.mu.Lock()
	defer raised.mu.Unlock()
	return t.hasRoomToGrow(raised, bitrateBps)
}

// hasRoomToGrow requires t.mu and the lock of raised.
func (t *slotTable) hasRoomToGrow(raised *slot, bitrateBps int64) bool {
	addedBps := bitrateBps - raised.bitrateBps
	return addedBps <= t.budget.GetFreeBps(placement.ViewerNew) && !t.exceedsAddressShare(raised.address, placement.ViewerNew, addedBps)
}

// changeRendition moves the slot of session to the audience of source, and reports whether it has. It takes over the reference to source.
func (t *slotTable) changeRendition(session *Session, source *replica.Replica, isForced bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	moved, joined, now := session.slot, t.ensureAudience(session.Stream, source), time.Now()
	defer t.removeIfEmpty(joined)
	moved.mu.Lock()
	defer moved.mu.Unlock()
	left, reservedBps := moved.audience, joined.computeReservedBitrate()
	fits := t.hasRoomToGrow(moved, reservedBps)
	if _, isLinked := left.slots[moved]; !isLinked || !fits && !isForced {
		return false
	}
	if session.audience = joined; left == joined { // A concurrent request has moved it.
		return true
	}
	direction := "up"
	if leftBps := left.getDeclaredBitrate(); joined.getDeclaredBitrate() < leftBps {
		direction, session.hasLoweredRendition = "down", true
		if !moved.kept.isActive(now) || leftBps >= moved.kept.bitrateBps {
			moved.kept = keptReservation{leftBps, now.Add(keptReservationDuration)}
		}
	}
	session.service.metrics.renditionChanges.WithLabelValues(direction).Inc()
	if fits && reservedBps > moved.bitrateBps {
		t.resizeSlot(moved, reservedBps, reservedBps)
	}
	t.endArrival(moved)
	delete(left.slots, moved)
	moved.setWatchingState(false, moved.hasVideo)
	moved.audience, joined.slots[moved] = joined, struct{}{}
	moved.setWatchingState(true, moved.hasVideo)
	moved.grantedBps, moved.streamedUntil, moved.namedParts = min(joined.getDeclaredBitrate(), moved.bitrateBps), bytePosition{}, nil
	t.removeIfEmpty(left)
	return true
}

// skipGaps returns snapshot without its gaps, and after raised over those that directly follow it. A marker then covers them.
// While the newest number is a gap, no segment is recent enough for a first body.
func (p *poll) skipGaps(snapshot *replica.Snapshot, after uint64) (*replica.Snapshot, uint64) {
	isGap := func(retained *segment.Segment) bool { return retained.IsGap }
	if p.missingNumber = 0; !slices.ContainsFunc(snapshot.Segments, isGap) {
		return snapshot, after
	}
	for _, retained := range snapshot.Segments {
		if retained.IsGap && retained.Number == after+1 {
			after++
		}
	}
	filtered := *snapshot
	filtered.Segments = slices.DeleteFunc(slices.Clone(snapshot.Segments), isGap)
	if newest := snapshot.GetNewest(); newest.IsGap {
		if p.missingNumber = newest.Number; p.isFirst {
			filtered.Segments = nil
		}
	}
	return &filtered, after
}

// setRenditionHeaders lists the broadcast's renditions. api.SetSegmentHeaders names that of a body.
func (p *poll) setRenditionHeaders(header http.Header, hasBody bool) {
	renditions := p.audience.replica.GetSnapshot().Location.Renditions
	if renditions.IsZero() {
		return
	}
	if header[api.HeaderRenditions] = []string{renditions.String()}; hasBody {
		return
	}
	index, _ := renditions.FindIndex(p.getSelector())
	if header[api.HeaderRendition] = []string{renditions.GetRendition(index).Name}; p.missingNumber != 0 {
		header[api.HeaderMissing] = []string{strconv.FormatUint(p.missingNumber, 10)}
	}
}

// selectRendition returns snapshot with the segments that the session's selector has in earlier broadcasts, or causeStale.
func (s *Session) selectRendition(ctx context.Context, snapshot *replica.Snapshot) (*replica.Snapshot, error) {
	selector := s.getSelector()
	if selector == "" {
		return snapshot, nil
	}
	selected, err := s.audience.replica.SelectRendition(ctx, selector, snapshot, s.getHoldDeadline())
	if err != nil {
		return nil, causeStale
	}
	return selected, nil
}

// isDiscontinuous reports whether next does not continue the viewer's last segment, apart from a skip. The owner marks
// the loss at the end of a short segment only in that rendition. A slot that has not sent the last segment assumes a loss.
func (p *poll) isDiscontinuous(next *segment.Info) bool {
	hasSwitched := p.after > 0 && p.afterRendition != "" && p.afterRendition != next.GetRenditionName()
	return next.Discontinuity || next.FollowsGap || hasSwitched && (p.shortNumber >= p.after || p.firstNumber == 0 || p.firstNumber > p.after)
}

func (p *poll) recordFirstNumber(sent *segment.Info) {
	if p.firstNumber == 0 && !sent.Renditions.IsZero() {
		p.slot.applyUpdate(func(served *slot) { served.firstNumber = sent.Number })
	}
}

// recordShortSegment notes sent if the owner has closed it before its last part.
func (p *poll) recordShortSegment(sent *segment.Segment) {
	if count := len(sent.Parts); count > 0 && !sent.Parts[count-1].IsLast {
		p.slot.applyUpdate(func(served *slot) { served.shortNumber = max(served.shortNumber, sent.Number) })
	}
}
