package delivery

import (
	"context"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// MaxReloadLead is the most that an awaited media sequence number may exceed the newest one (draft-pantos-hls-rfc8216bis, 6.2.5.2).
const MaxReloadLead = 2

// maxRenditionLag is the most numbers by which a rendition can follow another before it gets gaps.
const maxRenditionLag = 32

// GetMaxReloadLead returns MaxReloadLead, and more with renditions: a player can have its number from the report of one that leads.
func GetMaxReloadLead(snapshot *replica.Snapshot) uint64 {
	if snapshot.Location.Renditions.GetCount() > 1 {
		return MaxReloadLead + maxRenditionLag
	}
	return MaxReloadLead
}

// ReloadHandler answers a playlist request. isOutdated is true if the viewer has left, switched or moved
// during its wait. The request must then not take the slot back.
type ReloadHandler func(writer http.ResponseWriter, isOutdated bool)

// blockedReload is a playlist request that waits for awaited.
type blockedReload struct {
	scheduler *egress.Scheduler
	slot      *slot
	source    *replica.Replica
	awaited   PlaylistPosition
	deadline  time.Time
	respond   ReloadHandler
	waiter    egress.Waiter
	// needsGrant is true for only one of the slot's requests for a whole segment.
	needsGrant bool
}

// ExtendSlot keeps the player's slot, if it has one, for duration from now. It is for the time in which
// the player has no session because this server holds its request, or because its playlist makes it wait.
func (s *Service) ExtendSlot(claims token.Claims, duration time.Duration) {
	if kept := s.slots.getSlot(claims.ViewerID); kept != nil && kept.stream == claims.Stream {
		kept.applyUpdate(func(kept *slot) { kept.lease.ExtendExpiry(time.Now().Add(duration)) })
	}
}

// GetProofTime returns an instant at which no segment above those of any later snapshot had been saved.
func (s *Session) GetProofTime() time.Time { return s.audience.replica.GetCurrentAt() }

// GetAdmissionTime returns since when the viewer has had its present slot on this server.
func (s *Session) GetAdmissionTime() time.Time { return s.slot.createdAt }

// BlockReload calls respond once the viewer's slot has awaited or cannot get it, or its proof is overdue, and at the latest at deadline
// or after timeouts.HoldTime. It has the preconditions of httpserver.SuspendRequest. It also waits for the egress grant
// of the viewer's next whole segment, so a stream's playlists leave at the link's pace.
func (s *Service) BlockReload(
	ctx context.Context, writer http.ResponseWriter, claims token.Claims, awaited PlaylistPosition, deadline time.Time, respond ReloadHandler,
) {
	blocked := s.slots.getSlot(claims.ViewerID)
	var source *replica.Replica
	var isMoveReady bool
	if blocked != nil && blocked.stream == claims.Stream {
		blocked.applyUpdate(func(blocked *slot) {
			source, isMoveReady = blocked.audience.replica, blocked.lease.GetMoveTarget(time.Now()) != ""
		})
	}
	if source == nil || isMoveReady || !hasRendition(source, awaited.Rendition) { // The response's session moves the slot.
		respond(writer, false)
		return
	}
	s.ExtendSlot(claims, timeouts.SlotLease)
	blocked.pinConnection(ctx)
	deadline = timing.GetEarlier(deadline, time.Now().Add(timeouts.HoldTime))
	reload := &blockedReload{
		scheduler: s.options.Scheduler, slot: blocked, source: source, awaited: awaited, deadline: deadline, respond: respond,
	}
	reload.ContinueRequest(ctx, writer)
}

// ContinueRequest implements httpserver.Continuation.
func (r *blockedReload) ContinueRequest(ctx context.Context, writer http.ResponseWriter) {
	grantedBytes, source := r.scheduler.FinishWait(&r.waiter), r.source
	snapshot := source.GetSnapshot()
	wait := egress.Wait{
		Changed: snapshot.Changed, Deadline: timing.GetEarlier(r.deadline, source.GetCurrentAt().Add(timeouts.MinEvacuationAge)),
	}
	if r.awaited.PartCount > 0 {
		wait.Changed = snapshot.PartsChanged
	}
	newest := snapshot.GetNewest()
	isOutdated := ctx.Err() != nil
	isDone := isOutdated || newest == nil || snapshot.IsFinal || time.Until(wait.Deadline) <= 0 ||
		!hasRendition(source, r.awaited.Rendition) ||
		r.awaited.IsListed(snapshot) || r.awaited.MediaSequence > newest.GetMediaSequence()+GetMaxReloadLead(snapshot)
	r.slot.applyUpdate(func(blocked *slot) {
		isOutdated = isOutdated || blocked.isRemoved
		blocked.grantedBytes = max(blocked.grantedBytes, grantedBytes)
		if !isDone && blocked.awaitedNumber <= newest.Number && r.awaited.PartCount == 0 &&
			r.awaited.MediaSequence == newest.GetMediaSequence()+1 {
			blocked.awaitedNumber, r.needsGrant = newest.Number+1, true
		}
		wait.NeedsGrant, wait.GrantFrom, wait.MaxGrantBytes = r.needsGrant, blocked.allowance.GetReadyTime(), blocked.getMaxLiveBytes()
	})
	if isDone {
		r.respond(writer, isOutdated)
		return
	}
	httpserver.SuspendRequest(ctx, writer, r, func(resumer httpserver.Resumer) { r.scheduler.StartWait(&r.waiter, resumer, wait) })
}
