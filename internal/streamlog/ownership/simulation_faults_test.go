package ownership_test

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/timing"
)

// faults is the state of the fault injector.
type faults struct {
	faultsEndAt       time.Time
	metadataDownUntil time.Time
	partitionEndsAt   time.Time
	linksCutUntil     map[[2]*server]time.Time // By sender and receiver.
	lossProbability   float64
	// A message takes up to maxDelay, and with probability lossProbability/4 up to 15 s.
	maxDelay time.Duration
	// queueDelay is the wait of each message for a processor of its receiver.
	queueDelay time.Duration
	// minDowntime applies to holders that crash during a save.
	minDowntime time.Duration
	// isLossUnlimited allows any number of disks to lose data. Saved segments may then be lost,
	// but every other promise holds. Otherwise one disk loses data between two recoveries.
	isLossUnlimited bool
	hasLostData     bool
	// duplicatedServers still run, although another machine has their ID and their index in simulation.servers.
	duplicatedServers []*server
	// failsAtNextSwap starts an outage of the metadata store when a swap is sent.
	failsAtNextSwap bool
	// nextSwapPause pauses a server between its decision to swap and the request.
	nextSwapPause time.Duration
	// refusedSwapCount counts the swaps that a full metadata store has refused.
	refusedSwapCount int
}

func (sim *simulation) drawDelay() time.Duration {
	if sim.drawChance(sim.lossProbability / 4) {
		return sim.drawFaultDuration(15 * time.Second)
	}
	return sim.drawDuration(sim.maxDelay)
}

// drawFaultDuration favors short faults, and ends every fault by faultsEndAt.
func (sim *simulation) drawFaultDuration(limit time.Duration) time.Duration {
	if sim.drawChance(0.5) {
		limit /= 10
	}
	return max(min(sim.drawDuration(limit), sim.faultsEndAt.Sub(sim.now)), 0)
}

// injectFaults runs random faults for duration, and returns once all of them have ended.
func (sim *simulation) injectFaults(duration time.Duration) {
	sim.faultsEndAt, sim.hasLostData = sim.now.Add(duration), false
	sim.lossProbability = []float64{0, 0.02, 0.2}[sim.random.IntN(3)]
	sim.maxDelay = []time.Duration{5, 100, 400}[sim.random.IntN(3)] * time.Millisecond
	maxGap := []time.Duration{1, 4, 15}[sim.random.IntN(3)] * time.Second
	sim.logEvent("faults begin: loss %v, delay %v, unlimited disk loss %v", sim.lossProbability, sim.maxDelay, sim.isLossUnlimited)
	for at := sim.drawDuration(maxGap); at < duration; at += sim.drawDuration(maxGap) {
		sim.scheduleEvent(at, func() { sim.injectFault(sim.drawTarget()) })
	}
	sim.runFor(duration + time.Millisecond)
	sim.lossProbability, sim.maxDelay = 0, 100*time.Millisecond
	sim.logEvent("faults end")
}

func (sim *simulation) drawTarget() *server {
	switch choice := sim.random.IntN(5); {
	case sim.record.Revision == 0 || choice == 0:
		return sim.drawServer()
	case choice%2 == 0:
		return sim.findServer(sim.record.Owner.ID)
	}
	return sim.findServer(sim.record.Backup.ID)
}

// interruptTakeover sometimes fails a server that has just sent a swap.
func (sim *simulation) interruptTakeover(coordinator *server) {
	if sim.now.Add(sim.maxDelay).Before(sim.faultsEndAt) && sim.drawChance(0.15) {
		sim.scheduleEvent(sim.drawDuration(sim.maxDelay), func() { sim.injectFault(coordinator) })
	}
}

// interruptSave sometimes crashes both holders when one of them starts or completes a write.
func (sim *simulation) interruptSave(writer *server) {
	holderIDs := []cluster.NodeID{sim.record.Owner.ID, sim.record.Backup.ID}
	if !slices.Contains(holderIDs, writer.member.ID) || !sim.now.Before(sim.faultsEndAt) || !sim.drawChance(0.0125) {
		return
	}
	sim.logEvent("crash of both holders during a save")
	for _, id := range holderIDs {
		holder, downtime := sim.findServer(id), min(sim.minDowntime+sim.drawDuration(30*time.Second), sim.faultsEndAt.Sub(sim.now))
		sim.scheduleEvent(0, func() { holder.crashProcess(downtime) })
	}
}

