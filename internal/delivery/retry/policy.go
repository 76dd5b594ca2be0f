// Package retry decides when and where a viewer sends its live requests. Policy is a deterministic
// state machine without I/O, which the Go client and the simulator both run.
//
// Its rules:
//  1. A served viewer polls its server. Any other viewer tries its candidates in order.
//  2. An attempt that is overdue stays open, and a second one starts. A third replaces the older,
//     unless only that one has reached its node.
//  3. The first 200 or 204 wins, and cancels the other attempt.
//  4. After retryBudget attempts, each further one waits for a jittered exponential backoff.
//  5. If a silent server answers after all, or other nodes are as silent, the viewer suspects an
//     overload. For some seconds it then keeps its server, and no timeout starts an attempt.
//
// Every instant is an offset from an origin that the caller chooses.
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

const (
	// retryBudget is the number of attempts without a backoff: two in the region, and one outside.
	retryBudget = 3
	// maxBackoffDoublings limits the backoff, which starts at timeouts.ResumeAllowance.
	maxBackoffDoublings = 2
	// handshakeRoundTrips is twice the round trips of a TCP and a TLS 1.3 handshake.
	handshakeRoundTrips = 4
	// maxRefusalCount is the number of consecutive refusals after which a viewer leaves a node.
	maxRefusalCount = 4
	// maxRedirectCount limits the redirects of one attempt.
	maxRedirectCount = 10
)

// state selects the node of the next attempt.
type state uint8

const (
	// stateSearching selects the next candidate: the viewer joins or resumes.
	stateSearching state = iota
	// stateServed selects Policy.node, whose last response was a complete 200 or 204.
	stateServed
	// stateRepeating selects Policy.node, after a refusal or an interruption by the application.
	stateRepeating
	// stateReloading selects Policy.node, whose body was lost. The link may be slow, or the node down.
	stateReloading
)

// AttemptID identifies a request and the redirects that follow it. The zero value is no attempt.
type AttemptID uint64

type attempt[Node comparable] struct {
	id   AttemptID
	node Node
	// mayBeHeld is true if a running server may delay the response until it has a segment.
	mayBeHeld     bool
	isPoll        bool // The attempt began at the viewer's server, which may have moved it.
	isConfirmed   bool // The node's process has completed a TLS handshake or a response on the connection.
	isReceiving   bool // The headers of a 200 or 204 have arrived.
	redirectCount uint8
	startedAt     time.Duration
	progressAt    time.Duration // The start, or the last byte from the node's process.
	minTimeout    time.Duration // After a redirect, at least its duration.
	overdueAt     time.Duration
	bodyDeadline  time.Duration
}

// Step is the result of Policy.Advance.
type Step[Node comparable] struct {
	// Attempt, unless it is zero, must be sent to Node now.
	Attempt AttemptID
	Node    Node
	// IsPoll is true if the attempt follows a complete response of Node, so a connection is open.
	IsPoll bool
	// HasTimeout is true if an attempt at TimedOutNode is overdue or has missed its body deadline.
	HasTimeout   bool
	TimedOutNode Node
}

// Policy is the retry state of one viewer. The zero value of Node must not be a node. A Policy is
// not safe for concurrent use. Its methods ignore an attempt that is not in flight.
type Policy[Node comparable] struct {
	silenceTimeout time.Duration
	random         rand.PCG
	candidates     rotation[Node]

	state state
	// node is the last node that served or refused the viewer.
	node Node
	// attempts are in flight, the older first. An unused element has the zero ID.
	attempts [2]attempt[Node]
	lastID   AttemptID
	// attemptCount is the part of retryBudget that is spent, and backoff the resulting delay.
	attemptCount   int
	backoff        time.Duration
	refillAt       time.Duration // From when response headers restore the budget.
	overloadEndsAt time.Duration
	// bodyOverdueAt is when the lost body of stateReloading would have been overdue.
	bodyOverdueAt time.Duration
	refusalCount  int
	notBefore     time.Duration
	// returnAttemptCount, unless 0, is the attemptCount at which the viewer returns to the node that
	// refused it, because no other node has answered.
	returnAttemptCount int
}

