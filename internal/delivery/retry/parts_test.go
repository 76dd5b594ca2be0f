package retry

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimeoutOfPartsIsShortOnlyWithoutARecentOne(t *testing.T) {
	const shortTimeout = timeouts.PartHoldTime + timeouts.PathAllowance
	policy := NewPolicy([]string{"a", "b"}, timeouts.SilenceTimeout, 1)
	attempt := policy.Advance(0).Attempt
	expectTimeout := func(now, expected time.Duration) {
		t.Helper()
		policy.SetExpectsParts(now, true)
		if policy.RecordHeaders(now, attempt, Never); policy.GetWakeTime() != now+expected {
			t.Fatalf("timeout at %v = %v, expected %v", now, policy.GetWakeTime()-now, expected)
		}
	}
	expectTimeout(0, shortTimeout)
	if step := policy.Advance(shortTimeout); step.TimedOutNode != "a" {
		t.Fatalf("step = %+v, expected the timeout of a", step)
	}
	attempt = policy.Advance(shortTimeout).Attempt
	expectTimeout(2*time.Second, timeouts.SilenceTimeout)
	expectTimeout(shortTimeout+timeouts.SlotLease, shortTimeout)
}
