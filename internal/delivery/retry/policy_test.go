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
		id := p.expectAttempt(node, time.Duration(index)*200*millisecond)
		p.RecordDial(p.now, id)
		p.RecordConnect(p.now+20*millisecond, id)
	}
	p.expectInFlight(2, 3)
	for _, limit := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 4 * time.Second} {
		overdueAt := p.now + 200*millisecond
		id := p.waitForAttempt().Attempt
		if backoff := p.now - overdueAt; backoff < limit/2 || backoff >= limit {
			t.Fatalf("backoff of attempt %d = %v, expected %v to %v", id, backoff, limit/2, limit)
		}
		p.RecordDial(p.now, id)
		p.expectInFlight(id-1, id)
	}
}

func TestHandshakeTimeoutFollowsRoundTrip(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b")
	id := p.expectAttempt("a", 0)
	p.RecordDial(0, id)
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
	p.RecordRedirect(60*millisecond, first, "paused")
	p.RecordDial(60*millisecond, first)
	second := p.expectAttempt("b", 260*millisecond)
	p.RecordRedirect(320*millisecond, second, "paused")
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

func TestThirdAttemptReplacesOlderUnlessOnlyThatIsConnected(t *testing.T) {
	const thirdAt = timeouts.SilenceTimeout + 200*millisecond
	p, poll := newServedPolicy(t)
	p.RecordDial(timeouts.SilenceTimeout, p.expectAttempt("near", timeouts.SilenceTimeout))
	p.expectInFlight(poll, p.expectAttempt("far", thirdAt))

	p, _ = newServedPolicy(t)
	second := p.expectAttempt("near", timeouts.SilenceTimeout)
	p.RecordHandshake(p.now, second, true)
	p.expectInFlight(second, p.expectAttempt("far", 3*timeouts.SilenceTimeout))
}

func TestSuspectedOverloadSuspendsTimeouts(t *testing.T) {
	const thirdAt = timeouts.SilenceTimeout + timeouts.PathAllowance
	for winner, isSuspended := range map[AttemptID]bool{0: true, 2: true, 4: false} {
		p, _ := newServedPolicy(t)
		p.expectAttempt("near", timeouts.SilenceTimeout)
		p.expectAttempt("far", thirdAt)
		if winner != 0 {
			p.RecordHeaders(p.now, winner, Never)
			p.RecordCompletion(p.now, winner, false)
			p.waitForAttempt()
		}
		p.waitForAttempt()
		if delay := p.now - thirdAt; (delay >= timeouts.SlotLease/2) != isSuspended || delay > timeouts.SlotLease {
			t.Errorf("after the response to attempt %d, the next timeout is %v, expected suspension: %v", winner, delay, isSuspended)
		}
	}
}

func TestAnswerOfDistantStandbyEndsSuspicionOfOverload(t *testing.T) {
	const thirdAt, responseTime = timeouts.SilenceTimeout + timeouts.PathAllowance, 450 * millisecond
	reachStandby := func() (*testPolicy, AttemptID) {
		p, _ := newServedPolicy(t)
		p.expectAttempt("near", timeouts.SilenceTimeout)
		id := p.expectAttempt("far", thirdAt)
		p.now += responseTime
		return p, id
	}
	p, id := reachStandby()
	p.RecordRedirect(p.now, id, "farther")
	p.RecordDial(p.now, id)
	p.expectInFlight(id, p.expectAttempt("entry", p.now+responseTime))

	p, id = reachStandby()
	p.RecordRefusal(p.now, id, 0, false)
	p.expectInFlight(p.expectAttempt("entry", p.now+time.Second), p.waitForAttempt().Attempt)
}

func TestMovedViewerWaitsForItsHandshake(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.RecordRedirect(0, poll, "distant")
	p.RecordDial(0, poll)
	p.expectAttempt("near", timeouts.SilenceTimeout)
}

func TestResumeTriesStandbysBeforeEntries(t *testing.T) {
	p, id := newServedPolicy(t)
	for _, node := range []string{"near", "far", "entry"} {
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
	for range retryBudget + maxBackoffDoublings {
		p.RecordFailure(p.now, p.waitForAttempt().Attempt)
	}
	id := p.waitForAttempt().Attempt
	redirectedAt := p.now
	p.RecordRedirect(p.now, id, "busy")
	p.RecordDial(p.now, id)
	if p.waitForAttempt(); p.now-redirectedAt < 6*time.Second || p.now-redirectedAt > 12*time.Second {
		t.Errorf("next attempt started %v after the redirect, expected 6s to 12s", p.now-redirectedAt)
	}
}

func TestLongOutageAlternatesBetweenStandbyAndCandidates(t *testing.T) {
	p := newJoiningPolicy(t, "a", "b", "c", "d", "e", "f")
	p.SetStandbys([]string{"near", "far"})
	for index, expected := range []string{"near", "far", "a", "b", "c", "d", "near", "e", "near", "f"} {
		step := p.waitForAttempt()
		if p.RecordFailure(p.now, step.Attempt); step.Node != expected {
			t.Errorf("node of attempt %d = %q, expected %q", index, step.Node, expected)
		}
	}
}
