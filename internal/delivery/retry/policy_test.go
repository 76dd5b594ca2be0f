package retry

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

const millisecond = time.Millisecond

// testPolicy is a Policy with a virtual clock.
type testPolicy struct {
	*Policy[string]
	t   *testing.T
	now time.Duration
}

func newJoiningPolicy(t *testing.T, candidates ...string) *testPolicy {
	return &testPolicy{Policy: NewPolicy(candidates, timeouts.SilenceTimeout, 1), t: t}
}

// newServedPolicy returns a policy that has sent a poll to the node "own" at time 0.
func newServedPolicy(t *testing.T) (*testPolicy, AttemptID) {
	p := newJoiningPolicy(t, "own", "entry")
	p.RecordCompletion(0, p.expectAttempt("own", 0), false)
	p.SetStandbys([]string{"near", "far"})
	return p, p.expectAttempt("own", 0)
}

func (p *testPolicy) waitForAttempt() (step Step[string]) {
	for step.Attempt == 0 {
		p.now = max(p.now, p.GetWakeTime())
		step = p.Advance(p.now)
	}
	return step
}

func (p *testPolicy) expectAttempt(node string, at time.Duration) AttemptID {
	p.t.Helper()
	step := p.waitForAttempt()
	if step.Node != node || p.now != at {
		p.t.Fatalf("attempt at node %q at %v, expected %q at %v", step.Node, p.now, node, at)
	}
	return step.Attempt
}

// connectSilently completes only the TCP handshake, as a paused node's kernel does.
func (p *testPolicy) connectSilently(id AttemptID) {
	p.RecordDial(p.now, id)
	p.RecordConnect(p.now+20*millisecond, id)
}

func (p *testPolicy) expectInFlight(expected ...AttemptID) {
	p.t.Helper()
	for id := range p.lastID + 1 {
		if actual := p.IsInFlight(id); actual != slices.Contains(expected, id) {
			p.t.Fatalf("IsInFlight(%d) = %v, expected exactly %v in flight", id, actual, expected)
		}
	}
}

func TestJoinLeavesSilentRegionAndThenBacksOff(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b", "far", "farther")
	for index, node := range []string{"a", "b", "far"} {
		p.connectSilently(p.expectAttempt(node, time.Duration(index)*200*millisecond))
	}
	p.expectInFlight(2, 3)
	p.connectSilently(p.waitForAttempt().Attempt)
	if p.now < 2*time.Second {
		t.Fatalf("the fourth attempt started at %v, expected at least 2s", p.now)
	}
	for range 100 {
		previousAt := p.now
		id := p.waitForAttempt().Attempt
		if interval := p.now - previousAt; interval < 5*time.Second || interval >= 10200*millisecond {
			t.Fatalf("attempt %d started %v after the previous one, expected 5s to 10.2s", id, interval)
		}
		p.connectSilently(id)
		p.expectInFlight(id-1, id)
	}
}

func TestHandshakeTimeoutFollowsRoundTrip(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b")
	id := p.expectAttempt("a", 0)
	p.RecordDial(0, id)
	p.RecordConnect(0, id) // A local proxy.
	p.RecordConnect(150*millisecond, id)
	p.expectAttempt("b", 600*millisecond)
}

func TestOnlyTLSHandshakeConfirmsNode(t *testing.T) {
	for isConfirmed, timeout := range map[bool]time.Duration{true: timeouts.SilenceTimeout, false: timeouts.PathAllowance} {
		p := newJoiningPolicy(t, "a", "b")
		id := p.expectAttempt("a", 0)
		p.RecordDial(0, id)
		p.RecordHandshake(40*millisecond, id, isConfirmed)
		p.expectAttempt("b", 40*millisecond+timeout)
	}
}

func TestHandshakeCancelsOnlyNewerAttempt(t *testing.T) {
	for confirmed, expected := range map[AttemptID][]AttemptID{1: {1}, 2: {1, 2}} {
		p := newJoiningPolicy(t, "a", "b")
		p.RecordDial(0, p.expectAttempt("a", 0))
		p.expectAttempt("b", 200*millisecond)
		p.RecordHandshake(230*millisecond, confirmed, true)
		p.expectInFlight(expected...)
	}
}

func TestRedirectToSilentNodeIsFollowedOnce(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b", "far")
	first := p.expectAttempt("a", 0)
	p.RecordHandshake(40*millisecond, first, true)
	p.RecordRedirect(60*millisecond, first, "paused", false)
	p.RecordDial(60*millisecond, first)
	p.RecordConnect(80*millisecond, first)
	second := p.expectAttempt("b", 260*millisecond)
	p.RecordRedirect(320*millisecond, second, "paused", false)
	p.expectInFlight(first)
}

