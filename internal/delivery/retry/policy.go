package retry

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// Never is an instant that is never reached.
const Never = time.Duration(math.MaxInt64)

// state selects the node of the next attempt.
type state uint8

const (
	// stateSearching selects the next candidate.
	stateSearching state = iota
	// stateServed selects Policy.node, whose last response was a complete 200 or 204.
	stateServed
	// stateRepeating selects Policy.node after any other answer from it.
	stateRepeating
)

// stage is the progress of an attempt at its current node.
type stage uint8

const (
	stageStarted   stage = iota
	stageDialing         // The attempt needs a new connection.
	stageConnected       // Its TCP handshake has completed.
	stageConfirmed       // The node's process has answered on this connection.
	stageReceiving       // The headers of a 200 or 204 have arrived.
)

// AttemptID identifies a request and the redirects that follow it. The zero value is no attempt.
type AttemptID uint64

type attempt[Node comparable] struct {
	id            AttemptID
	node          Node
	state         state // That of the Policy at the start of the attempt.
	redirectCount uint8
	isMoved       bool // The last redirect was a planned move.
	stage         stage
	startedAt     time.Duration // The start of the request to node.
	answeredAt    time.Duration // The last byte from any node's process, or -Never.
	overdueAt     time.Duration // Never once the attempt is overdue.
	abortAt       time.Duration // The deadline of a body or a TCP handshake, or Never.
	// prepareAt is when a poll lets the next attempt start, -Never once it has, or Never. sendAt is Step.SendAt.
	prepareAt, sendAt time.Duration
}

// isQueued reports whether the attempt waits for its node to accept a new connection.
func (a *attempt[Node]) isQueued() bool { return a.stage == stageDialing || a.stage == stageConnected }

// Step is the result of Policy.Advance. At most one of Attempt and TimedOutNode is set.
type Step[Node comparable] struct {
	// Attempt must be sent to Node now.
	Attempt AttemptID
	Node    Node
	// IsPoll is true if the attempt follows a complete response of Node, so a connection is open.
	IsPoll bool
	// ForbidsRedirect is true if the request must have the hop count api.MaxHops.
	ForbidsRedirect bool
	// SkipsHold is true if Node has not answered the canceled attempts, so the request asks for a prompt response.
	SkipsHold bool
	// HedgesDial is true if a TCP handshake without a prompt answer should get a second SYN.
	HedgesDial bool
	// MaxWait is how long Node may take to start a replica for a resume, or 0 for its default. A crash leaves more time than a pause.
	MaxWait time.Duration
	// SendAt is the earliest time of the request itself. A connection may be opened before.
	SendAt time.Duration
	// TimedOutNode has an attempt that has become overdue or has missed a deadline.
	TimedOutNode Node
}

// Policy is the retry state of one viewer. The zero value of Node must not be a node. A Policy is
// not safe for concurrent use. Its methods ignore an attempt that is not in flight.
type Policy[Node comparable] struct {
	silenceTimeout time.Duration
	candidates     rotation[Node]
	budget         budget
	congestion     congestion

	state state
	// node is the last node that answered, or zero if it has failed since. server is the last that sent a 200 or 204.
	node, server Node
	// slotServer is server until that fails, and outlasts EndSession.
	slotServer Node
	// unansweredTime is how long canceled attempts have waited for unansweredNode since any node has answered.
	unansweredNode Node
	unansweredTime time.Duration
	// attempts are in flight, the oldest first.
	attempts  []attempt[Node]
	lastID    AttemptID
	notBefore time.Duration
	// minOverdueAt is the end of the silence timeout of the viewer's server. No attempt is overdue
	// earlier, so a planned move or the retry of a lost body has time for its handshake.
	minOverdueAt time.Duration
	// minHandshakeOverdueAt is what minOverdueAt was when the server's connection broke. A standby that accepts the connection has that time,
	// which a paused server would have taken too. It is probably busy with other resumes, and a second handshake would add to that.
	minHandshakeOverdueAt time.Duration
	refusalCount          int
	firstRefusedAt        time.Duration // Since the last complete response, or Never.
	hasLostBody           bool          // Since the last complete response.
	forbidsRedirect       bool
	longTimeoutUntil      time.Duration
	expectsParts          bool
	hasFailedDial         bool // Since the last TCP handshake.
	// preparesFrom is the start of the first poll to which rule 5 applies. It is Never until a TLS handshake has been reported.
	preparesFrom time.Duration
}

