package retry

import "testing"

// All viewers of a restarted cluster are at about the same point of their rotation. If that sends them to directory
// nodes next, their handshakes there take the CPU time of the servers to which they are redirected.
func TestViewerQueuesAtTwoServersWhereverAnOutageEnds(t *testing.T) {
	for failureCount := 6; failureCount < 18; failureCount++ {
		p := newJoiningPolicy(t, "own", "a", "b", "c", "d", "e")
		p.RecordCompletion(0, p.expectAttempt("own", 0), false)
		p.SetStandbys([]string{"near", "far"})
		for range failureCount {
			refused := p.waitForAttempt().Attempt
			p.RecordDial(p.now, refused)
			p.RecordFailure(p.now, refused)
		}
		first := p.waitForAttempt()
		p.connectSilently(first.Attempt)
		if second := p.waitForAttempt().Node; second == first.Node || second != "own" && second != "near" {
			t.Errorf("after %d refused connections the viewer waits at %q and then asks %q, expected its server or first standby", failureCount, first.Node, second)
		}
	}
}
