package ownership_test

import (
	"flag"
	"slices"
	"testing"
)

// The model abstracts the protocol to three servers and a few numbers, and visits every reachable
// state. It has no time: any server may seal at any moment, and any message may arrive late or
// never. The content of a segment is the epoch that assigned it.

var (
	modelEpochs   = flag.Int("model-epochs", 3, "number of epochs in the exhaustive model, at most 4")
	modelRestarts = flag.Int("model-restarts", 1, "number of restarts in the exhaustive model")
)

const (
	modelServers   = 3
	maxModelEpoch  = 4
	maxModelNumber = 3
	// modelReservedLimit is the highest number that may be assigned before a forced failover.
	modelReservedLimit = 2
)

type modelRule int

const (
	noRule modelRule = iota
	ruleSealBeforeSwap
	ruleKeepTail
	ruleCopyBeforeSwap
	ruleOwnerWritesFirst
	ruleNoRoleAfterRestart
	ruleReadBothTails
	ruleForcedFailover
	ruleFence
	ruleCheckpointOnDisk
)

// entrySet is a set of (epoch, number) pairs.
type entrySet uint16

func newEntrySet(epoch, number uint8) entrySet { return 1 << ((epoch-1)*maxModelNumber + number - 1) }

type modelEpoch struct {
	holders   [2]uint8 // The owner, then the backup.
	restarted [2]bool
	// The epoch assigns numbers from first. Once it is closed, it has assigned those up to last.
	first, last uint8
}

type modelServer struct {
	disk entrySet
	// The fields below are lost in a restart.
	epoch, tail uint8 // epoch is 0 without a role.
	sealed      bool
	// A takeover closes epoch closing at closingTail. Its partner is prepared once isPrepared.
	closing, closingTail, partner uint8
	isPrepared, partnerRestarted  bool
	isForcedFailover              bool
}

type modelState struct {
	epochs       [maxModelEpoch + 1]modelEpoch
	epoch        uint8
	servers      [modelServers]modelServer
	sent, acked  entrySet
	exposed      [maxModelNumber + 1]uint8 // The content that clients have seen, by number.
	restartCount uint8
	// hasLostDisk is true from a disk loss until repair has restored two copies.
	hasLostDisk bool
	// hasLostTwoDisks is true after a second loss. Saved segments may then be gone.
	hasLostTwoDisks bool
	hasTwoContents  bool
	// lostEpoch is the first epoch that an undetected rollback of the record has lost, or 0.
	lostEpoch uint8
}

func (m *modelState) exposeEntry(epoch, number uint8) {
	m.hasTwoContents = m.hasTwoContents || (m.exposed[number] != 0 && m.exposed[number] != epoch)
	m.exposed[number] = epoch
}

// listClosed returns the entries that the record names as saved.
func (m *modelState) listClosed() (closed entrySet) {
	for epoch := uint8(1); epoch < m.epoch; epoch++ {
		for number := m.epochs[epoch].first; number <= m.epochs[epoch].last; number++ {
			closed |= newEntrySet(epoch, number)
		}
	}
	return closed
}

func (m *modelState) findViolation() string {
	if m.hasTwoContents {
		return "two contents"
	}
	if m.lostEpoch != 0 && !m.hasLostTwoDisks && slices.Max(m.exposed[:]) >= m.lostEpoch {
		return "a usable record lacks the epoch of an exposed segment"
	}
	for number := uint8(1); number <= maxModelNumber && !m.hasLostTwoDisks; number++ {
		if m.exposed[number] == 0 {
			continue
		}
		entry := newEntrySet(m.exposed[number], number)
		if m.exposed[number] < m.epoch && m.listClosed()&entry == 0 {
			return "an exposed segment is not in the record"
		}
		if (m.servers[0].disk|m.servers[1].disk|m.servers[2].disk)&entry == 0 {
			return "an exposed segment is on no disk"
		}
	}
	return ""
}

// model enumerates the steps of the protocol without the rule removed.
type model struct {
	removed     modelRule
	maxRestarts int
	visit       func(modelState)
}

func (p model) takeStep(m modelState, isEnabled bool, apply func(m *modelState)) {
	if isEnabled {
		apply(&m)
		p.visit(m)
	}
}

