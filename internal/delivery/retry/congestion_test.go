package retry

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// answerPoll completes poll after latency, and returns the next poll and the dials that have started meanwhile.
// They complete their TCP handshakes only if acceptsDials is true.
func (p *testPolicy) answerPoll(poll AttemptID, latency time.Duration, acceptsDials bool) (next AttemptID, dials []Step[string]) {
	answeredAt := p.now + latency
	for p.GetWakeTime() < answeredAt {
		p.now = max(p.now, p.GetWakeTime())
		if step := p.Advance(p.now); step.Attempt != 0 {
			dials = append(dials, step)
			if p.RecordDial(p.now, step.Attempt); acceptsDials {
				p.RecordConnect(p.now, step.Attempt)
			}
		}
	}
	p.now = answeredAt
	p.RecordHeaders(p.now, poll, Never)
	p.RecordCompletion(p.now, poll, false)
	return p.expectAttempt("own", p.now), dials
}

func TestDialsBehindAQueueDoNotGrowWithItsDuration(t *testing.T) {
	for _, latency := range []time.Duration{3400 * millisecond, 4 * time.Second, 8 * time.Second, 20 * time.Second} {
		p, poll := newServedPolicy(t)
		poll, _ = p.answerPoll(poll, latency, false)
		for index := range 50 {
			var dials []Step[string]
			if poll, dials = p.answerPoll(poll, latency, false); len(dials) > 0 {
				t.Fatalf("latency %v: poll %d has caused %d dials, expected none", latency, index+1, len(dials))
			}
		}
	}
}

func TestResponseInTimeRestoresThePromptResume(t *testing.T) {
	p, poll := newServedPolicy(t)
	poll, _ = p.answerPoll(poll, 8*time.Second, false)
	p.answerPoll(poll, timeouts.SilenceTimeout, false)
	for index, node := range []string{"near", "far", "entry"} {
		p.RecordDial(p.now, p.expectAttempt(node, 8*time.Second+2*timeouts.SilenceTimeout+time.Duration(index)*200*millisecond))
	}
}

func TestSlowServerOnAnIdlePathDoesNotPostponeTheResume(t *testing.T) {
	p, poll := newServedPolicy(t)
	p.answerPoll(poll, 8*time.Second, true)
	p.expectAttempt("near", p.now+timeouts.SilenceTimeout)
}

func TestViewerBehindAQueueStillLeavesAFailedServer(t *testing.T) {
	p, poll := newServedPolicy(t)
	poll, _ = p.answerPoll(poll, 4*time.Second, false)
	p.expectAttempt("near", p.now+timeouts.SilenceTimeout+8*time.Second)
	p.RecordFailure(p.now, poll)
	p.expectInFlight(p.lastID)
}

func TestOnlyTheFirstOfSeveralUnansweredDialsIsHedged(t *testing.T) {
	for acceptsDials, expected := range map[bool][]bool{false: {true, false, false}, true: {true, true, true}} {
		p, poll := newServedPolicy(t)
		_, dials := p.answerPoll(poll, 4*time.Second, acceptsDials)
		var actual []bool
		for _, dial := range dials {
			actual = append(actual, dial.HedgesDial)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("with accepted dials %v: HedgesDial = %v, expected %v", acceptsDials, actual, expected)
		}
	}
}
