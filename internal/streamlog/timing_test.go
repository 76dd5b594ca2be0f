package streamlog

import (
	"testing"

	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"an owner answers before its caller gives up":                 {Shorter: ownerAnswerTime + submitRetryDelay, Longer: submitTimeout},
		"a forwarded request has time for a round trip":               {Shorter: timeouts.PathAllowance, Longer: forwardTime},
		"the backup is asked for the owner before it is inspected":    {Shorter: ownerCheckDelay + timeouts.PathAllowance, Longer: inspectionDelay},
		"an inspection ends within the request":                       {Shorter: inspectionDelay + metadataTimeout, Longer: submitTimeout},
		"the first holder can answer a read before the next is asked": {Shorter: timeouts.PathAllowance, Longer: readHedgeDelay},
		"a read has time for a lookup and a hedge":                    {Shorter: recordLookupTimeout + readHedgeDelay + timeouts.PathAllowance, Longer: readTimeout},
		"a read is answered by the deadline of its headers":           {Shorter: readTimeout, Longer: timeouts.HeaderDeadline},
	})
}