func (p model) takeSaveSteps(m modelState, id uint8) {
	s := m.servers[id]
	number := s.tail + 1
	if s.epoch == 0 || number > maxModelNumber || (number > modelReservedLimit && m.epochs[s.epoch].first <= modelReservedLimit) {
		return
	}
	entry := newEntrySet(s.epoch, number)
	if m.epochs[s.epoch].holders[0] != id {
		p.takeStep(m, !s.sealed && m.sent&entry != 0, func(m *modelState) {
			m.servers[id].disk, m.servers[id].tail, m.acked = s.disk|entry, number, m.acked|entry
			m.exposeEntry(s.epoch, number)
		})
		return
	}
	p.takeStep(m, !s.sealed, func(m *modelState) { m.servers[id].disk |= entry })
	p.takeStep(m, !s.sealed && (s.disk&entry != 0 || p.removed == ruleOwnerWritesFirst), func(m *modelState) { m.sent |= entry })
	p.takeStep(m, m.acked&entry != 0, func(m *modelState) { m.servers[id].tail = number })
}

func (p model) takeTakeoverSteps(m modelState, id uint8) {
	s, current := m.servers[id], m.epochs[m.epoch]
	p.takeStep(m, s.epoch != 0 && s.closing == 0 && int(s.epoch) < *modelEpochs, func(m *modelState) {
		tail := s.tail
		if m.epochs[s.epoch].holders[0] == id && tail < maxModelNumber && m.sent&newEntrySet(s.epoch, tail+1) != 0 && p.removed != ruleKeepTail {
			tail++
		}
		m.servers[id].sealed, m.servers[id].closing, m.servers[id].closingTail = p.removed != ruleSealBeforeSwap, s.epoch, tail
	})

	// A restarted holder reads both disks and copies the longer tail to its own.
	isObserved := current.restarted[0] && current.restarted[1]
	observed := m.servers[current.holders[0]].disk | m.servers[current.holders[1]].disk
	if p.removed == ruleReadBothTails {
		isObserved, observed = true, s.disk
	}
	isRestartedHolder := (current.holders[0] == id && current.restarted[0]) || (current.holders[1] == id && current.restarted[1])
	p.takeStep(m, isRestartedHolder && isObserved && s.epoch == 0 && s.closing == 0 && int(m.epoch) < *modelEpochs, func(m *modelState) {
		server := &m.servers[id]
		server.closing, server.closingTail, server.isForcedFailover = m.epoch, current.first-1, p.removed != ruleForcedFailover
		for number := current.first; number <= maxModelNumber; number++ {
			if observed&newEntrySet(m.epoch, number) != 0 {
				server.closingTail = number
			}
		}
		server.disk |= m.getTailEntry(*server)
	})

	for partner := range uint8(modelServers) {
		p.takeStep(m, s.closing != 0 && !s.isPrepared && partner != id, func(m *modelState) {
			m.servers[id].isPrepared, m.servers[id].partner = true, partner
			if s.closingTail > s.tail && p.removed != ruleCopyBeforeSwap {
				m.servers[partner].disk |= m.getTailEntry(s)
			}
		})
	}
	p.takeStep(m, s.isPrepared && s.closing == m.epoch, func(m *modelState) {
		m.epochs[m.epoch].last = s.closingTail
		m.epoch++
		next := modelEpoch{holders: [2]uint8{id, s.partner}, restarted: [2]bool{false, s.partnerRestarted}, first: s.closingTail + 1}
		if s.isForcedFailover {
			next.first = modelReservedLimit + 1
			if current.first > modelReservedLimit {
				next.first = maxModelNumber + 1
			}
		}
		m.epochs[m.epoch] = next
	})
}

func (m *modelState) getTailEntry(s modelServer) entrySet {
	if s.closingTail < m.epochs[s.closing].first {
		return 0
	}
	return newEntrySet(s.closing, s.closingTail)
}

func (p model) takeRecordSteps(m modelState, id uint8) {
	s, current, closed := m.servers[id], m.epochs[m.epoch], m.listClosed()
	for position, holder := range current.holders {
		mayHold := holder == id && (!current.restarted[position] || p.removed == ruleNoRoleAfterRestart)
		p.takeStep(m, mayHold && s.epoch != m.epoch, func(m *modelState) {
			m.servers[id] = modelServer{disk: s.disk, epoch: m.epoch, tail: current.first - 1}
			for epoch := uint8(1); epoch < m.epoch; epoch++ {
				for number := m.epochs[epoch].first; number <= m.epochs[epoch].last; number++ {
					if s.disk&newEntrySet(epoch, number) != 0 {
						m.exposeEntry(epoch, number)
					}
				}
			}
		})
	}
	for _, source := range m.servers {
		missing := closed & source.disk &^ s.disk
		p.takeStep(m, s.epoch == m.epoch && missing != 0, func(m *modelState) { m.servers[id].disk |= missing & -missing })
	}
	owner, backup := m.servers[current.holders[0]], m.servers[current.holders[1]]
	isRepaired := owner.epoch == m.epoch && backup.epoch == m.epoch && owner.closing == 0 && backup.closing == 0 &&
		closed&^(owner.disk&backup.disk) == 0
	p.takeStep(m, m.hasLostDisk && isRepaired && !current.restarted[0] && !current.restarted[1], func(m *modelState) { m.hasLostDisk = false })
}

