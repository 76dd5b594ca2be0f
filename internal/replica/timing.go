package replica

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// The timings of replication. Package timeouts has the base values, and timing_test.go the inequalities between them.

// The hub and its links.
const (
	// tickInterval is the resolution of every timeout of a replica.
	tickInterval = 100 * time.Millisecond
	// pauseThreshold is the interval between two ticks that indicates a pause of this process.
	pauseThreshold = 500 * time.Millisecond
	// batchDelay collects the controls of several streams into one message.
	batchDelay = 10 * time.Millisecond
	// minProofSpacing is the least time between the routine proofs that an origin forwards. Half a tick is for the jitter of pings.
	minProofSpacing = timeouts.ProofInterval - tickInterval/2
	// A routine proof waits for those of other streams, at most until the previous status is maxStatusInterval old, as for a
	// heartbeat, or its proof maxReplacedProofAge. So the waits of a whole chain add up to less than timeouts.PathAllowance.
	maxStatusInterval   = heartbeatInterval + tickInterval
	maxReplacedProofAge = timeouts.ProofInterval + timeouts.PathAllowance
	// anchorInterval is how often a server that only receives sends its clock reading.
	anchorInterval = 2 * time.Second
	// warmUpInterval spaces the warm-ups of one server.
	warmUpInterval = 500 * time.Millisecond
	// maxWarmUpLinkTime limits the warm-up of a small server to about its bandwidth-delay product.
	maxWarmUpLinkTime = timeouts.PathAllowance / 2
	// keepAliveInterval is well below the time after which an idle peer session ends.
	keepAliveInterval = time.Minute
)

// The lifetime of a replica and of its contents.
const (
	// lingerDuration keeps a replica after its last reference, for a viewer that reconnects.
	lingerDuration = 3 * time.Second
	// originTimeout ends the origin role if nothing is published, which frees the last segment.
	originTimeout = segment.WindowDuration + time.Minute
	// retentionDuration covers the freshness promise, and the third newest segment until a late one
	// displaces it. HLS players start there.
	retentionDuration = timeouts.FreshnessBound + timeouts.SegmentDuration/2
	// minRetentionDuration lets several viewers share an older segment that was fetched.
	minRetentionDuration = 2 * time.Second
	// outdatedProofAge is the age from which a reader may be waiting for the next proof.
	outdatedProofAge = 2 * time.Second
	// reportedCurrentAge is the proof age up to which a report says Current. A healthy replica on
	// the most distant path stays below 1.3 s.
	reportedCurrentAge = 1500 * time.Millisecond
)

// A subscription.
const (
	// startWaitTimeout is how long a subscription waits for the command that starts its source.
	startWaitTimeout = 150 * time.Millisecond
	// heartbeatInterval is above the interval of proofs, so heartbeats flow only without them.
	heartbeatInterval = 600 * time.Millisecond
	// silenceTimeout replaces a source that sends no status. It is two heartbeat intervals.
	silenceTimeout = 1250 * time.Millisecond
	// stallTimeout replaces a source that has announced a segment and does not deliver it.
	stallTimeout = 1500 * time.Millisecond
	// Each consecutive timeout extends the next by timeoutIncrement, so that a replica whose
	// sources are all slow settles on one.
	timeoutIncrement = 500 * time.Millisecond
	maxTimeoutCount  = 4
	// saturationExtension is the least extension while this server or its source lacks CPU time.
	saturationExtension = silenceTimeout
	// sourceStatusRetention is how long a server counts as a late source, or as one that is on time. It spans several segments.
	sourceStatusRetention = timeouts.FreshnessBound
	// sourceTrialInterval spaces a server's changes to untried sources while most of its sources are late.
	sourceTrialInterval = timeouts.SegmentDuration
	// maxQueueTime, counted from the save, drops a queued segment that has a successor. Without it the subscriber's proof is too
	// old to serve viewers, and it would delay the successor. A segment that is queued late, as after a source change, still has minQueueTime.
	maxQueueTime     = timeouts.MaxProofAge
	minQueueTime     = stallTimeout
	sourceRetryDelay = 300 * time.Millisecond
	failureRetention = 10 * time.Second
)

// Probes.
const (
	// probedSilence is the silence of a source from which probes start. A heartbeat is then overdue.
	probedSilence = heartbeatInterval + 3*tickInterval/2
	// Probes also start at the proof age minProbeAge, plus probeAgePerHop for each hop after the first,
	// so that the replica next to a fault recovers before its subscribers leave it.
	minProbeAge    = 1500 * time.Millisecond
	probeAgePerHop = 500 * time.Millisecond
	maxProbeAge    = 3 * time.Second
	probeInterval  = 500 * time.Millisecond
	// maxProbeRate is the number of messages a second, and their burst, that all repeated probes of a server share. A failed
	// server causes fewer. On a congested network every source is suspect, and probes would prolong that.
	maxProbeRate = 200
	// fresherMargin exceeds the difference between two healthy replicas.
	fresherMargin = time.Second
	// confirmationDelay lets the source forward the proof that the probe found, after a takeover.
	confirmationDelay = 150 * time.Millisecond
)

// Lookups, queries and fetches.
const (
	locateTimeout  = 2 * time.Second
	locateInterval = time.Second
	// queryInterval is the least time between two unanswered queries of a replica. The requests in between share one.
	queryInterval = 5 * time.Millisecond
	// sourceFetchTimeout starts the read from the Window. A later reply of the source still counts.
	sourceFetchTimeout = time.Second
	fetchTimeout       = 4 * time.Second
)