func TestOnlyCandidateGetsNoEarlyDuplicate(t *testing.T) {
	p := newJoiningPolicy(t, "a")
	p.RecordDial(0, p.expectAttempt("a", 0))
	p.expectAttempt("a", timeouts.SilenceTimeout)
}

func TestSilentPollStaysOpenUntilFirstHeaders(t *testing.T) {
	for _, winner := range []AttemptID{2, 3} {
		p, poll := newServedPolicy(t)
		p.expectInFlight(poll, p.expectAttempt("near", timeouts.SilenceTimeout))
		p.RecordHeaders(p.now, winner, Never)
		p.expectInFlight(winner)
		p.RecordCompletion(p.now, winner, false)
		p.expectAttempt(map[AttemptID]string{2: "own", 3: "near"}[winner], p.now)
	}
}

func TestResumeKeepsItsPollAndItsHandshakesAtBusyStandbys(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.connectSilently(p.expectAttempt("near", timeouts.SilenceTimeout))
	far := p.expectAttempt("far", p.now+200*millisecond)
	p.connectSilently(far)
	third := p.expectAttempt("entry", p.now+200*millisecond)
	p.connectSilently(third)
	p.expectInFlight(poll, far, third)
	if p.waitForAttempt(); p.now < timeouts.SilenceTimeout+2*time.Second {
		t.Errorf("the fourth attempt started at %v, expected at least 2s after the first", p.now)
	}
}

func TestLateAnswerDoesNotDelayTheNextResume(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.expectAttempt("near", timeouts.SilenceTimeout)
	p.expectAttempt("far", p.now+timeouts.PathAllowance)
	p.expectAttempt("entry", p.now+timeouts.PathAllowance)
	p.now += timeouts.PathAllowance
	p.Advance(p.now)
	p.RecordHeaders(p.now, poll, Never)
	p.RecordCompletion(p.now, poll, false)
	p.expectAttempt("own", p.now)
	p.expectAttempt("near", p.now+timeouts.SilenceTimeout)
	p.expectAttempt("far", p.now+timeouts.PathAllowance)
}

func TestInterimResponsePostponesTheResume(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.connectSilently(p.expectAttempt("near", timeouts.SilenceTimeout))
	p.RecordProcessing(p.now, poll)
	p.expectInFlight(poll)
	p.expectAttempt("near", 2*timeouts.SilenceTimeout)
}

func TestThirdAttemptKeepsTheOlderOneIfOnlyThatHasAnswered(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b", "c")
	first := p.expectAttempt("a", 0)
	p.RecordHandshake(0, first, true)
	p.connectSilently(p.expectAttempt("b", timeouts.SilenceTimeout))
	third := p.expectAttempt("c", p.now+200*millisecond)
	p.connectSilently(third)
	p.expectInFlight(first, third)
}

func TestSilentPollDoesNotDelayTheAttemptAfterARefusal(t *testing.T) {
	for _, responseTime := range []time.Duration{450 * millisecond, timeouts.HeaderDeadline} {
		p, _ := newServedPolicy(t)
		p.expectAttempt("near", timeouts.SilenceTimeout)
		id := p.expectAttempt("far", p.now+timeouts.PathAllowance)
		p.now += responseTime
		p.RecordRefusal(p.now, id, 0, false)
		p.expectAttempt("entry", p.now+time.Second)
	}
}

func TestViewerWithoutBudgetStaysWithTheStandbyThatRefusesIt(t *testing.T) {
	p, _ := newServedPolicy(t)
	p.connectSilently(p.expectAttempt("near", timeouts.SilenceTimeout))
	id := p.expectAttempt("far", p.now+200*millisecond)
	p.connectSilently(id)
	p.connectSilently(p.expectAttempt("entry", p.now+200*millisecond))
	p.RecordHandshake(p.now, id, true)
	for range maxRefusalCount - 1 {
		p.RecordRefusal(p.now, id, time.Second, false)
		id = p.expectAttempt("far", p.now+time.Second)
	}
	p.RecordRefusal(p.now, id, time.Second, false)
	p.connectSilently(p.expectAttempt("near", p.now+time.Second))
	overdueAt := p.now + 200*millisecond
	if step := p.waitForAttempt(); step.Node != "far" || p.now-overdueAt > 4*time.Second {
		t.Errorf("attempt at node %q %v after the timeout, expected far within 4s", step.Node, p.now-overdueAt)
	}
}