// takeRestartSteps restarts a server with its disk intact, without its newest entry, or empty.
func (p model) takeRestartSteps(m modelState, id uint8) {
	intact := m.servers[id].disk
	rolledBack := intact
	for bit := entrySet(1); bit != 0; bit <<= 1 {
		if intact&bit != 0 {
			rolledBack = intact &^ bit
		}
	}
	for _, disk := range []entrySet{intact, rolledBack, 0} {
		p.takeStep(m, int(m.restartCount) < p.maxRestarts, func(m *modelState) {
			m.restartCount++
			m.servers[id] = modelServer{disk: disk}
			if disk != intact {
				m.hasLostTwoDisks, m.hasLostDisk = m.hasLostTwoDisks || m.hasLostDisk, true
			}
			for position, holder := range m.epochs[m.epoch].holders {
				m.epochs[m.epoch].restarted[position] = m.epochs[m.epoch].restarted[position] || holder == id
			}
			for other, s := range m.servers {
				m.servers[other].partnerRestarted = s.partnerRestarted || (s.isPrepared && s.partner == id)
			}
		})
	}
}

// takeRollbackSteps removes the newest epochs, or all, from the record. A server detects that if it
// holds a lost epoch or stores an entry of one. Its fence only disables steps, so it needs no state.
func (p model) takeRollbackSteps(m modelState) {
	for lostEpoch := uint8(1); lostEpoch <= m.epoch; lostEpoch++ {
		isFenced := p.removed != ruleFence && slices.ContainsFunc(m.servers[:], func(s modelServer) bool {
			return s.epoch >= lostEpoch || (s.disk >= newEntrySet(lostEpoch, 1) && p.removed != ruleCheckpointOnDisk)
		})
		p.takeStep(m, !isFenced, func(m *modelState) { m.lostEpoch = lostEpoch })
	}
}

// searchModel returns the number of visited states, and the first violation or "".
func searchModel(removed modelRule, maxRestarts int) (stateCount int, violation string) {
	initial := modelState{epoch: 1}
	initial.epochs[1] = modelEpoch{holders: [2]uint8{0, 1}, first: 1}
	visited, queue := map[modelState]bool{initial: true}, []modelState{initial}
	p := model{removed: removed, maxRestarts: maxRestarts, visit: func(next modelState) {
		if !visited[next] {
			visited[next], queue = true, append(queue, next)
		}
	}}
	for ; len(queue) > 0; queue = queue[1:] {
		m := queue[0]
		if violation := m.findViolation(); violation != "" {
			return len(visited), violation
		}
		if m.lostEpoch != 0 { // No server has a trace of the lost epochs, so the state equals an earlier one.
			continue
		}
		p.takeRollbackSteps(m)
		for id := range uint8(modelServers) {
			p.takeSaveSteps(m, id)
			p.takeTakeoverSteps(m, id)
			p.takeRecordSteps(m, id)
			p.takeRestartSteps(m, id)
		}
	}
	return len(visited), ""
}

func TestModelHasNoViolation(t *testing.T) {
	stateCount, violation := searchModel(noRule, *modelRestarts)
	if violation != "" {
		t.Fatalf("violation after %d states: %s", stateCount, violation)
	}
	t.Logf("%d states", stateCount)
}

func TestModelDetectsRemovedSafetyRules(t *testing.T) {
	for name, rule := range map[string]modelRule{
		"seal before the swap": ruleSealBeforeSwap, "keep the unacknowledged tail": ruleKeepTail,
		"copy the tail before the swap": ruleCopyBeforeSwap, "write on the owner first": ruleOwnerWritesFirst,
		"no role after a restart": ruleNoRoleAfterRestart, "never trust one restarted holder": ruleReadBothTails, "jump above the reserved limit": ruleForcedFailover,
		"fence a rolled-back record": ruleFence, "store the checkpoint with each segment": ruleCheckpointOnDisk,
	} {
		t.Run(name, func(t *testing.T) {
			stateCount, violation := searchModel(rule, 2)
			if violation == "" {
				t.Fatalf("no violation in %d states, expected one", stateCount)
			}
			t.Logf("%s, after %d states", violation, stateCount)
		})
	}
}