// NewPolicy returns the Policy of a viewer that joins at candidates, which must not be empty. See
// ListCandidates. silenceTimeout is timeouts.SilenceTimeout, or more on a very long path.
func NewPolicy[Node comparable](candidates []Node, silenceTimeout time.Duration, seed uint64) *Policy[Node] {
	return &Policy[Node]{
		silenceTimeout: silenceTimeout, candidates: rotation[Node]{entries: candidates},
		budget:    budget{random: *rand.NewPCG(seed, seed), balance: maxBudget, backoffEndsAt: -Never},
		notBefore: -Never, minOverdueAt: -Never, firstRefusedAt: Never,
		minHandshakeOverdueAt: -Never, preparesFrom: Never, congestion: congestion{overdueDialAt: Never},
	}
}

// Advance applies one timeout or starts one attempt, if any is due. Call it after every event, and
// at GetWakeTime. Then cancel each attempt for which IsInFlight has become false.
func (p *Policy[Node]) Advance(now time.Duration) Step[Node] {
	for index, current := range p.attempts {
		if now >= current.abortAt {
			p.RecordFailure(now, current.id)
			return Step[Node]{TimedOutNode: current.node}
		}
		if now >= current.overdueAt {
			if current.stage == stageDialing {
				p.congestion.overdueDialAt = min(p.congestion.overdueDialAt, current.startedAt)
			}
			if current.stage >= stageConfirmed {
				p.expectsParts, p.longTimeoutUntil = false, now+timeouts.SlotLease
			}
			// The silence of the viewer's server leaves the budget for the resume.
			p.avoidNode(&current)
			if current.state != stateServed && current.overdueAt > p.minOverdueAt && !p.precedesFirstEntry(current.node) {
				p.budget.spendTime(now, p.computeTimeoutCost(now, &current))
			}
			p.attempts[index].overdueAt = Never
			return Step[Node]{TimedOutNode: current.node}
		}
		if now >= current.prepareAt && current.prepareAt != -Never {
			p.avoidNode(&current)
			p.attempts[index].prepareAt, p.minOverdueAt = -Never, now
			p.PostponePreparation(now)
		}
	}
	if now < p.getStartTime() {
		return Step[Node]{}
	}
	started := attempt[Node]{id: p.lastID + 1, node: p.node, state: p.state, answeredAt: -Never, abortAt: Never, sendAt: now}
	if len(p.attempts) > 0 && p.attempts[0].prepareAt == -Never && p.attempts[0].overdueAt != Never {
		started.sendAt = p.attempts[0].overdueAt
	}
	p.state = stateSearching
	if started.state == stateSearching {
		started.node = p.candidates.selectNext(p.budget.hasBackedOff(), p.server, func(node Node) bool {
			return p.getAwaitedTime(node, 0) != -Never
		})
		p.notBefore = p.getAwaitedTime(started.node, 0)
		if now < p.notBefore {
			return Step[Node]{}
		}
		if none := *new(Node); p.node != none {
			p.state = stateRepeating
		}
	}
	p.beginRequest(now, &started)
	if started.state == stateServed {
		started.stage = stageConfirmed
		started.answeredAt = now
		p.minOverdueAt = started.overdueAt
		// A running server has sent its headers by then, and usually 0.4 s earlier. With parts it has no such margin.
		if now >= p.preparesFrom && started.overdueAt >= now+timeouts.SilenceTimeout {
			started.prepareAt = started.overdueAt - timeouts.PathAllowance
		}
	}
	p.lastID++
	p.addAttempt(started)
	return Step[Node]{Attempt: started.id, Node: started.node, IsPoll: started.state == stateServed, ForbidsRedirect: p.forbidsRedirect,
		SkipsHold: started.node == p.unansweredNode, SendAt: started.sendAt, MaxWait: p.computeMaxWait(now), HedgesDial: p.mayHedgeDial()}
}

// computeMaxWait ends a resume's wait no later than if its server had paused instead, with one path allowance for the handshakes.
func (p *Policy[Node]) computeMaxWait(now time.Duration) time.Duration {
	if now >= p.minHandshakeOverdueAt {
		return 0
	}
	return max(p.minHandshakeOverdueAt-now+timeouts.ResumeAllowance-2*p.getPathAllowance(), 0).Truncate(time.Second)
}

// GetWakeTime returns when Advance is due if no event occurs. It can be in the past.
func (p *Policy[Node]) GetWakeTime() time.Duration {
	wakeAt := p.getStartTime()
	for index := range p.attempts {
		wakeAt = min(wakeAt, p.attempts[index].overdueAt, p.attempts[index].abortAt)
		if prepareAt := p.attempts[index].prepareAt; prepareAt != -Never {
			wakeAt = min(wakeAt, prepareAt)
		}
	}
	return wakeAt
}

