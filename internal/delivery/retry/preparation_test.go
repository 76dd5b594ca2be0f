package retry

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// newPreparedPolicy returns a policy whose poll of time 0 is unanswered, and that has a TLS handshake with "near" at 2.6 s.
func newPreparedPolicy(t *testing.T) (p *testPolicy, poll, resume AttemptID) {
	p = newSecurePolicy(t)
	poll = p.expectAttempt("own", 0)
	resume = p.expectAttempt("near", timeouts.HeaderDeadline)
	p.now += 100 * millisecond
	p.RecordHandshake(p.now, resume, true)
	return p, poll, resume
}

func newSecurePolicy(t *testing.T) *testPolicy {
	p := newJoiningPolicy(t, "own", "entry")
	join := p.expectAttempt("own", 0)
	p.RecordHandshake(0, join, true)
	p.RecordCompletion(0, join, false)
	p.SetStandbys([]string{"near", "far"})
	return p
}

func TestResumeFromAPausedRegionConnectsBeforeThePollIsOverdue(t *testing.T) {
	p := newSecurePolicy(t)
	p.expectAttempt("own", 0)
	for index, node := range []string{"near", "far"} {
		step, expectedStart := p.waitForAttempt(), timeouts.HeaderDeadline+time.Duration(index)*200*millisecond
		if step.Node != node || p.now != expectedStart || step.SendAt != timeouts.SilenceTimeout {
			t.Fatalf("step at %v = %+v, expected %q at %v with SendAt %v", p.now, step, node, expectedStart, timeouts.SilenceTimeout)
		}
		p.connectSilently(step.Attempt)
	}
}

func TestAnswerOfThePollCancelsAPreparedResume(t *testing.T) {
	for name, answer := range map[string]func(p *testPolicy, poll AttemptID){
		"102": func(p *testPolicy, poll AttemptID) { p.RecordProcessing(p.now, poll) },
		"200": func(p *testPolicy, poll AttemptID) { p.RecordHeaders(p.now, poll, Never) },
		"307": func(p *testPolicy, poll AttemptID) { p.RecordRedirect(p.now, poll, "near", true) },
		"503": func(p *testPolicy, poll AttemptID) { p.RecordRefusal(p.now, poll, time.Second, false) },
	} {
		p, poll, resume := newPreparedPolicy(t)
		if answer(p, poll); p.IsInFlight(resume) || p.IsInFlight(poll) == (name == "503") || p.GetWakeTime() <= timeouts.SilenceTimeout {
			t.Errorf("after a %s: resume in flight = %t, poll = %t, wake time = %v; expected only the poll to continue",
				name, p.IsInFlight(resume), p.IsInFlight(poll), p.GetWakeTime())
		}
	}
}

func TestSlowServerCausesOnePreparationInEachSlotLease(t *testing.T) {
	p, poll, _ := newPreparedPolicy(t)
	p.RecordHeaders(p.now, poll, Never)
	p.RecordCompletion(p.now, poll, false)
	polledAt := p.now
	p.expectAttempt("own", polledAt)
	p.expectAttempt("near", polledAt+timeouts.SilenceTimeout)
}

func TestBusyStandbyHasTheRestOfACrashedServersSilenceTimeout(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.now = time.Second
	p.RecordFailure(p.now, poll)
	p.RecordDial(p.now, p.expectAttempt("near", time.Second)) // Its host is lost too.
	p.connectSilently(p.expectAttempt("far", 1200*millisecond))
	p.expectAttempt("own", timeouts.SilenceTimeout)
}
