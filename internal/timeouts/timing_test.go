package timeouts

import (
	"testing"

	"bitlark.example/bitlark/internal/testkit/timingtest"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"a hold outlasts the wait for the next segment":           {Shorter: SegmentDuration, Longer: HoldTime},
		"a 204 arrives before the viewer leaves its server":       {Shorter: HeaderDeadline + PathAllowance, Longer: SilenceTimeout},
		"a viewer that leaves a server resumes within the bound":  {Shorter: SilenceTimeout + ResumeAllowance, Longer: FreshnessBound},
		"a resume has time for two round trips":                   {Shorter: 2 * PathAllowance, Longer: ResumeAllowance},
		"a segment that is owed arrives before its deadline":      {Shorter: OwedAge + PathAllowance, Longer: BodyDeadline},
		"a healthy proof is fresh enough for a first body":        {Shorter: ProofInterval + 2*PathAllowance, Longer: MaxFirstProofAge},
		"an isolated region evacuates before a replica is stale":  {Shorter: MinEvacuationAge, Longer: MaxProofAge},
		"a stale replica redirects before the deadline of a body": {Shorter: MaxProofAge + PathAllowance, Longer: BodyDeadline},
		"a slot outlasts the longest retry hint":                  {Shorter: SlowLinkRetryDelay + HeaderDeadline, Longer: SlotLease},
		"a reserved slot outlasts the move to it":                 {Shorter: MoveLease + PathAllowance, Longer: SlotLease},
		"a streamed response ends in time for a move":             {Shorter: MaxStreamingTime + HeaderDeadline, Longer: MoveLease},
		"a part arrives before its hold ends":                     {Shorter: PartDuration + PathAllowance, Longer: PartHoldTime},
	})
}
