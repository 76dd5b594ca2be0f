package placement

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/backbone"
)

// failoverHoldDuration keeps a replica on the source to which it has failed over. The source that it has left may
// answer probes and still deliver no segment.
const failoverHoldDuration = time.Minute

// importTable connects the replicas that pull from other regions to a backbone.Planner. Only the serialized methods use it.
type importTable struct {
	planner *backbone.Planner
	// pages lists the imports by backbone.GetPageIndex. planNextPage removes the entries that have ended.
	pages     [backbone.PageCount][]*importState
	offers    [backbone.PageCount]*backbone.OfferPage
	pageIndex int
}

// importState is a replica whose last report named a source in another region.
type importState struct {
	replica *replicaState
	charge  backbone.Charge
	// source and isLate are as reported. commandedSource is the last one that this node has proposed.
	source, commandedSource cluster.NodeID
	isLate                  bool
	keepsSourceUntil        instant
}

// recordReport follows the source of replica. That of a removed one is "".
func (t *importTable) recordReport(now instant, replica *replicaState, source cluster.NodeID, isLate bool) {
	state := replica.imported
	switch {
	case state == nil && !t.planner.IsRemote(source):
		return
	case state == nil:
		state = &importState{replica: replica}
		replica.imported = state
		page := &t.pages[backbone.GetPageIndex(replica.stream.hash)]
		*page = append(*page, state)
	case source == state.source && isLate == state.isLate:
		return
	case source != state.source && source != state.commandedSource:
		state.keepsSourceUntil = now + failoverHoldDuration
	}
	state.source, state.isLate = source, isLate
	t.updateCharge(state)
}

func (t *importTable) updateCharge(state *importState) {
	var bitrateBps int64
	if location := state.replica.stream.location.Load(); location != nil && location.Live {
		bitrateBps = location.BitrateBps
	}
	t.planner.UpdateCharge(&state.charge, state.source, bitrateBps, state.isLate)
}

// getOfferPage returns the page for a summary at wallTime. All nodes of a region follow one sequence.
func (t *importTable) getOfferPage(wallTime time.Time) *backbone.OfferPage {
	return t.offers[backbone.GetPageIndex(uint64(wallTime.UnixNano()/int64(SummaryInterval)))]
}

func (r *planningRound) planImports() {
	planner := r.policy.imports.planner
	planner.StartRound(r.now, len(r.topology.directories))
	for range planner.CountDuePages() {
		r.planNextPage()
	}
}

// planNextPage renews the offers of one page of imports, and proposes better sources.
func (r *planningRound) planNextPage() {
	t := &r.policy.imports
	t.pageIndex = (t.pageIndex + 1) % backbone.PageCount
	offers := make(map[uint64]cluster.NodeID)
	t.pages[t.pageIndex] = slices.DeleteFunc(t.pages[t.pageIndex], func(state *importState) bool {
		// This also follows a new bitrate, and reverts the charge of a proposal that the replica has not followed.
		if t.updateCharge(state); !state.charge.IsCharged() {
			state.replica.imported = nil
			return true
		}
		if r.planImport(state) {
			offers[state.replica.stream.hash] = state.replica.server.id
		}
		return false
	})
	t.offers[t.pageIndex] = backbone.NewOfferPage(t.pageIndex, offers)
}

// planImport reports whether other regions may pull from the replica.
func (r *planningRound) planImport(state *importState) (isOffered bool) {
	p, replica, stream := r.policy, state.replica, state.replica.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	location := stream.location.Load()
	if location == nil || !location.Live || replica.draining || !replica.server.isUsable(r.now, r.areReportsLate) {
		return false
	}
	isDirect := state.source == location.Owner || state.source == location.Backup
	isOffered = isDirect && replica.current && !state.isLate && stream.demand.viewerCount > 0 && !replica.server.isSlow.Load()
	// A replica that has never been current is still starting. planSourceChange joins those of a region with an origin.
	if r.areReportsLate || p.degraded.Load() || !replica.current && !state.isLate || !r.isPlanner(stream) ||
		r.topology.serversByID[location.Owner] != nil || r.topology.serversByID[location.Backup] != nil {
		return isOffered
	}
	// A large audience neither waits for a relay nor depends on it, and costs few copies. It must halve to return.
	viewerLimit := p.settings.ViewersPerReplica
	if isDirect {
		viewerLimit /= 2
	}
	sources := p.imports.planner.ChooseSources(r.now, backbone.Copy{
		StreamHash: stream.hash, Location: location, Source: state.source, Charge: &state.charge,
		AvoidsRelays: stream.demand.viewerCount > viewerLimit, KeepsSource: r.now < state.keepsSourceUntil,
	})
	if sources != nil {
		state.commandedSource = sources[0]
		r.commands = append(r.commands, Command{Kind: CommandSetSources, Server: replica.server.id, Stream: stream.name, Sources: sources})
	}
	return isOffered
}