func TestMovedViewerWaitsForItsHandshake(t *testing.T) {
	for _, isMove := range []bool{true, false} {
		p, poll := newServedPolicy(t)
		p.RecordRedirect(0, poll, "distant", isMove)
		p.RecordDial(0, poll)
		if step := p.waitForAttempt(); step.Node != "near" || p.now != timeouts.SilenceTimeout || step.ForbidsRedirect == isMove {
			t.Errorf("step at %v = %+v, expected the standby after the silence timeout, with redirects allowed: %v", p.now, step, isMove)
		}
	}
}

func TestFailureAfterAMoveLeavesTheBudgetForAllStandbys(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.RecordRedirect(0, poll, "target", false)
	p.RecordHandshake(40*millisecond, poll, true)
	for index, node := range []string{"near", "far", "own"} {
		p.connectSilently(p.expectAttempt(node, timeouts.SilenceTimeout+time.Duration(40+200*index)*millisecond))
	}
}

func TestViewerThatLacksCapacityStopsReconnecting(t *testing.T) {
	p, nodes := newJoiningPolicy(t, "a", "b", "c", "d"), []string{}
	for range 100 {
		step := p.waitForAttempt()
		nodes = append(nodes, step.Node)
		p.RecordRefusal(p.now, step.Attempt, time.Second, true)
	}
	if actual, expected := slices.Compact(nodes), []string{"a", "b", "c"}; !slices.Equal(actual, expected) {
		t.Errorf("refused viewer asked %v, expected %v", actual, expected)
	}
	p.waitForAttempt()
	sentAt := p.now
	if p.waitForAttempt(); p.now-sentAt < timeouts.SilenceTimeout+2*time.Second {
		t.Errorf("refused viewer left a silent node after %v, expected the silence timeout and a backoff", p.now-sentAt)
	}
}

func TestResumeTriesStandbysBeforeEntries(t *testing.T) {
	p, id := newServedPolicy(t)
	for _, node := range []string{"near", "far", "own", "entry"} {
		p.RecordFailure(0, id)
		id = p.expectAttempt(node, 0)
	}
	p.RecordCompletion(0, id, false)
	p.RecordFailure(0, p.expectAttempt("entry", 0))
	p.expectAttempt("near", 0)
}

func TestBodyIsAbandonedAtItsDeadline(t *testing.T) {
	for progressAt, node := range map[time.Duration]string{2400 * millisecond: "own", 0: "near"} {
		p, poll := newServedPolicy(t)
		p.RecordHeaders(0, poll, 2500*millisecond)
		p.RecordProgress(progressAt, poll)
		p.expectInFlight(p.expectAttempt(node, 2500*millisecond))
		p.expectAttempt(map[string]string{"own": "near", "near": "far"}[node], progressAt+timeouts.SilenceTimeout)
	}
}

func TestLostBodyIsRetriedAtOnceDespiteEarlierFailures(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b")
	for range 6 {
		id := p.waitForAttempt().Attempt
		p.RecordFailure(p.now, id)
	}
	id := p.waitForAttempt().Attempt
	p.RecordHeaders(p.now, id, Never)
	p.SetStandbys([]string{"near", "far"})
	for _, node := range []string{"a", "near", "far"} {
		p.RecordFailure(p.now, id)
		id = p.expectAttempt(node, p.now)
	}
}

func TestRetryOfALostBodyIsOverdueWhenTheBodyWouldHaveBeen(t *testing.T) {
	p, id := newServedPolicy(t)
	p.RecordHeaders(0, id, 2*time.Second)
	p.RecordProgress(1500*millisecond, id)
	id = p.expectAttempt("own", 2*time.Second)
	p.RecordDial(p.now, id)
	p.expectAttempt("near", 1500*millisecond+timeouts.SilenceTimeout)
}

func TestBodiesThatAlwaysFailLimitRequestRate(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b")
	for range 120 {
		id := p.waitForAttempt().Attempt
		p.RecordHeaders(p.now, id, Never)
		p.RecordFailure(p.now, id)
	}
	if p.now < 30*time.Second {
		t.Errorf("120 attempts took %v, expected at least 30s", p.now)
	}
}

