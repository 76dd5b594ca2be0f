package delivery

import "bitlark.example/bitlark/internal/placement"

// pendingSwitch is a channel switch, or a rise in bitrate, that has had no 200 or 204 yet. The viewer keeps
// its slot meanwhile, and the server reserves the larger of the two bitrates.
type pendingSwitch struct {
	// replacement is tentative, and is in neither slotTable.slots nor audience.slots.
	replacement *slot
	// addedBps is reserved besides the bitrate of the viewer's slot.
	addedBps int64
}

// The methods of this file require t.mu and the lock of current, which is the viewer's slot.

// beginSwitch makes replacement the pending switch of current, instead of any earlier one, or returns a cause.
func (t *slotTable) beginSwitch(current, replacement *slot) error {
	t.cancelSwitch(current)
	addedBps := max(replacement.bitrateBps-current.bitrateBps, 0)
	if t.exceedsAddressShare(current.address, placement.ViewerDisplaced, addedBps) {
		return causeAddressLimit
	}
	if !t.budget.ChangeBitrate(0, addedBps) {
		return causeFull
	}
	t.addresses.AddUsage(current.address, 0, addedBps)
	replacement.address, replacement.viewerProgress = current.address, current.viewerProgress
	if current.slowStream == replacement.audience.stream {
		replacement.discardEstimate()
	}
	replacement.restartHistory()
	replacement.audience.pendingSwitchCount++
	current.pendingSwitch = pendingSwitch{replacement, addedBps}
	return nil
}

// cancelSwitch ends the pending switch of current, if it has one. That costs credit only if it has claimed a body.
func (t *slotTable) cancelSwitch(current *slot) {
	canceled := current.pendingSwitch.replacement
	if canceled == nil {
		return
	}
	canceled.applyUpdate(func(canceled *slot) {
		canceled.markRemoved()
		if canceled.history.GetHighestNumber() > 0 {
			current.history.MergeCredit(canceled.history)
		}
		if canceled.isRefused {
			current.slowStream = canceled.audience.stream
		}
	})
	t.releasePendingSwitch(current)
}

// completeSwitch replaces current by its pending switch. It also requires the lock of the replacement.
func (t *slotTable) completeSwitch(current *slot) {
	replacement := current.pendingSwitch.replacement
	replacement.history.MergeCredit(current.history)
	replacement.formerServer, replacement.rank = current.formerServer, current.rank
	replacement.audience.admittedCount++
	replacement.hasVideo = replacement.hasVideo || current.hasVideo && replacement.audience.stream == current.audience.stream
	t.budget.ForceBitrate(current.bitrateBps, replacement.bitrateBps)
	t.linkSlot(replacement)
	t.releasePendingSwitch(current)
	t.unlinkSlot(current)
}

func (t *slotTable) releasePendingSwitch(current *slot) {
	released := current.pendingSwitch
	current.pendingSwitch = pendingSwitch{}
	t.budget.ForceBitrate(released.addedBps, 0)
	t.addresses.AddUsage(current.address, 0, -released.addedBps)
	released.replacement.audience.pendingSwitchCount--
	t.removeIfEmpty(released.replacement.audience)
}
