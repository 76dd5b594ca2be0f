package replica

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// candidate is a possible source.
type candidate struct {
	server cluster.NodeID
	// relayedOrigin is set if server is asked as a gateway of that origin, and so needs no replica yet.
	relayedOrigin cluster.NodeID
}

// listCandidates returns the possible sources in order of preference: the directory's, and then each
// origin after its gateways. Servers without a lease come last.
func (r *Replica) listCandidates() []candidate {
	var live, others []candidate
	roster := r.hub.options.Roster.GetRoster()
	addCandidate := func(added candidate) {
		list := &others
		if member, _ := roster.GetMember(added.server); member.Live {
			list = &live
		}
		if index := slices.IndexFunc(*list, func(listed candidate) bool { return listed.server == added.server }); index >= 0 {
			(*list)[index].relayedOrigin = cmp.Or((*list)[index].relayedOrigin, added.relayedOrigin)
		} else if added.server != "" && added.server != r.hub.options.Self {
			*list = append(*list, added)
		}
	}
	origins := []cluster.NodeID{r.location.Owner, r.location.Backup}
	if r.hub.estimateRoundTrip(origins[1]) < r.hub.estimateRoundTrip(origins[0]) {
		slices.Reverse(origins)
	}
	for index, id := range slices.Concat(r.upstream.listedSources, origins) {
		// The first source is the one that the directory has chosen.
		if slices.Contains(origins, id) && (index > 0 || r.upstream.source != "") {
			for _, gateway := range r.listRelays(roster, id) {
				addCandidate(candidate{gateway, id})
			}
		}
		addCandidate(candidate{server: id})
	}
	return append(live, others...)
}

// listRelays returns the gateways through which r should reach origin, or none for a direct subscription.
func (r *Replica) listRelays(roster *cluster.Roster, origin cluster.NodeID) []cluster.NodeID {
	u := &r.upstream
	// After the loss of an origin, relays would double the replicas of all of its small streams.
	isOnlyReplica := !r.cache.isEmpty() && r.subscribers.getCount() == 0 && r.hub.estimateRoundTrip(u.source) > 0
	// A gateway that the directory lists as an ordinary source gets its own source from the directory.
	isInitialChoice := u.source == "" && !slices.Contains(u.listedSources, origin)
	_, hasFailed := u.failedAt[origin]
	if member, _ := roster.GetMember(origin); !member.Live || hasFailed || origin == u.source || u.isRelay ||
		isOnlyReplica || isInitialChoice {
		return nil
	}
	self, _ := roster.GetMember(r.hub.options.Self)
	if gateways := placement.ListGateways(roster, origin, self.Region); !slices.Contains(gateways, self.ID) {
		return slices.DeleteFunc(gateways, r.hub.options.GetSlowServers().ContainsServer)
	}
	return nil
}

// estimateRoundTrip returns 0 for a server of this region and for an unknown one.
func (h *Hub) estimateRoundTrip(id cluster.NodeID) time.Duration {
	roster := h.options.Roster.GetRoster()
	self, _ := roster.GetMember(h.options.Self)
	if member, found := roster.GetMember(id); found && member.Region != self.Region {
		return cluster.EstimateRoundTrip(self.Coordinates, member.Coordinates)
	}
	return 0
}

// startRelay makes this gateway copy from origin, unless it has a source that does not depend on
// failedSource. All subscribers of a failed server thus share one copy from another region.
func (r *Replica) startRelay(location cluster.StreamLocation, origin, failedSource cluster.NodeID, now time.Time) {
	if r.IsDraining() {
		return
	}
	if !r.isStarted() {
		r.reason = placement.ReasonGateway
	}
	// The source of an ended broadcast may never hear of the next.
	isNewBroadcast := r.cache.proof.Ended && location.Epoch > r.location.Epoch
	r.learnLocation(location, now)
	if u := &r.upstream; !r.isOrigin && (u.source == "" || isNewBroadcast || slices.Contains(u.ancestors, failedSource)) {
		u.listedSources, u.isRelay = []cluster.NodeID{origin}, true
		r.selectSource(now)
	}
}