func TestRefusalDelaysNextAttempt(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b", "c")
	for index := range time.Duration(4) {
		id := p.expectAttempt("a", index*3*time.Second)
		p.RecordRefusal(p.now, id, 3*time.Second, true)
	}
	id := p.expectAttempt("b", 12*time.Second)
	p.RecordRefusal(p.now, id, 0, false)
	p.expectAttempt("c", 13*time.Second)
}

func TestEmptyResponsesLimitPollRateButNotSwitch(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.RecordCompletion(0, poll, true)
	poll = p.expectAttempt("own", timeouts.ProofInterval)
	p.RecordCompletion(p.now, poll, true)
	p.CancelAttempts(p.now)
	p.expectAttempt("own", timeouts.ProofInterval)
}

func TestEntriesAreDrawnByWeight(t *testing.T) {
	servers := []api.EntryServer{{Region: "a", Weight: 1}, {Region: "a", Weight: 3}, {Region: "a", Weight: 6}, {Region: "b", Weight: 90}}
	const drawCount = 20_000
	random, firstCounts := rand.New(rand.NewPCG(1, 2)), [3]float64{}
	for range drawCount {
		drawn := DrawEntries(servers, random)
		if len(drawn) != 3 || drawn[0] == drawn[1] || drawn[2] != 3 {
			t.Fatalf("DrawEntries = %v, expected two distinct indexes of region a and then 3", drawn)
		}
		firstCounts[drawn[0]]++
	}
	for index, count := range firstCounts {
		if actual, expected := count/drawCount, float64(servers[index].Weight)/10; math.Abs(actual-expected) > 0.02 {
			t.Errorf("share of server %d = %.3f, expected %.1f", index, actual, expected)
		}
	}
}

func TestCandidatesReachOtherRegionsEarly(t *testing.T) {
	actual := ListCandidates([]int{-1}, []int{0, 1, 2, 3, 4, 5, 6, 7, 8})
	if expected := []int{-1, 0, 1, 3, 7, 2, 4, 5, 6, 8}; !slices.Equal(actual, expected) {
		t.Errorf("ListCandidates = %v, expected %v", actual, expected)
	}
}

func TestRedirectBeyondBudgetExtendsTimeout(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b")
	for p.now == 0 {
		p.RecordFailure(p.now, p.waitForAttempt().Attempt)
	}
	id := p.waitForAttempt().Attempt
	redirectedAt := p.now
	p.RecordRedirect(p.now, id, "busy", false)
	p.connectSilently(id)
	if p.waitForAttempt(); p.now-redirectedAt < 5*time.Second || p.now-redirectedAt > 10200*millisecond || !p.IsInFlight(id) {
		t.Errorf("next attempt started %v after the redirect, expected 5s to 10.2s and both in flight", p.now-redirectedAt)
	}
}

func TestFailedRedirectForbidsRedirectsUntilANodeAnswers(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b")
	id := p.expectAttempt("a", 0)
	p.RecordRedirect(0, id, "failed", false)
	for _, expected := range []string{"b", "a"} {
		p.RecordFailure(0, id)
		step := p.waitForAttempt()
		if id = step.Attempt; step.Node != expected || !step.ForbidsRedirect {
			t.Fatalf("step = %+v, expected node %q and no redirect", step, expected)
		}
	}
	if p.RecordRefusal(0, id, 0, true); p.waitForAttempt().ForbidsRedirect {
		t.Error("the attempt after a refusal forbids redirects")
	}
}

func TestLongOutageAlternatesBetweenStandbyAndCandidates(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b", "c", "d", "e", "f")
	p.SetStandbys([]string{"near", "far"})
	for index, expected := range []string{"near", "far", "a", "b", "c", "near", "d", "near", "e", "near", "f"} {
		step := p.waitForAttempt()
		if p.RecordFailure(p.now, step.Attempt); step.Node != expected {
			t.Errorf("node of attempt %d = %q, expected %q", index, step.Node, expected)
		}
	}
}

func TestLongOutageMostlyReturnsToTheViewersServer(t *testing.T) {
	p := newJoiningPolicy(t, "own", "a", "b", "c", "d", "e")
	p.RecordCompletion(0, p.expectAttempt("own", 0), false)
	p.SetStandbys([]string{"near", "far"})
	for index, expected := range []string{"own", "near", "far", "own", "a", "b", "own", "near", "own", "c", "own", "near", "own", "d"} {
		step := p.waitForAttempt()
		if p.RecordFailure(p.now, step.Attempt); step.Node != expected {
			t.Errorf("node of attempt %d = %q, expected %q", index, step.Node, expected)
		}
	}
}

