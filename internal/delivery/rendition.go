package delivery

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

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

// resolveKey returns the replica key of the session's selector, as far as this server knows the broadcast.
func (s *Session) resolveKey() cluster.ReplicaKey {
	return s.service.options.Hub.ResolveKey(s.Stream, s.getSelector())
}

// GetReplicaKey returns the key of the rendition that the session gets.
func (s *Session) GetReplicaKey() cluster.ReplicaKey { return s.audience.key }

func (s *Session) getSelector() string { return cmp.Or(s.servedRendition, s.Rendition) }

// deferRise selects the rendition of a displaced viewer's latest body if the request names a higher one of renditions, and reports
// whether it has. The reserve for failures covers only the former, and followRendition then decides the rise.
func (s *Session) deferRise(renditions segment.Renditions) (isDeferred bool) {
	listed, bodyIndex := renditions.ListRenditions(), int(s.claims.BodyRendition)-1
	if s.kind != placement.ViewerDisplaced || s.after == 0 || s.servedRendition != "" || bodyIndex < 0 {
		return false
	}
	// The token's index may refer to the list of an earlier broadcast, and the name omits a body that is incomplete.
	// With the higher of the two, the viewer is never lowered.
	previousIndex, isListed := renditions.FindIndex(s.afterRendition)
	if !isListed {
		return false
	}
	if bodyIndex < len(listed) && listed[bodyIndex].BitrateBps > listed[previousIndex].BitrateBps {
		previousIndex = bodyIndex
	}
	requestedIndex, _ := renditions.FindIndex(s.Rendition)
	isDeferred = listed[previousIndex].BitrateBps < listed[requestedIndex].BitrateBps
	if isDeferred {
		s.servedRendition = listed[previousIndex].Name
	}
	return isDeferred
}

// acquireReplica returns a reference to the replica of the session's selector. It refuses a join with a name that the broadcast
// lacks, once a proof from after the request confirms that. A viewer with a token may come from another broadcast.
func (s *Session) acquireReplica(ctx context.Context) (*replica.Replica, error) {
	hub := s.service.options.Hub
	source, err := hub.AcquireRendition(ctx, s.Stream, s.getSelector())
	if err == nil && s.deferRise(source.GetSnapshot().Location.Renditions) { // This server did not know the renditions before.
		defer source.ReleaseReference()
		return hub.AcquireRendition(ctx, s.Stream, s.getSelector())
	}
	if err != nil || s.Rendition == "" || s.Token != "" || s.isReservation || declaresRendition(source.GetSnapshot(), s.Rendition) {
		return source, err
	}
	defer source.ReleaseReference()
	for {
		switch snapshot, changed := source.GetProvenSnapshot(s.receivedAt); {
		case declaresRendition(snapshot, s.Rendition), snapshot.Ended && changed == nil:
			return hub.AcquireRendition(ctx, s.Stream, s.Rendition)
		case changed == nil:
			return nil, api.NewUnknownRenditionProblem(http.StatusNotFound, s.Rendition, snapshot.Location.Renditions)
		case s.waitForChange(ctx, changed, s.getReplicaDeadline()) != nil:
			return nil, causeStale
		}
	}
}

func declaresRendition(snapshot *replica.Snapshot, name string) bool {
	_, found := snapshot.Location.Renditions.FindIndex(name)
	return found
}

// isSwitchPending reports whether the session's slot has yet to replace the viewer's. Until then it cannot change its rendition.
func (s *Session) isSwitchPending() bool {
	return s.hasSlot && s.service.slots.getSlot(s.claims.ViewerID) != s.slot
}

// followBroadcast moves the slot after the request has found that a new broadcast has other renditions.
func (s *Session) followBroadcast(ctx context.Context) error {
	s.servedRendition, s.requiredNumber, s.grantedBytes = "", 0, 0
	if err := s.followRendition(ctx); err != nil || hasRendition(s.audience.replica, s.getSelector()) {
		return err
	}
	return causeStale
}

// followRendition moves the attached slot to the requested rendition. If the rise to that does not fit, a request of
// api.RouteLive gets the slot's rendition. A client whose URL names the content is refused.
func (s *Session) followRendition(ctx context.Context) error {
	current := s.audience.replica
	if hasRendition(current, s.Rendition) || !s.Policy.NamesContent && s.isSwitchPending() { // chooseNext completes the switch.
		return nil
	}
	location, table := current.GetSnapshot().Location, s.service.slots
	// A viewer whose rendition has ended with its broadcast has none to keep. Its slot grows as after a rise of the declared bitrate.
	// Nor does a viewer keep a higher rendition than it asks for, as after a new broadcast that has raised the slot's.
	requestedBps := location.SelectRendition(s.Rendition).BitrateBps
	isForced := location.GetReplicaKey() != current.GetKey() || requestedBps < location.BitrateBps
	if isForced || table.canReserve(s.slot, requestedBps) { // Otherwise the copy would be useless.
		ctx, cancel := context.WithDeadline(ctx, s.getReplicaDeadline())
		defer cancel()
		source, err := s.service.options.Hub.AcquireRendition(ctx, s.Stream, s.Rendition)
		if err == nil && table.changeRendition(s, source, isForced) {
			return nil
		} else if err != nil && (isForced || s.Policy.NamesContent) {
			return causeStale
		}
	}
	s.service.metrics.renditionChanges.WithLabelValues("denied").Inc()
	if s.Policy.NamesContent {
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

// selectRendition returns snapshot with the segments that the session's selector has in earlier broadcasts, or causeStale.
func (s *Session) selectRendition(ctx context.Context, snapshot *replica.Snapshot) (*replica.Snapshot, error) {
	selector := s.getSelector()
	if selector == "" {
		return snapshot, nil
	}
	// Another reader may have added a segment at the end of the hold.
	deadline := timing.GetLater(s.getHoldDeadline(), time.Now().Add(timeouts.PathAllowance/2))
	selected, err := s.audience.replica.SelectRendition(ctx, selector, snapshot, deadline)
	if err != nil {
		return nil, causeStale
	}
	return selected, nil
}
