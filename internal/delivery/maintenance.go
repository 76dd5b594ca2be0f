package delivery

import (
	"maps"
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

const maintenanceInterval = timeouts.ProofInterval

// maintainSlots removes what has expired at now, makes reservations follow the measured bitrates, starts
// planned moves and repeats the notices of lost bodies.
func (s *Service) maintainSlots(now time.Time, round uint64) {
	load, table, lost := s.GetLoad(), s.slots, lostBodies{}
	defer s.announceLostBodies(lost)
	s.expireLostRequests(now)
	hasAdmissionHold, repairBps := s.options.Router.HasWaitingViewers(s.options.Self.Region), s.options.GetRepairBps()
	repair, cpuBacklog := s.sampleRepair(), s.options.Scheduler.GetCPUBacklog()
	isRecovering := s.options.IsRecovering != nil && s.options.IsRecovering()
	table.mu.Lock()
	defer table.mu.Unlock()
	table.budget.UpdateDisplacedDemand(now)
	table.budget.UpdateRestartReserve(now, isRecovering)
	table.budget.ObserveRepair(now, repair)
	table.budget.ObserveCPUBacklog(cpuBacklog)
	if s.options.SampleCPU != nil {
		sample := s.options.SampleCPU()
		sample.RefusedHandshakeCount = s.refusedHandshakeCount.Load()
		table.budget.ObserveCPUUse(now, sample)
	}
	table.budget.ObserveCongestion(s.options.IsCongested())
	s.evictViewers(now)
	maps.DeleteFunc(table.forwards, func(_ uint64, entry forward) bool { return now.After(entry.expiresAt) })
	table.expireReleasedSlots(now)
	table.expireAbsences(now)
	copyBps := s.options.GetCopyBps()
	s.options.Scheduler.SetRequiredRates(copyBps, repair.RequiredBps)
	liveBps, moves := copyBps, moveCandidates{round: round, region: s.options.Self.Region, isDraining: load.Draining}
	moves.allowsReturns = !s.hasNetworkQueue()
	var demand linkDemand
	for _, watching := range table.audiences {
		declaredBps, meanBps, reservedBps := watching.getDeclaredBitrate(), watching.computeMeanBitrate(), watching.computeReservedBitrate()
		requiredBps := watching.computeRequiredBitrate()
		watching.sampledViewerCount.Store(int32(len(watching.slots)))
		watched := table.newWatchTimeSum(now, watching.stream)
		for visited := range watching.slots {
			visited.mu.Lock()
			table.countWatchTime(&watched, visited)
			if table.removeIfExpired(now, visited) {
				s.metrics.expiredSlots.Inc()
			} else if visited.lease.IsMoving(now) {
				moves.movingBps += visited.bitrateBps
			} else if visited.isValid() {
				if visited.grantedBps < declaredBps {
					table.raiseSlot(visited, declaredBps, reservedBps, requiredBps)
				} else {
					visited.grantedBps = declaredBps
					if visited.bitrateBps < reservedBps || visited.bitrateBps > reservedBps && !visited.kept.isActive(now) {
						table.resizeSlot(visited, meanBps, reservedBps)
					}
				}
				demand.addSlot(visited, declaredBps, requiredBps)
			}
			lost.addSlot(visited)
			moves.addSlot(now, visited)
			visited.mu.Unlock()
		}
		watched.flushSum()
		liveBps += int64(len(watching.slots)) * declaredBps
	}
	table.sampledAt = now
	s.options.Scheduler.SetReservedRates(liveBps, repairBps)
	demand.shedExcess(s.options.Self.CapacityBps, copyBps)
	excessBps := table.budget.GetExcessBps() + demand.unreservedBps - moves.movingBps
	if load.Draining {
		excessBps = load.ViewerBps + 1
	} else if hasAdmissionHold { // Viewers without a slot need the capacity more.
		excessBps = 0
	}
	table.budget.SetCatchUpBps(moves.backlog.extraBps)
	// A move costs a handshake, so a server that lacks CPU time starts only those of its own drain, unless the others have time.
	if load.Draining || !s.options.IsCongested() || s.isSlow() {
		s.startMoves(now, &moves, excessBps)
		s.moveLatePlayers(now, &moves.backlog)
	}
}

// resizeSlot makes resized reserve reservedBps. Above meanBps that needs free capacity, or one stream's longer
// segments would take the link from the viewers of others. It requires t.mu and the lock of resized.
func (t *slotTable) resizeSlot(resized *slot, meanBps, reservedBps int64) {
	if reservedBps-resized.bitrateBps > t.budget.GetFreeBps(placement.ViewerNew) {
		reservedBps = max(resized.bitrateBps, meanBps)
	}
	t.budget.ForceBitrate(resized.bitrateBps, reservedBps)
	t.addresses.AddUsage(resized.address, 0, reservedBps-resized.bitrateBps)
	resized.bitrateBps = reservedBps
}

// removeIfExpired also cancels a pending switch whose requests have ended. It requires t.mu and the lock of candidate.
func (t *slotTable) removeIfExpired(now time.Time, candidate *slot) bool {
	if replacement := candidate.pendingSwitch.replacement; replacement != nil {
		var hasRequests bool
		replacement.applyUpdate(func(pending *slot) { hasRequests = pending.lease.HasRequests() })
		if hasRequests {
			return false
		}
		t.cancelSwitch(candidate)
	}
	isExpired := candidate.lease.GetState(now) == admission.LeaseExpired
	if isExpired {
		t.beginAbsence(now, candidate)
		t.removeSlot(candidate)
	}
	return isExpired
}
