package ownership_test

import "testing"

// The model of a cold start has two histories of one stream, which share the pair of the copied record and its open segment 1.
// The first history is lost. Neither knows anything of the other, so the model has no pause, partition or connection.
// A forced failover from the copied record is the isolation of both holders. That record's broadcast may have ended.

const (
	// historyReservedLimit is the reservation of the copied record, and historyMinimum the cold-start minimum.
	historyReservedLimit = 2
	historyMinimum       = 5
	maxHistoryNumber     = 7
	// The publisher's segment 1 has historyPartCount parts, of which the first is saved before the copy.
	historyPartCount = 3
)

type coldStartRule int

const (
	noColdStartRule coldStartRule = iota
	ruleJumpWithoutPartner
	ruleJumpWithoutSeal
	ruleJumpToReserve
	ruleJumpToStart
	ruleBeginNoNumberBeforeJump
	ruleCloseNothingBeforeJump
	ruleKeepDeferredJump
)

// pairState is the current epoch of one history.
type pairState struct {
	// isOriginal is true while the pair is that of the copied record.
	isOriginal, isJumpDeferred, hasEnded bool
	// partCount is that of the open segment 1, or 0 once that is closed or abandoned.
	partCount, nextNumber, reservedLimit uint8
}

type historyState struct {
	pair pairState
	// copied is the original pair at the end of its epoch in the lost history, if hasLeftCopy.
	copied                                  pairState
	hasLeftCopy, hasSealedHolder            bool
	isAfterColdStart, hasOutlastedColdStart bool
	// hasSkippedParts is true once the publisher has given up on segment 1. It sends no part of that afterwards.
	hasSkippedParts bool
	// contents has the part count of segment 1, and for other numbers the history that has saved them.
	contents       [maxHistoryNumber + 1]uint8
	hasTwoContents bool
}

func (h *historyState) saveContent(number, content uint8) {
	h.hasTwoContents = h.hasTwoContents || (h.contents[number] != 0 && h.contents[number] != content)
	h.contents[number] = content
}

func (h *historyState) jumpAbove(limit uint8) {
	first := max(h.pair.nextNumber, limit+1)
	h.pair = pairState{nextNumber: first, reservedLimit: first, hasEnded: h.pair.hasEnded}
}

// requireJump is grantNumbers for an epoch that must jump.
func (h *historyState) requireJump() {
	switch {
	case h.pair.nextNumber > historyMinimum:
	case h.pair.partCount > 0:
		h.pair.isJumpDeferred = true
	default:
		h.jumpAbove(historyMinimum)
	}
}

// leaveEpoch ends the current epoch with the seal of one holder, or without a seal.
func (h *historyState) leaveEpoch(isSealed bool) {
	if !h.hasLeftCopy && !h.isAfterColdStart {
		h.copied, h.hasLeftCopy, h.hasSealedHolder = h.pair, true, isSealed
	}
	h.pair.isOriginal = false
}