func (sim *simulation) injectFault(target *server) {
	duration := sim.drawFaultDuration(30 * time.Second)
	until := sim.now.Add(duration)
	targets := []*server{target}
	if sim.record.Revision != 0 && sim.drawChance(0.2) {
		targets = []*server{sim.findServer(sim.record.Owner.ID), sim.findServer(sim.record.Backup.ID)}
	}
	kinds := []string{"crash", "crash", "crash", "pause", "pause", "partition", "partition", "metadata outage", "metadata cut",
		"disk error", "disk hang", "damage", "snapshot", "drain", "crash of all"}
	kind := kinds[sim.random.IntN(len(kinds))]
	switch kind {
	case "crash of all":
		kind, targets = "crash", sim.servers
	case "partition":
		sim.startPartition(targets, until)
	case "metadata outage":
		sim.metadataDownUntil = timing.GetLater(sim.metadataDownUntil, until)
	}
	for _, s := range targets {
		sim.logEvent("%s of %s for %v", kind, s.member.ID, duration)
		switch kind {
		case "crash":
			s.crashProcess(min(duration+sim.drawDuration(time.Second), sim.faultsEndAt.Sub(sim.now)))
		case "pause":
			s.pausedUntil = timing.GetLater(s.pausedUntil, until)
		case "metadata cut":
			s.metadataCutUntil = until
		case "disk error":
			s.diskFailsUntil = until
		case "disk hang":
			s.diskHangsUntil = until
		case "damage":
			s.damageEntry()
		case "snapshot":
			s.snapshot = maps.Clone(s.disk)
		case "drain":
			s.scheduleCall(0, func(node *ownership.Node) {
				node.StartDrain()
				s.draining = true
				sim.scheduleEvent(until.Sub(sim.now), func() { s.crashProcess(0) })
			})
		}
	}
}

// startPartition cuts targets from the other servers and the metadata store, in one direction or
// both. The metadata store spans the cluster, so it is down unless the targets are a minority.
func (sim *simulation) startPartition(targets []*server, until time.Time) {
	if sim.now.Before(sim.partitionEndsAt) {
		return
	}
	sim.partitionEndsAt = until
	direction := sim.random.IntN(4)
	regions := make(map[string]bool)
	for _, s := range targets {
		regions[s.member.Region] = true
		if direction != 0 {
			s.sendCutUntil = until
		}
		if direction != 1 {
			s.receiveCutUntil = until
		}
	}
	if regionCount := len(sim.roster.ListRegions()); 2*len(targets) > len(sim.servers) || (regionCount >= 3 && 2*len(regions) > regionCount) {
		sim.metadataDownUntil = timing.GetLater(sim.metadataDownUntil, until)
	}
}

func (sim *simulation) claimDataLoss() bool {
	isAllowed := sim.isLossUnlimited || !sim.hasLostData
	sim.hasLostData = true
	return isAllowed
}

func (s *server) crashProcess(downtime time.Duration) {
	sim := s.sim
	if s.node == nil {
		return
	}
	s.node = nil
	if sim.drawChance(0.4) && sim.claimDataLoss() {
		s.disk, s.residue = disk{}, disk{}
		if sim.drawChance(0.5) {
			s.disk = maps.Clone(s.snapshot)
		}
		sim.logEvent("disk of %s is rolled back to %d entries", s.member.ID, len(s.disk))
	}
	if sim.drawChance(0.5) { // A killed process closes its connections, but a power loss does not.
		for _, other := range sim.servers {
			other.scheduleCall(sim.drawDelay(), func(node *ownership.Node) { node.HandleDisconnect(sim.now, s.member.ID, true) })
		}
	}
	sim.scheduleEvent(downtime, s.startProcess)
}

// damageEntry makes one entry unreadable. The server notices on its next read of the entry.
func (s *server) damageEntry() {
	keys := slices.DeleteFunc(s.disk.listKeys(), isCommitMarker)
	if len(keys) == 0 || !s.sim.claimDataLoss() {
		return
	}
	key := keys[max(s.sim.random.IntN(2*len(keys))-len(keys), 0)]
	if s.sim.drawChance(0.5) {
		key = keys[len(keys)-1]
	}
	s.sim.logEvent("%s loses entry %v", s.member.ID, key)
	delete(s.disk, key)
	delete(s.residue, key)
	s.scheduleCall(s.sim.drawFaultDuration(5*time.Second), func(node *ownership.Node) {
		if _, isRepaired := s.disk[key]; !isRepaired {
			node.HandleDamage(s.sim.now, segmentlog.Key{Stream: streamName, Epoch: key.Epoch, Number: key.Number})
		}
	})
}
