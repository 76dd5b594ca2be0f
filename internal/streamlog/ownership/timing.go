package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// TickInterval is the expected time between calls of Node.HandleTick.
const TickInterval = 100 * time.Millisecond

// DefaultDuration is the duration of a segment whose upload declares none.
const DefaultDuration = 2 * time.Second

// Retention exceeds the window by the time that an acknowledgement may take to reach a client.
const Retention = segment.WindowDuration + 15*time.Second

// All times are measured on the monotonic clock of one process. None of them fences a save.
const (
	pingInterval = 500 * time.Millisecond
	// silenceTimeout is the silence of a partner that starts a takeover, before damping.
	silenceTimeout = time.Second
	// maxDamping limits what recent delays add to silenceTimeout.
	maxDamping = 2 * time.Second
	// dampingDecayRatio is the elapsed time that lowers the damping by one unit of time.
	dampingDecayRatio = 10
	// stallThreshold is the gap between two events that shows that this process did not run.
	stallThreshold = 3 * TickInterval
	// partnerGrace is the extra silence allowed to a partner that is changing the epoch.
	partnerGrace = time.Second
	// reconnectGrace is the silence allowed to a partner whose connection has closed.
	reconnectGrace = 300 * time.Millisecond
	// confirmationLifetime is how long a pong shows that an epoch is current.
	confirmationLifetime = 3 * time.Second

	// A connection loses no message unless it closes, which is handled at once. An earlier retry
	// would only add to the queue of a slow link, so a longer segment also gets its duration.
	appendRetryInterval = 4 * time.Second
	// appendTimeout is the wait for an acknowledgement that replaces a responsive backup.
	appendTimeout = 10 * time.Second
	// writeTimeout is the duration of one disk write that makes a server hand its streams over.
	writeTimeout = 5 * time.Second
	// A server that failed a write refuses new epochs for a time that doubles with each relapse.
	minDiskBackoff = 5 * time.Second
	maxDiskBackoff = time.Minute

	// recordLifetime is how long a read of a record shows that the metadata store is reachable.
	recordLifetime = time.Second
	// partitionDelay is the silence of the metadata store during a failover that fails queued uploads.
	partitionDelay       = 1200 * time.Millisecond
	metadataRetryDelay   = 250 * time.Millisecond
	recordRecheckDelay   = 3 * time.Second
	inspectionInterval   = 30 * time.Second
	idleStateLifetime    = 10 * time.Second
	prepareHedgeDelay    = 400 * time.Millisecond
	prepareCopyDelay     = 1500 * time.Millisecond
	prepareRetryInterval = 2 * time.Second
	preparedLifetime     = 5 * time.Second

	// A backup in the owner's region is moved after one to two rebalanceDelay. The attempt ends after
	// rebalanceTimeout.
	rebalanceDelay   = time.Minute
	rebalanceTimeout = 3 * time.Second

	// expiryScanInterval separates two scans of a window, or of the assignments.
	expiryScanInterval = time.Second
	// expiryLookahead separates two scans of all entries of a window. The others read only the oldest entries.
	expiryLookahead = 20 * time.Second

	tailQueryInterval = time.Second
	// voterPollDelay is the time without the metadata store after which a server pings voters.
	voterPollDelay = 4 * time.Second
	// Voters that leave a quorum without a spare are replaced after one to two voterRenewalDelay.
	voterRenewalDelay = time.Second
	// isolationTimeout is the time without a renewal of the lease and without a quorum of votes
	// after which a server no longer vouches for its epochs.
	isolationTimeout = 7 * time.Second
	// forcedFailoverDelay is the silence of a holder after which its epoch may be closed without a seal.
	// It covers isolationTimeout and confirmationLifetime.
	forcedFailoverDelay = isolationTimeout + confirmationLifetime

	// broadcastTimeout ends a broadcast that has stopped uploading.
	broadcastTimeout = 90 * time.Second
	// publisherFailoverTime is how long an upload may wait for a failed owner before its publisher tries another server.
	publisherFailoverTime = 6 * time.Second
	// heartbeatFailoverTime is the same for a heartbeat, which has no body.
	heartbeatFailoverTime = time.Second
	// resumeGrace is the least time that a broadcaster gets to resume after a change of holders without an IdleTime.
	resumeGrace = 30 * time.Second

	// fetchTimeout is the silence of a repair source after which the next is asked.
	fetchTimeout     = 3 * time.Second
	repairRetryDelay = 2 * time.Second
)

// decayingMax is the maximum of recent delays. It falls linearly with time.
type decayingMax struct {
	value      time.Duration
	observedAt time.Time
}

func (d *decayingMax) getValue(now time.Time) time.Duration {
	return max(d.value-now.Sub(d.observedAt)/dampingDecayRatio, 0)
}

// observeDelay ignores a delay above twice maxDamping, which is an outage and not load.
func (d *decayingMax) observeDelay(now time.Time, delay time.Duration) {
	if delay <= 2*maxDamping && delay > d.getValue(now) {
		d.value, d.observedAt = min(delay, maxDamping), now
	}
}