// IsInFlight reports whether the attempt has neither ended nor been canceled.
func (p *Policy[Node]) IsInFlight(id AttemptID) bool { return p.findAttempt(id) != nil }

// SetStandbys sets the nodes that a resume tries before the candidates. The Policy keeps the slice.
func (p *Policy[Node]) SetStandbys(standbys []Node) { p.candidates.standbys = standbys }

// PostponePreparation exempts the polls of the next timeouts.SlotLease from rule 5.
func (p *Policy[Node]) PostponePreparation(now time.Duration) {
	p.preparesFrom = max(p.preparesFrom, now+timeouts.SlotLease)
}

// SetExpectsParts precedes RecordHeaders. With true, the server is silent for at most timeouts.PartHoldTime during that
// response, and before the headers of the poll that follows it.
//
// The timeout stays long for timeouts.SlotLease after any other. On slow servers a viewer would otherwise change them again and again.
func (p *Policy[Node]) SetExpectsParts(now time.Duration, expectsParts bool) {
	p.expectsParts = expectsParts && now >= p.longTimeoutUntil
}

// getServerTimeout returns the silence timeout of the viewer's server.
func (p *Policy[Node]) getServerTimeout() time.Duration {
	if p.expectsParts {
		return min(timeouts.PartHoldTime+p.getPathAllowance(), p.getSilenceTimeout())
	}
	return p.getSilenceTimeout()
}

// RecordUnansweredTime precedes CancelAttempts. The time for which the last node that answered has been silent counts
// towards the timeout of its next attempt, so an application that cancels each attempt early still leaves a paused
// node. A poll counts only with includesPoll, since a server holds it, and may also need time for a switch.
func (p *Policy[Node]) RecordUnansweredTime(now time.Duration, includesPoll bool) {
	for index := range p.attempts {
		waiting := &p.attempts[index]
		if waiting.node != p.node || waiting.state == stateServed && !includesPoll {
			continue
		}
		if p.unansweredNode != waiting.node {
			p.unansweredNode, p.unansweredTime = waiting.node, 0
		}
		p.unansweredTime += now - max(waiting.startedAt, waiting.answeredAt)
		if p.unansweredTime >= p.getSilenceTimeout()+p.getPathAllowance() {
			p.avoidNode(waiting)
		}
		return
	}
}

// ClearUnansweredTime notes an answer for which no other method is called.
func (p *Policy[Node]) ClearUnansweredTime() { p.unansweredNode, p.unansweredTime = *new(Node), 0 }

// CancelAttempts cancels the attempts in flight at the application's request, as for a channel
// switch. A served viewer continues at its server at once, unless that has failed.
func (p *Policy[Node]) CancelAttempts(now time.Duration) {
	isAtServer := len(p.attempts) > 0 && (p.attempts[0].stage == stageReceiving || p.attempts[0].state != stateSearching)
	if p.hasSlotServer() && p.server == p.slotServer && (p.state == stateServed || isAtServer) {
		p.state = stateRepeating
		p.node = p.server
		p.notBefore = now
	}
	p.attempts, p.minOverdueAt = p.attempts[:0], -Never
}

// hasSlotServer reports whether the last server that sent a 200 or 204 has not failed since.
func (p *Policy[Node]) hasSlotServer() bool { return p.slotServer != *new(Node) }

// HasSlotElsewhere reports whether a server other than node has sent the last 200 or 204, and has not failed since.
func (p *Policy[Node]) HasSlotElsewhere(node Node) bool {
	return p.hasSlotServer() && p.slotServer != node
}

// ReturnToServer cancels the attempts after a switch has failed, whichever node it has reached. The next one
// starts at notBefore, and goes to the server that has the viewer's slot unless that has failed.
func (p *Policy[Node]) ReturnToServer(now, notBefore time.Duration) {
	p.CancelAttempts(now)
	if !p.hasSlotServer() {
		p.notBefore = max(p.notBefore, notBefore)
		return
	}
	p.state = stateRepeating
	p.node = p.slotServer
	p.notBefore = notBefore
	p.refusalCount = 0
	p.forbidsRedirect = false
	p.budget.endBackoff(now)
}

// EndSession cancels the attempts after a final response, such as 404. The next one is a new join.
func (p *Policy[Node]) EndSession(now time.Duration) {
	lastID, slotServer := p.lastID, p.slotServer
	*p = *NewPolicy(p.candidates.entries, p.silenceTimeout, p.budget.random.Uint64())
	p.lastID = lastID
	p.slotServer = slotServer
	p.notBefore = now + timeouts.ResumeAllowance
}

