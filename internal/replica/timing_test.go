package replica

import (
	"testing"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"a tick is no pause":                                          {Shorter: 2 * tickInterval, Longer: pauseThreshold},
		"a pause is detected before a source is probed":               {Shorter: pauseThreshold, Longer: probedSilence},
		"a source with fresh proofs sends no heartbeat":               {Shorter: timeouts.ProofInterval + batchDelay, Longer: heartbeatInterval},
		"a heartbeat precedes the first probe":                        {Shorter: heartbeatInterval + tickInterval + batchDelay, Longer: probedSilence},
		"a batched proof precedes the first probe":                    {Shorter: maxStatusInterval + batchDelay, Longer: probedSilence},
		"a batched proof keeps a replica current":                     {Shorter: maxReplacedProofAge + timeouts.PathAllowance, Longer: min(minProbeAge, reportedCurrentAge)},
		"a tick visits a replica before its proof is outdated":        {Shorter: silenceTimeout, Longer: min(minProbeAge, reportedCurrentAge)},
		"a source misses two heartbeats before it is replaced":        {Shorter: 2 * heartbeatInterval, Longer: silenceTimeout},
		"a probe is answered before the source is replaced":           {Shorter: probedSilence + timeouts.PathAllowance, Longer: silenceTimeout},
		"a healthy replica is not probed for its proof's age":         {Shorter: timeouts.ProofInterval + 2*timeouts.PathAllowance, Longer: minProbeAge},
		"a probe finds a fresher source before the replica is stale":  {Shorter: maxProbeAge + timeouts.PathAllowance + confirmationDelay, Longer: timeouts.MaxProofAge},
		"a slow source is replaced before its failures are forgotten": {Shorter: stallTimeout + maxTimeoutCount*timeoutIncrement, Longer: failureRetention},
		"a segment stays while it may be delivered":                   {Shorter: timeouts.FreshnessBound, Longer: retentionDuration},
		"a fetch has time for the window after its source":            {Shorter: sourceFetchTimeout + 2*timeouts.PathAllowance, Longer: fetchTimeout},
		"an origin outlasts its window":                               {Shorter: segment.WindowDuration, Longer: originTimeout},
	})
}