func TestResumeKeepsTwoQueuePositionsUntilTheyFail(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.RecordFailure(0, poll)
	for range 3 {
		id := p.waitForAttempt().Attempt
		p.RecordDial(p.now, id) // A full backlog drops the SYN.
	}
	p.now = p.GetWakeTime()
	if p.Advance(p.now); p.GetWakeTime()-p.now < 10*time.Second || p.GetWakeTime()-p.now > 20*time.Second {
		t.Errorf("backoff = %v, expected 10s to 20s", p.GetWakeTime()-p.now)
	}
	p.RecordFailure(p.now, p.lastID-1)
	if p.RecordFailure(p.now, p.lastID); p.GetWakeTime()-p.now > 2*time.Second {
		t.Errorf("backoff without an attempt in flight = %v, expected at most 2s", p.GetWakeTime()-p.now)
	}
}

func TestRepeatedLateResponsesDoNotPostponeTheResume(t *testing.T) {
	p, poll := newServedPolicy(t)
	for range 4 {
		p.now += timeouts.SilenceTimeout + millisecond
		p.RecordHeaders(p.now, poll, Never)
		p.RecordCompletion(p.now, poll, false)
		poll = p.expectAttempt("own", p.now)
	}
	p.expectAttempt("near", p.now+timeouts.SilenceTimeout)
}

func TestLastingRefusalsSlowAllButADisplacedViewerWithoutCapacity(t *testing.T) {
	for _, testCase := range []struct {
		isDisplaced, lacksCapacity bool
		expected                   time.Duration
	}{{false, false, queueCost}, {false, true, queueCost}, {true, false, queueCost}, {true, true, time.Second}} {
		p := newJoiningPolicy(t, "a", "b")
		if testCase.isDisplaced {
			p.RecordCompletion(0, p.waitForAttempt().Attempt, false)
		}
		for p.now < 30*time.Second {
			id := p.waitForAttempt().Attempt
			p.RecordRefusal(p.now, id, time.Second, testCase.lacksCapacity)
		}
		if actual := p.GetWakeTime() - p.now; actual != testCase.expected {
			t.Errorf("%+v: delay after 30s of refusals = %v", testCase, actual)
		}
	}
}

func TestUnansweredDialEndsWhileThePollIsOpen(t *testing.T) {
	p, poll := newServedPolicy(t)
	near := p.expectAttempt("near", timeouts.SilenceTimeout)
	p.connectSilently(near)
	far := p.waitForAttempt().Attempt
	p.connectSilently(far)
	entry := p.waitForAttempt().Attempt
	p.RecordDial(p.now, entry)
	for deadline := p.now + timeouts.SilenceTimeout/2; p.GetWakeTime() <= deadline; p.Advance(p.now) {
		p.expectInFlight(poll, near, far, entry)
		p.now = p.GetWakeTime()
	}
	p.expectInFlight(poll, near, far)
}

func TestLateRefusalKeepsTheViewerAtItsServer(t *testing.T) {
	p, poll := newServedPolicy(t)
	for range 4 {
		p.connectSilently(p.waitForAttempt().Attempt)
	}
	p.now = p.GetWakeTime()
	p.Advance(p.now)
	p.RecordRefusal(p.now, poll, time.Second, false)
	p.expectInFlight(p.expectAttempt("own", p.now+time.Second))
}

func TestFailedDialCostsNoPositionInAQueue(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.RecordFailure(0, poll)
	near := p.expectAttempt("near", 0)
	p.connectSilently(near)
	far := p.expectAttempt("far", timeouts.SilenceTimeout)
	p.connectSilently(far)
	third := p.waitForAttempt().Attempt
	p.RecordDial(p.now, third)
	p.RecordFailure(p.now, third)
	p.expectInFlight(near, far)
	fourth := p.waitForAttempt().Attempt
	p.connectSilently(fourth)
	p.expectInFlight(far, fourth)
}

func TestOnlyACrashLeavesTimeForTheStandbysReplica(t *testing.T) {
	for crashAt, expected := range map[time.Duration]time.Duration{0: 3 * time.Second, 2 * time.Second: time.Second, 2200 * millisecond: 0, Never: 0} {
		p, poll := newServedPolicy(t)
		if crashAt != Never {
			p.now = crashAt
			p.RecordFailure(p.now, poll)
		}
		if step := p.waitForAttempt(); step.Node != "near" || step.MaxWait != expected {
			t.Errorf("step after a crash at %v = %+v, expected the standby with MaxWait %v", crashAt, step, expected)
		}
	}
}
