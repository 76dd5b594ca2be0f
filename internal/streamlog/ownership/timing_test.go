package ownership

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	const pongTime = pingInterval + timeouts.PathAllowance
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"a tick is no stall": {Shorter: TickInterval + time.Millisecond, Longer: stallThreshold},
		"a stall is detected before a partner is replaced":                    {Shorter: stallThreshold, Longer: silenceTimeout},
		"a running partner answers before its timeout":                        {Shorter: pongTime, Longer: silenceTimeout},
		"an epoch stays confirmed until its partner is replaced":              {Shorter: silenceTimeout + maxDamping, Longer: confirmationLifetime},
		"votes arrive before a pair without a lease stops":                    {Shorter: voterPollDelay + pongTime, Longer: isolationTimeout},
		"the last proof of an isolated pair expires before a forced failover": {Shorter: isolationTimeout + confirmationLifetime, Longer: forcedFailoverDelay},
		"an append is repeated before the backup is replaced":                 {Shorter: appendRetryInterval + timeouts.PathAllowance, Longer: appendTimeout},
		"a backup with a stalled disk hands over before that":                 {Shorter: writeTimeout + timeouts.PathAllowance, Longer: appendTimeout},
		"a prepare is repeated before its answer expires":                     {Shorter: prepareRetryInterval + timeouts.PathAllowance, Longer: preparedLifetime},
		"a near candidate answers before the next is asked":                   {Shorter: timeouts.PathAllowance, Longer: prepareHedgeDelay},
		"a record is read again before the store counts as silent":            {Shorter: recordLifetime, Longer: partitionDelay},
		"a publisher finds a new owner before its broadcast ends":             {Shorter: publisherFailoverTime + DefaultDuration, Longer: resumeGrace},
		"a takeover does not prolong a broadcast's timeout":                   {Shorter: resumeGrace, Longer: broadcastTimeout},
		"a segment leaves the playlists before it expires":                    {Shorter: unlistedFetchTime + DefaultDuration + expiryScanInterval, Longer: unlistMargin},
		"a rendition finds a new owner before it gets a gap":                  {Shorter: publisherFailoverTime, Longer: silentRenditionTimeout},
		"a rendition sends its whole backlog before it gets a gap":            {Shorter: maxBurst + DefaultDuration, Longer: laggingRenditionTimeout},
		"a rendition's lag reaches its timeout before the bound":              {Shorter: laggingRenditionTimeout + 2*time.Second, Longer: maxPendingCount * time.Second},
		"a delay that is no stall cannot make a rendition overdue":            {Shorter: DefaultDuration + saveJitter, Longer: silentRenditionTimeout},
	})
}