// getStartTime returns the earliest start of another attempt.
func (p *Policy[Node]) getStartTime() time.Duration {
	for index := range p.attempts {
		if p.attempts[index].overdueAt != Never && p.attempts[index].prepareAt != -Never {
			return Never
		}
	}
	if p.state == stateServed {
		return p.notBefore
	}
	return max(p.notBefore, p.budget.backoffEndsAt)
}

// computeTimeoutCost is high if the viewer has no budget and waits in queues only. A further attempt
// would give up a position in one, or cost a handshake for a redirect to another.
func (p *Policy[Node]) computeTimeoutCost(now time.Duration, overdue *attempt[Node]) time.Duration {
	var other attempt[Node]
	for _, candidate := range p.attempts {
		if candidate.id != overdue.id && candidate.isQueued() {
			other = candidate
		}
	}
	canReturn := p.state != stateSearching && (other.redirectCount == 0 || slices.Contains(p.candidates.standbys, p.node))
	switch {
	case !overdue.isQueued() || p.budget.balance >= handshakeCost || canReturn:
		return handshakeCost
	case other.id == 0 || len(p.candidates.standbys) == 0:
		return queueCost
	}
	return 2 * min(max(now-other.startedAt, queueCost), 2*queueCost) // The whole audience is probably resuming.
}

// precedesFirstEntry reports whether the timeout of node, the last standby, would start the first backoff. That waits
// until one entry has been asked, because the standbys are only a few of the running servers.
func (p *Policy[Node]) precedesFirstEntry(node Node) bool {
	standbys := p.candidates.standbys
	return len(standbys) > 0 && standbys[len(standbys)-1] == node && p.budget.balance < handshakeCost && !p.budget.hasBackedOff()
}

// addAttempt postpones the replacement of an attempt that waits in a node's queue until added has a connection.
// The candidates of a failed region would otherwise cost it that position, for a dial that fails at once.
func (p *Policy[Node]) addAttempt(added attempt[Node]) {
	p.removeSurplusAttempt()
	p.attempts = append(p.attempts, added)
	if index := p.findSurplusAttempt(); index >= 0 && p.attempts[index].stage != stageConnected {
		p.removeSurplusAttempt()
	}
}

// findSurplusAttempt returns the index of the attempt that the newest of three replaces, or -1: the oldest, unless it
// has answered last. A poll does not count.
func (p *Policy[Node]) findSurplusAttempt() int {
	index := len(p.attempts) - 3
	if index < 0 || p.attempts[index].state == stateServed {
		return -1
	}
	if p.attempts[index].answeredAt > p.attempts[index+1].answeredAt {
		return index + 1
	}
	return index
}

func (p *Policy[Node]) removeSurplusAttempt() {
	if index := p.findSurplusAttempt(); index >= 0 {
		p.attempts = slices.Delete(p.attempts, index, index+1)
	}
}

// getAwaitedTime returns until when an attempt other than ignored makes a request to node a duplicate.
func (p *Policy[Node]) getAwaitedTime(node Node, ignored AttemptID) time.Duration {
	awaitedUntil := -Never
	for _, other := range p.attempts {
		if other.node == node && other.id != ignored {
			awaitedUntil = max(awaitedUntil, max(other.startedAt, other.answeredAt)+p.getSilenceTimeout())
		}
	}
	return awaitedUntil
}

// avoidNode applies rules 1 and 4 to an attempt that has failed or become overdue.
func (p *Policy[Node]) avoidNode(failed *attempt[Node]) {
	var none Node
	if failed.node == p.slotServer {
		p.slotServer = none
	}
	if failed.node == p.node {
		p.state, p.node = stateSearching, none
	}
	p.forbidsRedirect = p.forbidsRedirect || (failed.redirectCount > 0 && !failed.isMoved && failed.stage < stageConfirmed)
}

func (p *Policy[Node]) findAttempt(id AttemptID) *attempt[Node] {
	for index := range p.attempts {
		if p.attempts[index].id == id {
			return &p.attempts[index]
		}
	}
	return nil
}

// removeAttempt returns false if the attempt is not in flight.
func (p *Policy[Node]) removeAttempt(id AttemptID) (removed attempt[Node], isFound bool) {
	if found := p.findAttempt(id); found != nil {
		removed, isFound = *found, true
		p.attempts = slices.DeleteFunc(p.attempts, func(other attempt[Node]) bool { return other.id == id })
	}
	return removed, isFound
}
