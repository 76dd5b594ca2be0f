// Package replica copies live streams between servers and proves that each copy is fresh. docs/design/delivery.md has
// the overview, and timing.go the values of the timeouts that are named here.
//
// # Model
//
// A Hub has the replicas of one server, one for each cluster.ReplicaKey. On a holder of the stream, the replica is an
// origin: package streamlog publishes to it. Any other replica subscribes to one source, so the replicas of a key form
// trees below the two origins. Segments, parts and freshness proofs flow down, and queries and fetches flow up.
//
// The first viewer of a stream on a server takes this path:
//
//  1. Hub.AcquireReplica creates the Replica, and asks the Locator for the stream's location and sources (location.go).
//  2. The sourceSelector chooses among the candidates, and the replica subscribes to that server (upstream.go).
//  3. The source adds it to its subscriberSet, and answers with a status and the newest segment (subscribers.go).
//  4. The segmentCache takes the segment, and then the proof that names it (segments.go).
//  5. The replica publishes an immutable Snapshot, which package delivery reads without a lock.
//
// # Invariants
//
//  1. A number has one content, so a replica accepts an intact segment or part from any server.
//  2. A proof stays true, whichever server or epoch it came from. A replica exposes and forwards one only with its
//     segment, unless that has left the window.
//  3. A time that is converted to another server's clock is never later than the true time.
//  4. A location never moves to an older epoch.
//  5. A replica leaves a source whose chain includes this server, or is longer than maxDepth.
//  6. A replica neither keeps nor accepts a segment that a known takedown covers.
//  7. The lock order is Replica.mu, then link.mu or Hub.taskMu, then a table of the Hub. No code holds the locks of two replicas.
//
// A tick visits only the replicas whose deadline has passed (checkdeadline.go). A new timeout must be added to that deadline.
//
// # Lifetime of a replica
//
// A replica starts when the directory holds it or a viewer arrives. It stays while it is an origin or has viewers,
// subscribers or a hold, and for lingerDuration after its last viewer. A draining replica that is no origin sends its
// subscribers to other sources, and accepts no new ones.
//
// The cache keeps the newest segment, and the others for retentionDuration from their save, up to maxRetainedSegments.
// An older segment comes from the source, else from the window, and stays for minRetentionDuration. Concurrent requests
// share one fetch at each hop.
//
// All viewers and subscribers of a server share one copy of each segment. A received segment is checked against the
// owner's CRC-32C of its body and SHA-256 digest. A part, or a segment that an earlier release stored, is checked
// against the digest.
//
// # Renditions
//
// Each rendition has its own replicas, subscriptions and proofs. Takedowns, leases and Hub.WithdrawOrigin concern all
// renditions of a stream. A gap travels as an empty segment, and each segment says how many gaps precede it. The origins
// send every rendition's measured peak and format with the default one's status, so an HLS entry copies only that. A
// replica whose rendition a new broadcast lacks gives its viewers to the default one.
//
// # Messages
//
// Two servers use two connections for all of their streams, so a proof never waits behind segment bytes.
// segmentProtocol carries segments and parts, and controlProtocol all other messages of replicapb/replica.proto.
// The routine proofs of a pair share a message (proofbatch.go). It leaves once it has one for every subscription, and otherwise
// by maxStatusInterval and maxReplacedProofAge. An origin forwards one routine proof in each minProofSpacing.
//
// A subscription names the subscriber's newest segment. The source answers with a status and every retained segment
// above that one, or with only the newest for a new replica. So a start takes one round trip on open connections, and a
// source change skips nothing. If the connection has carried no segment yet, the source repeats the newest one, so that
// the next does not wait for TCP slow start. A subscription that arrives before the command that starts its source
// waits startWaitTimeout for it. While the link has a backlog, the answer has only the newest segment, or none. An HLS
// join at a starting replica sends a prefetch along the chain of sources, so the two segments before the newest arrive
// with it. A command that starts a replica for a redirected player does so too.
//
// A status carries the proof and, when they change, the stream's location (epoch, owner, backup, bitrate) and the
// sender's chain of sources. Replicas therefore know the current origins while every directory is down. An origin that
// learns of a newer epoch without it becomes an ordinary replica.
//
// # Parts
//
// A replica holds the leading parts of at most one open segment, and forwards each as it arrives. The whole segment
// follows without the parts that the subscriber has, so no byte crosses a link twice. A subscription names the parts
// that it holds, so a replica that starts or changes source catches up at once.
//
// Proofs, fetches and timeouts concern whole segments. A new holder asks the other origin for the parts that it has
// missed. Any other replica that misses a part passes on no more of that segment until it is whole. A higher number
// replaces an abandoned segment, and otherwise waits for the end of the open one.
//
// # Gateways
//
// Each server has two gateways in every other region, and keeps those connections warm. So the first copy into a region
// takes one round trip instead of up to eight.
//
// A server's gateways follow from a rendezvous hash of the roster (placement.ListGateways).
//
// A server warms each connection once, with warmUpSegmentCount copies of a recent segment, which the gateway discards.
// It sends fewer if they would exceed placement.MaxWarmUpBytes or maxWarmUpLinkTime, and repeats the warm-up if that
// amount more than doubles. It warms one gateway in each warmUpInterval at most, and none while it publishes nothing or
// lacks CPU time. An idle connection keeps its congestion window only with the kernel settings of
// docs/operate/install.md.
//
// A subscription can make a gateway relay a stream that it lacks. A region's first replica uses that if it is on
// another server, and so do the subscribers of a failed gateway, which then share one copy.
//
// # Freshness proofs
//
// A proof states: at time T, no segment above N had been saved. Delivery serves viewers only while the newest applied
// proof is recent.
//
// Wall clocks need not agree. Each control message carries the sender's monotonic clock reading. The source knows that
// the subscriber's clock showed at least that reading when the message arrived, and adds its own elapsed time, less
// 0.1% for drift, to express T on the subscriber's clock. The result is never later than the true time, however long a
// message waits in a queue or a paused process. Each hop overstates the age by its one-way delay. The time at which a
// segment was saved is converted in the same way.
//
// # The newest segment
//
// An acknowledgement does not wait for replicas. A first body needs evidence from at most max_stale before its request,
// which a replica's proof usually is. Otherwise the server sends a query along its chain of sources to an origin, which
// asks the other origin, and waits for the segment that the answer names. A replica sends at most one unanswered query
// in queryInterval, which all of its joins and subscribers share. If its source is in another region and its queries
// are less than timeouts.ProofInterval apart, it also asks both origins directly. A proof from after the request
// answers too, so a lost query costs up to that interval. With neither, the viewer is redirected or gets 503
// stale-replica.
//
// # Suspensions and clock steps
//
// The monotonic clock stops while a machine is suspended. So on each use of a proof a server compares that clock with
// its wall clock, and examines each forward jump (package suspension).
//
//   - If Linux reports a suspension (CLOCK_BOOTTIME), the jump is added to the age of every earlier proof and segment.
//     The server asks each source for its proof, and holds its viewers' requests meanwhile, for up to
//     timeouts.ProofRenewalTime.
//   - The same happens if, soon after the jump, a proof is dated in the future or a peer's session ends. A paused
//     virtual machine has then had its wall clock corrected.
//   - Without such evidence, the clock was stepped, and nothing ages. Until the next proof, a new request needs the
//     answer to a query.
//
// Leases age by every jump, and the server then pings its partners. A virtual machine that resumes with all its clocks
// unchanged cannot notice the suspension, so for the remaining lifetime of its proof it can give its own viewers an
// outdated answer. A join without max_stale needs a query, and so does a resume whose token is dated in the server's
// future. After a proof that is dated in the future, the source relates the two clocks afresh. Let the hypervisor keep
// the guest's time.
//
// # Source changes
//
// The candidates are the directory's sources, then the nearer origin and the other one, each after its gateways. A
// gateway itself, and a running replica that has no subscribers and loses a source in another region, go to the origin
// directly. A replica takes the first candidate that has not failed within failureRetention, else the one that failed
// longest ago, and then also asks the directory again. Servers without an etcd lease come last, and one
// whose next dial is delayed after a refusal is left out.
//
// A source fails for one of these reasons, which label its metric:
//
//   - disconnected: Either connection to the source ends.
//   - rejected: The source has no replica, is draining or too deep, or copies from this server; or its copies would
//     exceed its capacity, and the stream has another subscriber there.
//   - silent: No status has arrived for silenceTimeout, and another candidate has answered a probe. A source without a
//     new proof sends a heartbeat after heartbeatInterval.
//   - stalled: A proof names a segment that does not arrive within stallTimeout, unless no other source can be faster.
//   - outdated: The source answers, but a probe finds a candidate whose proof is newer by more than fresherMargin.
//   - cycle_or_depth: The chain of sources includes this server, or is longer than maxDepth.
//   - corrupt: A segment does not match its digest.
//
// A probe is one small message to each other candidate. Probes start after a silence of probedSilence. A replica that
// hears no server keeps its source for failureRetention, and a running replica does not move to a descendant of the
// unresponsive one.
//
// Viewers wait for a starting replica, so it probes if its subscription has no answer by
// timeouts.ComputeSourceAnswerTimeout. It moves timeouts.ProbeReplyWindow after the first reply, to a current replica
// if one has answered, even a descendant of the unresponsive source.
//
// Slowness must not add copies. Each consecutive silent or stalled timeout of a running replica extends the next by
// timeoutIncrement, up to maxTimeoutCount times, so a replica whose sources are all slow settles on one. While a server
// or its source lacks CPU time, the extension is at least saturationExtension, and half of that for a first answer. It
// also postpones probes. A segment that a former source still delivers is accepted.
//
// A stalled source whose bytes still arrive is not replaced by a server that is late too (slowsources.go): a segment of any
// stream is overdue there, and none of another stream has overtaken it.
// If several sources are late, and they are the majority, this server's own link is taken to be full. Its replicas then try
// one unknown source in each sourceTrialInterval, and a fetch waits for a late source instead of also reading the window.
// A replica that gets no segment for failureRetention changes its source in any case.
//
// A source drops the queued segments and parts of a subscription that has ended, because the next source sends them. It also
// drops a segment, with its parts, that is older than maxQueueTime, has waited minQueueTime and has a successor, unless its
// first part has been sent. The socket takes only maxSocketUnsentBytes, so a backlog waits where it can be dropped.
//
// A source that answers without fresh proofs is either partitioned or waiting for a takeover, like every other server.
// So its subscriber stays, and probes the other candidates every probeInterval. Probes start at a proof age of
// minProbeAge next to an origin, and probeAgePerHop later for each further hop, up to maxProbeAge. The replica next to
// a fault thus recovers before its own subscribers leave it, and a takeover moves only the subscribers of the failed
// server. A server repeats probes in at most maxProbeRate messages a second, so on a congested network, where every
// source is suspect, the intervals grow.
//
// # End of a broadcast
//
// The last proof of a broadcast says that it has ended. A replica reports the end once it holds the last segment, until
// a later proof shows a broadcast, in any rendition. A viewer who joins an ended replica triggers a directory lookup,
// because a new broadcast may have started on other servers.
// For the same reason 404, 410 and an ended playlist need a proof that is younger than
// the request, so they take up to timeouts.ProofInterval plus the delay of the path. The origins keep sending proofs
// until the window has expired, and after that a directory's confirmation that the stream is unknown is one.
package replica