// NewPolicy returns the Policy of a viewer that joins at candidates, which must not be empty. See
// ListCandidates. silenceTimeout is timeouts.SilenceTimeout, or more on a very long path.
func NewPolicy[Node comparable](candidates []Node, silenceTimeout time.Duration, seed uint64) *Policy[Node] {
	return &Policy[Node]{
		silenceTimeout: silenceTimeout, random: *rand.NewPCG(seed, seed),
		candidates: rotation[Node]{entries: candidates}, notBefore: math.MinInt64, refillAt: math.MinInt64, overloadEndsAt: math.MinInt64,
	}
}

// Advance applies the timeouts up to now, and starts at most one attempt. Call it after every
// event, and at GetWakeTime. Then cancel each attempt for which IsInFlight has become false.
func (p *Policy[Node]) Advance(now time.Duration) (step Step[Node]) {
	if body := p.attempts[0]; body.isReceiving && now >= body.bodyDeadline {
		step.HasTimeout, step.TimedOutNode = true, body.node
		p.RecordFailure(now, body.id)
	}
	if now < p.getStartTime() {
		return step
	}
	inFlight := p.listAttempts()
	if len(inFlight) > 0 {
		p.state = stateSearching
	}
	step.Node, step.IsPoll = p.node, p.state == stateServed
	if p.state == stateSearching {
		step.Node = p.selectCandidate()
		if awaitedUntil := p.getAwaitedTime(step.Node, 0); now < awaitedUntil {
			p.notBefore = awaitedUntil
			return step
		}
		p.setAttemptCount(p.attemptCount + 1)
	}
	if len(inFlight) > 0 {
		newest := inFlight[len(inFlight)-1]
		step.HasTimeout, step.TimedOutNode = true, newest.node
		if newest.isConfirmed || newest.redirectCount > 0 || !p.attempts[0].isConfirmed {
			p.attempts[0] = newest
		} else if p.attemptCount >= retryBudget || slices.Index(p.candidates.standbys, step.Node) > 0 {
			p.suspectOverload(now) // This attempt leaves the region, so a further one could tell no more.
		}
	}
	p.lastID++
	started := &p.attempts[min(len(inFlight), 1)]
	*started = attempt[Node]{id: p.lastID, isPoll: step.IsPoll, mayBeHeld: step.IsPoll || p.state == stateRepeating}
	if p.state == stateReloading { // On a slow link, further handshakes would only delay this one.
		started.minTimeout = p.bodyOverdueAt - now
	}
	p.beginRequest(now, started, step.Node)
	step.Attempt, started.isConfirmed = started.id, step.IsPoll
	return step
}

// selectCandidate avoids Policy.node only within the budget, because it may be the only running node.
func (p *Policy[Node]) selectCandidate() Node {
	switch {
	case p.returnAttemptCount > 0 && p.attemptCount == p.returnAttemptCount:
		return p.node
	case p.attemptCount <= retryBudget || p.attemptCount+1 == p.returnAttemptCount:
		return p.candidates.selectNext(p.node, p.attempts[0].node, p.attempts[1].node)
	case p.attemptCount > retryBudget+maxBackoffDoublings && p.attemptCount%2 == 0 && len(p.candidates.standbys) > 0 && len(p.listAttempts()) == 0:
		// Otherwise all viewers are at the few directory nodes when an outage ends, and need a handshake there too.
		return p.candidates.standbys[0]
	default:
		return p.candidates.selectNext(p.attempts[0].node, p.attempts[1].node)
	}
}

// GetWakeTime returns when Advance is due if no event occurs. It can be in the past.
func (p *Policy[Node]) GetWakeTime() time.Duration {
	if body := &p.attempts[0]; body.isReceiving {
		return min(body.bodyDeadline, p.getStartTime())
	}
	return p.getStartTime()
}

// IsInFlight reports whether the attempt has neither ended nor been canceled.
func (p *Policy[Node]) IsInFlight(id AttemptID) bool { return p.findAttempt(id) != nil }

