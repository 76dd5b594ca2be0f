package delivery

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
)

// forward leads a viewer's old tokens to the server that has its slot, and not to a second slot.
type forward struct {
	target    cluster.NodeID
	expiresAt time.Time
	// servedToken is the departure.servedToken of the slot that was here.
	servedToken string
}

// appliesTo reports whether the request of s is one of a viewer that takes this server for its own. An HLS player
// that has resumed here keeps the token of its former server. A viewer that the target has sent here is not forwarded.
func (f forward) appliesTo(s *Session) bool {
	return s.claims.Server == s.service.options.Self.ID ||
		s.Policy.KeepsToken && s.Token != "" && (s.Token == f.servedToken || s.Hops == 0 && s.claims.Server != f.target)
}

// followForward returns a *Redirect if the viewer returns to this server and the slot has gone to another. Each
// use extends the forward, because some HLS players return to their first server for every request.
func (s *Session) followForward() error {
	if s.claims.Server == "" || s.Hops >= api.MaxHops {
		return nil
	}
	slots := s.service.slots
	slots.mu.Lock()
	var target cluster.NodeID
	if entry, found := slots.forwards[s.claims.ViewerID]; found && entry.appliesTo(s) {
		target, entry.expiresAt = entry.target, s.receivedAt.Add(token.Lifetime)
		slots.forwards[s.claims.ViewerID] = entry
	}
	slots.mu.Unlock()
	if target != "" {
		relocated := &deliverypb.Relocated{Server: string(target)}
		s.service.sendMessage(target, &deliverypb.SlotMessage{
			ViewerId: s.claims.ViewerID, Kind: &deliverypb.SlotMessage_Relocated{Relocated: relocated},
		})
	}
	return s.redirectToSlot(target, api.RedirectReasonForward)
}

// handleRelocated applies a deliverypb.Relocated that the server from has sent.
func (s *Service) handleRelocated(viewerID uint64, from, server cluster.NodeID) {
	switch {
	case server == s.options.Self.ID:
		s.shortenForward(viewerID, from)
	case s.isOutdatedArrival(viewerID, server):
	case server != "" && server != from && s.contestSlot(viewerID, server): // A third server's word may be outdated.
	default:
		s.relocateViewer(viewerID, server)
	}
}

// shortenForward follows a request that the server from has forwarded here. Crossing claims can leave a cycle of
// forwards without a slot. Each use removes one server from it, and the last deletes the forward.
func (s *Service) shortenForward(viewerID uint64, from cluster.NodeID) {
	s.slots.mu.Lock()
	target := s.slots.forwards[viewerID].target
	if target == from {
		delete(s.slots.forwards, viewerID)
	}
	s.slots.mu.Unlock()
	if target != "" && s.slots.getSlot(viewerID) == nil {
		s.sendRelocated(viewerID, target, from)
	}
}

// relocateViewer records that the viewer's only slot is on server, or that the viewer has left if server
// is "". It drops the slot here, and any other one that this server knows of.
func (s *Service) relocateViewer(viewerID uint64, server cluster.NodeID) {
	now, slots := time.Now(), s.slots
	slots.mu.Lock()
	var firstServer cluster.NodeID
	servedToken := slots.forwards[viewerID].servedToken
	otherServers := []cluster.NodeID{slots.forwards[viewerID].target}
	if relocated := slots.getSlot(viewerID); relocated != nil {
		relocated.mu.Lock()
		otherServers = append(otherServers, relocated.lease.GetMoveTarget(now), relocated.formerServer, relocated.firstServer)
		firstServer, servedToken = relocated.firstServer, cmp.Or(relocated.departure.servedToken, servedToken)
		slots.releaseSlot(now, relocated)
		relocated.mu.Unlock()
	}
	slots.endAbsence(viewerID)
	delete(slots.forwards, viewerID)
	if server != "" {
		slots.forwards[viewerID] = forward{server, now.Add(token.Lifetime), servedToken}
	}
	slots.mu.Unlock()
	s.sendRelocated(viewerID, server, otherServers...)
	if firstServer != "" && server != "" { // Otherwise each move would add a redirect to all later requests of some players.
		first := &deliverypb.FirstServer{Server: string(firstServer)}
		s.sendMessage(server, &deliverypb.SlotMessage{ViewerId: viewerID, Kind: &deliverypb.SlotMessage_FirstServer{FirstServer: first}})
	}
}

// sendRelocated calls relocateViewer on each of recipients that is a third server.
func (s *Service) sendRelocated(viewerID uint64, server cluster.NodeID, recipients ...cluster.NodeID) {
	for index, recipient := range recipients {
		if recipient != "" && recipient != server && recipient != s.options.Self.ID && !slices.Contains(recipients[:index], recipient) {
			relocated := &deliverypb.Relocated{Server: string(server)}
			s.sendMessage(recipient, &deliverypb.SlotMessage{ViewerId: viewerID, Kind: &deliverypb.SlotMessage_Relocated{Relocated: relocated}})
		}
	}
}

// ReleaseSlot frees the slot of the viewer with the authentic claims, on whichever server it is.
func (s *Service) ReleaseSlot(claims token.Claims) {
	s.relocateViewer(claims.ViewerID, "")
	s.sendRelocated(claims.ViewerID, "", claims.Server)
}
