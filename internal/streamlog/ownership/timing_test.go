package ownership

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	const pongTime = pingInterval + timeouts.PathAllowance
	for reason, pair := range map[string]struct{ shorter, longer time.Duration }{
		"a tick is no stall": {TickInterval + time.Millisecond, stallThreshold},
		"a stall is detected before a partner is replaced":                    {stallThreshold, silenceTimeout},
		"a running partner answers before its timeout":                        {pongTime, silenceTimeout},
		"an epoch stays confirmed until its partner is replaced":              {silenceTimeout + maxDamping, confirmationLifetime},
		"votes arrive before a pair without a lease stops":                    {voterPollDelay + pongTime, isolationTimeout},
		"the last proof of an isolated pair expires before a forced failover": {isolationTimeout + confirmationLifetime, forcedFailoverDelay},
		"an append is repeated before the backup is replaced":                 {appendRetryInterval + timeouts.PathAllowance, appendTimeout},
		"a backup with a stalled disk hands over before that":                 {writeTimeout + timeouts.PathAllowance, appendTimeout},
		"a prepare is repeated before its answer expires":                     {prepareRetryInterval + timeouts.PathAllowance, preparedLifetime},
		"a near candidate answers before the next is asked":                   {timeouts.PathAllowance, prepareHedgeDelay},
		"a record is read again before the store counts as silent":            {recordLifetime, partitionDelay},
		"a publisher finds a new owner before its broadcast ends":             {publisherFailoverTime + DefaultDuration, resumeGrace},
		"a takeover does not prolong a broadcast's timeout":                   {resumeGrace, broadcastTimeout},
		"a segment leaves the playlists before it expires":                    {unlistedFetchTime + DefaultDuration + expiryScanInterval, unlistMargin},
		"a rendition finds a new owner before it gets a gap":                  {publisherFailoverTime, silentRenditionTimeout},
		"a rendition sends its whole backlog before it gets a gap":            {maxBurst + DefaultDuration, laggingRenditionTimeout},
		"a rendition's lag reaches its timeout before the bound":              {laggingRenditionTimeout + 2*time.Second, maxPendingCount * time.Second},
		"a delay that is no stall cannot make a rendition overdue":            {DefaultDuration + saveJitter, silentRenditionTimeout},
	} {
		if pair.shorter > pair.longer {
			t.Errorf("%s: %v exceeds %v", reason, pair.shorter, pair.longer)
		}
	}
}