// listHistorySteps returns the successors of h in the protocol without the rule removed.
func listHistorySteps(h historyState, removed coldStartRule) (successors []historyState) {
	takeStep := func(isEnabled bool, apply func(h *historyState)) {
		if next := h; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	pair, highestNumber, content := h.pair, uint8(historyMinimum), uint8(1)
	if h.isAfterColdStart {
		highestNumber, content = maxHistoryNumber, 2
	}
	canSave := !pair.isOriginal || !h.hasSealedHolder
	takeStep(canSave && pair.partCount > 0 && !h.hasSkippedParts, func(h *historyState) {
		if h.pair.partCount++; h.pair.partCount == historyPartCount {
			h.saveContent(1, historyPartCount)
			h.pair.partCount = 0
		}
	})
	takeStep(canSave && pair.partCount > 0 && (!pair.isJumpDeferred || removed == ruleCloseNothingBeforeJump), func(h *historyState) {
		h.saveContent(1, pair.partCount)
		h.pair.partCount, h.hasSkippedParts = 0, true
	})
	mayBegin := pair.partCount == 0 && !pair.hasEnded && (!pair.isJumpDeferred || removed == ruleBeginNoNumberBeforeJump)
	takeStep(canSave && mayBegin && pair.nextNumber <= min(pair.reservedLimit, highestNumber), func(h *historyState) {
		h.saveContent(pair.nextNumber, content)
		h.pair.nextNumber++
	})
	// The owner of the original pair would detect the loss of its own extension.
	takeStep(!pair.hasEnded && pair.reservedLimit < highestNumber && (!pair.isOriginal || h.isAfterColdStart), func(h *historyState) {
		if h.isAfterColdStart && pair.nextNumber <= historyMinimum && removed != ruleJumpToReserve {
			h.jumpAbove(historyMinimum)
		} else {
			h.pair.reservedLimit++
		}
	})
	takeStep(canSave && pair.partCount == 0, func(h *historyState) { // The broadcast ends, or the next one starts.
		if !h.isAfterColdStart {
			h.leaveEpoch(true)
		}
		if h.pair.hasEnded = !pair.hasEnded; pair.hasEnded && h.isAfterColdStart && removed != ruleJumpToStart {
			h.requireJump()
		}
	})
	takeStep(pair.isJumpDeferred && canSave, func(h *historyState) { h.jumpAbove(historyMinimum) })
	takeStep(h.isAfterColdStart && pair.isOriginal && canSave, func(h *historyState) { h.hasOutlastedColdStart = true })
	takeStep(true, func(h *historyState) { // A holder replaces its partner.
		h.leaveEpoch(true)
		h.pair.isJumpDeferred = pair.isJumpDeferred && removed != ruleKeepDeferredJump
		if h.isAfterColdStart && pair.isOriginal && !h.hasOutlastedColdStart && removed != ruleJumpWithoutPartner {
			h.requireJump()
		}
	})
	takeStep(pair.reservedLimit < highestNumber, func(h *historyState) { // A forced failover.
		h.leaveEpoch(false)
		if !pair.hasEnded {
			h.jumpAbove(pair.reservedLimit)
		}
		if h.isAfterColdStart && removed != ruleJumpWithoutSeal {
			h.jumpAbove(historyMinimum)
		}
	})
	takeStep(!h.isAfterColdStart, func(h *historyState) {
		if h.isAfterColdStart = true; h.hasLeftCopy {
			h.pair = h.copied
		}
	})
	return successors
}

func searchHistories(removed coldStartRule) (stateCount int, hasTwoContents bool) {
	initial := historyState{pair: pairState{isOriginal: true, partCount: 1, nextNumber: 2, reservedLimit: historyReservedLimit}}
	ended := initial
	ended.pair.partCount, ended.pair.hasEnded = 0, true
	visited := map[historyState]bool{initial: true, ended: true}
	for queue := []historyState{initial, ended}; len(queue) > 0; queue = queue[1:] {
		if queue[0].hasTwoContents {
			return len(visited), true
		}
		for _, next := range listHistorySteps(queue[0], removed) {
			if !visited[next] {
				visited[next], queue = true, append(queue, next)
			}
		}
	}
	return len(visited), false
}

func TestModelOfAColdStartReusesNoNumber(t *testing.T) {
	stateCount, hasTwoContents := searchHistories(noColdStartRule)
	if hasTwoContents {
		t.Fatalf("a number has two contents after %d states", stateCount)
	}
	t.Logf("%d states", stateCount)
}

func TestModelOfAColdStartDetectsRemovedSafetyRules(t *testing.T) {
	for name, rule := range map[string]coldStartRule{
		"jump without the partner": ruleJumpWithoutPartner, "jump without a seal": ruleJumpWithoutSeal, "jump to reserve": ruleJumpToReserve,
		"begin no number before the jump": ruleBeginNoNumberBeforeJump, "close nothing before the jump": ruleCloseNothingBeforeJump,
		"keep a deferred jump": ruleKeepDeferredJump, "jump to start": ruleJumpToStart,
	} {
		if stateCount, hasTwoContents := searchHistories(rule); !hasTwoContents {
			t.Errorf("without the rule %q: no violation in %d states, expected one", name, stateCount)
		}
	}
}
