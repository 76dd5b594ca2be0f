// Package replica copies live streams between servers and proves that each copy is fresh. docs/design/delivery.md
// has the overview.
//
// Each rendition has its own replicas, subscriptions and proofs, under a replica key: STREAM for the default
// rendition, and STREAM/NAME for another. A missing number travels as an empty segment. The origins send every
// rendition's measured peak and format with the default one's status, so an HLS entry copies only that. A replica
// whose name a new broadcast lacks gives its viewers to the default one. Except for takedowns, leases and
// WithdrawOrigin, this package names a stream by its replica key (cluster.FormatReplicaKey).
//
// Lock order: Replica.mu, then link.mu or Hub.taskMu. No code holds the locks of two replicas.
//
// # Lifetime of a replica
//
//   - Starts: When the directory holds it or a viewer arrives.
//   - Stays: While it is an origin or has viewers, subscribers or a hold, and for 3 s after its last viewer.
//   - Keeps: The newest segment, the segments saved in the last 7 s, and a fetched older segment for 2 s; at most 64.
//   - Older segments: Come from the source, else from the window. Concurrent requests share one fetch at each hop.
//   - Draining: Sends its subscribers to other sources and accepts no new ones, unless it is an origin.
//
// All viewers and subscribers of a server share one copy of each segment. A received segment is checked against the
// owner's CRC-32C of its body and SHA-256 digest. A part, or a segment that an earlier release stored, is checked
// against the digest.
//
// # Messages
//
// Two servers use two connections for all of their streams, so a proof never waits behind segment bytes.
// internal/replica/replicapb/replica.proto defines the messages.
//
// Messages, by protocol:
//
//   - replica-control: Subscribe, unsubscribe, reject, status, query, probe, fetch and prefetch. Routine proofs wait
//     up to 10 ms to share a message.
//   - replica-segments: Segments.
//
// A subscription names the subscriber's newest segment. The source answers with a status and every retained segment
// above that one, or with only the newest for a new replica. So a start takes one round trip on open connections, and
// a source change skips nothing. If the connection has carried no segment yet, the source repeats the newest one, so
// that the next does not wait for TCP slow start. A subscription that arrives before the command that starts its
// source waits 150 ms for it. An HLS join at a starting replica sends a prefetch along the chain of sources, so the
// two segments before the newest arrive with it. A command that starts a replica for a redirected player does so too.
//
// A status carries the proof and, when they change, the stream's location (epoch, owner, backup, bitrate) and the
// sender's chain of sources. Replicas therefore know the current origins while every directory is down. A location
// never moves to an older epoch. An origin that learns of a newer epoch without it becomes an ordinary replica.
//
// # Parts
//
// A replica holds the leading parts of at most one open segment, and forwards each as it arrives. The whole segment
// follows without the parts that the subscriber has, so no byte crosses a link twice. A subscription names the parts
// that it holds, so a replica that starts or changes source catches up at once.
//
// Proofs, fetches and timeouts concern whole segments. A new holder asks the other origin for the parts that it has
// missed. Any other replica that misses a part passes on no more of that segment until it is whole. A higher number
// replaces an abandoned segment.
//
// # Gateways
//
// Each server has two gateways in every other region, and keeps those connections warm. So the first copy into a region
// takes one round trip instead of up to eight.
//
// A server's gateways follow from a rendezvous hash of the roster (placement.ListGateways).
//
//   - Warm-up: Once for each connection: four copies of a recent segment, or as many as reach 6 MB or 200 ms of the
//     link, which the gateway discards. Again if that amount more than doubles.
//   - Pace: One gateway every 500 ms at most, and none while the server publishes nothing or lacks CPU time.
//   - Needs: The kernel settings (docs/operate/install.md) that keep an idle connection's congestion window.
//   - Relay: A subscription can make a gateway copy a stream that it lacks. A region's first replica uses that if it
//     is on another server, and so do the subscribers of a failed gateway, which then share one copy.
//
// # Freshness proofs
//
// A proof states: at time T, no segment above N had been saved. It stays true whichever server or epoch it came from.
// A replica applies and forwards a proof only once it holds segment N. Delivery serves viewers only while the newest
// applied proof is recent.
//
// Wall clocks need not agree. Each control message carries the sender's monotonic clock reading. The source knows that
// the subscriber's clock showed at least that reading when the message arrived, and adds its own elapsed time, less
// 0.1% for drift, to express T on the subscriber's clock. The result is never later than the true time, however long a
// message waits in a queue or a paused process. Each hop overstates the age by its one-way delay. The time at which a
// segment was saved is converted in the same way.
//
// # The newest segment
//
// An acknowledgement does not wait for replicas. A first body needs evidence from at most max_stale before its
// request, which a replica's proof usually is. Otherwise the server sends a query along its chain of sources to an
// origin, which asks the other origin, and waits for the segment that the answer names. A replica sends at most one
// unanswered query in 5 ms, which all of its joins and subscribers share. If its source is in another region and its
// queries are under 500 ms apart, it also asks both origins directly. A proof from after the request answers too, so a
// lost query costs up to 500 ms more. With neither, the viewer is redirected or gets 503 stale-replica.
//
// # Suspensions and clock steps
//
// The monotonic clock stops while a machine is suspended. So on each use of a proof a server compares that clock with
// its wall clock, and examines a forward jump of 100 ms or more.
//
// Effect, by evidence:
//
//   - Linux reports a suspension (CLOCK_BOOTTIME): It is added to the age of every earlier proof and segment. The
//     server asks each source for its proof, and holds its viewers' requests meanwhile, for 0.4 to 0.9 s.
//   - Within 6 s a proof is dated in the future, or a peer's session ends: The same: a paused virtual machine has had
//     its wall clock corrected.
//   - None: the clock was stepped: Nothing ages. Until the next proof, a new request needs the answer to a query.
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
// directly. A replica takes the first candidate that has not failed in the last 10 s, else the one that failed longest
// ago, and then also asks the directory again. Servers without an etcd lease come last.
//
// Condition, by reason:
//
//   - disconnected: Either connection to the source ends.
//   - rejected: The source has no replica, is draining or too deep, or copies from this server; or its copies would
//     exceed its capacity, and the stream has another subscriber there.
//   - silent: No status for 1.25 s, and another candidate has answered a probe. A source without a new proof sends a
//     heartbeat after 600 ms.
//   - stalled: A proof names a segment that does not arrive within 1.5 s.
//   - outdated: The source answers, but a probe finds a candidate whose proof is more than 1 s newer.
//   - cycle_or_depth: The chain of sources includes this server, or is longer than 6.
//   - corrupt: A segment does not match its digest.
//
// A probe is one small message to each other candidate. Probes start after 750 ms of silence. A replica that hears no
// server keeps its source for 10 s, and a running replica does not move to a descendant of the silent one.
//
// Viewers wait for a starting replica, so it probes if its subscription has no answer after 50 ms plus 1.5 estimated
// round trips, or 4.5 on a new connection. It moves 10 ms after the first reply, to a current replica if one has
// answered, even a descendant of the unresponsive source.
//
// Slowness must not add copies. Each consecutive silent or stalled timeout of a running replica extends the next by
// 500 ms, up to 2 s more, so a replica whose sources are all slow settles on one. While a server or its source lacks
// CPU time, the extension is at least 1.25 s, and half of that for a first answer. It also postpones probes. A segment
// that a former source still delivers is accepted.
//
// A source that answers without fresh proofs is either cut off or waiting for a takeover, like every other server. So
// its subscriber stays, and probes the other candidates every 500 ms. Probes start at a proof age of 1.5 s next to an
// origin, and 500 ms later for each further hop, up to 3 s. The replica next to a fault thus recovers before its own
// subscribers leave it, and a takeover moves only the subscribers of the failed server. A server repeats probes in at
// most 200 messages a second, so on a congested network, where every source is suspect, the intervals grow.
//
// # End of a broadcast
//
// The last proof of a broadcast says that it has ended. A replica reports the end once it holds the last segment,
// until a higher number exists. A viewer who joins an ended replica triggers a directory lookup, because a new
// broadcast may have started on other servers. For the same reason 404, 410 and an ended playlist need a proof that is
// younger than the request, so they take up to 500 ms plus the delay of the path. The origins keep sending proofs
// until the window has expired, and after that a directory's confirmation that the stream is unknown is one.
package replica