// SetStandbys sets the nodes that a resume tries before the candidates. The Policy keeps the slice.
func (p *Policy[Node]) SetStandbys(standbys []Node) { p.candidates.standbys = standbys }

// CancelAttempts cancels the attempts in flight at the application's request, as for a channel
// switch. A served viewer continues at its server at once.
func (p *Policy[Node]) CancelAttempts(now time.Duration) {
	if p.state == stateServed || p.attempts[0].isReceiving || p.attempts[0].mayBeHeld {
		p.state, p.notBefore = stateRepeating, now
	}
	clear(p.attempts[:])
}

// EndSession cancels the attempts after a final response, such as 404. The next one is a new join.
func (p *Policy[Node]) EndSession(now time.Duration) {
	clear(p.attempts[:])
	var none Node
	p.state, p.node, p.notBefore = stateSearching, none, now+timeouts.ResumeAllowance
	p.candidates, p.returnAttemptCount = rotation[Node]{entries: p.candidates.entries}, 0
	p.setAttemptCount(0)
}

// getStartTime returns the earliest start of another attempt.
func (p *Policy[Node]) getStartTime() time.Duration {
	startAt, inFlight := p.notBefore, p.listAttempts()
	for index := range inFlight {
		startAt = max(startAt, inFlight[index].overdueAt+p.backoff, p.overloadEndsAt)
	}
	return startAt
}

// getAwaitedTime returns until when an attempt other than ignored makes a request to node a duplicate.
func (p *Policy[Node]) getAwaitedTime(node Node, ignored AttemptID) time.Duration {
	awaitedUntil := time.Duration(math.MinInt64)
	for _, other := range p.listAttempts() {
		if other.node == node && other.id != ignored {
			awaitedUntil = max(awaitedUntil, other.progressAt+p.silenceTimeout)
		}
	}
	return awaitedUntil
}

func (p *Policy[Node]) setAttemptCount(attemptCount int) {
	p.attemptCount, p.backoff = attemptCount, 0
	if attemptCount >= retryBudget {
		p.backoff = p.drawDelay(timeouts.ResumeAllowance << min(attemptCount-retryBudget, maxBackoffDoublings))
	}
}

func (p *Policy[Node]) suspectOverload(now time.Duration) {
	p.overloadEndsAt = now + p.drawDelay(timeouts.SlotLease)
}

// drawDelay returns half to all of limit.
func (p *Policy[Node]) drawDelay(limit time.Duration) time.Duration {
	return limit/2 + time.Duration(p.random.Uint64()%uint64(limit/2))
}

func (p *Policy[Node]) beginRequest(now time.Duration, started *attempt[Node], node Node) {
	started.node, started.isConfirmed, started.startedAt, started.progressAt = node, false, now, now
	started.overdueAt = now + p.getResponseTimeout(started)
}

// getResponseTimeout is short for a join or a resume without a TLS handshake: a paused node's
// kernel still accepts connections, so only the response shows that the node is running.
func (p *Policy[Node]) getResponseTimeout(sent *attempt[Node]) time.Duration {
	if sent.mayBeHeld {
		return p.silenceTimeout
	}
	return max(p.getPathAllowance(), sent.minTimeout)
}

func (p *Policy[Node]) getPathAllowance() time.Duration {
	return max(p.silenceTimeout-timeouts.HeaderDeadline, timeouts.PathAllowance)
}

func (p *Policy[Node]) listAttempts() []attempt[Node] {
	count := 0
	for count < len(p.attempts) && p.attempts[count].id != 0 {
		count++
	}
	return p.attempts[:count]
}

func (p *Policy[Node]) findAttempt(id AttemptID) *attempt[Node] {
	for index := range p.listAttempts() {
		if p.attempts[index].id == id {
			return &p.attempts[index]
		}
	}
	return nil
}

// removeAttempt returns false if the attempt is not in flight.
func (p *Policy[Node]) removeAttempt(id AttemptID) (removed attempt[Node], isFound bool) {
	found := p.findAttempt(id)
	if found == nil {
		return removed, false
	}
	removed, *found = *found, p.attempts[1]
	p.attempts[1] = attempt[Node]{}
	return removed, true
}
