package peer

import (
	"testing"

	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"a session survives two lost heartbeats":   {Shorter: 3*heartbeatInterval + timeouts.PathAllowance, Longer: silenceTimeout},
		"a running peer is never overdue":          {Shorter: heartbeatAge + checkInterval + 2*timeouts.PathAllowance, Longer: overdueAge},
		"a late probe has time for its answer":     {Shorter: overdueAge + checkInterval + timeouts.PathAllowance, Longer: silenceTimeout},
		"an answer arrives before a probe is due":  {Shorter: heartbeatAge + checkInterval + 2*timeouts.PathAllowance, Longer: probeAge},
		"a handshake has time for its round trips": {Shorter: 4 * timeouts.PathAllowance, Longer: handshakeTimeout},
		"a failed session ends before an idle one": {Shorter: silenceTimeout, Longer: idleTimeout},
	})
}
