// Package ownership is the deterministic core of ingest: it numbers the segments of each stream, saves them on two
// servers, replaces failed servers, and repairs and expires the window. Requests, messages, ticks and I/O completions
// go into a Node, and Effects come out. The package reads no clock and does no I/O.
//
// # Model
//
// A process is a server ID and a boot ID. An epoch is one broadcast and one pair of processes, the holders: the owner
// assigns numbers, and the backup stores the second copy. The stream's record in the metadata store names the current
// epoch, and changes by compare-and-swap. A save needs both holders, and not the store.
//
// Messages can be lost, delayed or repeated. A process can pause for any time, or restart with an empty or old disk.
// Rosters can be outdated. The servers of one failure domain can fail together, and can have duplicates: new processes
// with their IDs that start while the old ones still run.
//
// An epoch ends in one of two ways:
//
//   - A holder seals the epoch, copies the segment in flight to the next holders, and swaps the record
//     (coordinator.go). Numbering continues without a gap, and no clock is involved.
//   - Without a running holder, another server proves that the pair has stopped (stopproof.go), and continues above the
//     reserved limit, the highest reserved number (recoverer.go). Unless both holders have reported their disks, that
//     is a forced failover: the skipped numbers are an unresolved range (unresolved.go).
//
// # Invariants
//
//  1. A number has one content. An epoch assigns each number once, and the ranges of epochs are disjoint.
//  2. A segment is exposed only once it is durable on two servers. The owner writes first, and has one segment in
//     flight.
//  3. Only the memory of a running holder proves that a number below the reserved limit is unused. A restarted process
//     has no role in an earlier epoch.
//  4. An upload has one number. While an unresolved range may contain the upload, its retry gets 503.
//  5. At most one pair saves. A pair needs a holder's lease or a quorum of the record's voters (isolation.go). A forced
//     failover needs the expiry of both leases and an intersecting quorum (votes.go), or the restart or removal of each
//     holder. Two restarts suffice only if one proves the end of its predecessor, or the record has no voter
//     (duplicates.go).
//  6. Silence, a refused connection and a single new process prove no stop. A timeout can start a sealed takeover,
//     which is safe whether or not the partner runs.
//  7. The holders are in two failure domains, and no domain has two voters (partners.go, voters.go). In a cluster of
//     one domain, each server counts as a domain.
//
// With renditions, an entry has a section of each that advances (metadata.Multiplex, multiplexer.go). The invariants
// hold for each.
//
// # Structure
//
// The state of a stream is level-triggered: handlers record facts, and stream.advanceState starts what the facts
// require. Ticks and pongs skip a stream that requires nothing (steady.go). stream has the record, the role, the tail
// and the phase. Its components have the rest:
//
//	requestQueue       admits uploads, starts and ends, and answers them
//	broadcastActivity  times the broadcast out
//	appender           saves one entry at a time on both holders
//	failureDetector    monitors the partner, and issues freshness proofs
//	coordinator        seals the epoch and starts the next one
//	participant        answers coordinators and recoverers
//	recoverer          closes an epoch without a running holder
//	window             indexes, stores and expires the entries
//	repair             fetches missing entries
//	interimSource      offers the window to another server while no epoch replaces a lost partner
//	interimCopy        fetches such a window
//	recordAccess       reads and swaps the record
//
// # Entries
//
// An entry is one save: a whole segment, or consecutive parts of one, for each rendition. Entries have consecutive
// positions, and no number exceeds its position. The reserved limit is between half and all of reservedTime ahead.
//
// Any server forwards an upload to the owner, or becomes the owner of a stream without holders. Before its 201 the
// owner syncs a commit marker, which shows after a restart that the entry is saved. The backup is one of the owner's
// partnerCount partners in the partnerRegionCount regions with the cheapest links (package backbone), or else any other
// server. In a cluster of one failure domain, saves wait when another domain starts, until the backup has moved there.
//
// A server that has recently stalled repeatedly or lacked CPU time, while most others have not, is the last choice as a
// new backup. It prefers another server of its region as the owner of a stream without holders. While that state lasts, each
// partner replaces it in one stream in each slowReplacementInterval (slowservers.go). The replacement of a holder prefers the
// servers with which the owner shares the fewest streams (partnerload.go).
//
// A part waits for its predecessor. The next entry takes all waiting parts of the segment, so saves keep up with a
// distant backup. A segment is open until an entry closes it with the digest. Each entry carries the hash state, so a
// new owner needs no earlier part. A takeover continues it. A later index, the broadcast's end or broadcastTimeout
// without a part close it with the saved parts, and the next segment has a discontinuity. A restart or forced failover
// abandons it (docs/reference/parts.md): viewers may have parts that no surviving disk shows, so closing it could give
// it two contents.
//
// An entry has at most one section of each rendition: a whole segment, consecutive parts, an early close, or a gap
// (docs/reference/renditions.md). Its sections may have different numbers, so no rendition waits for another. The first
// rendition that begins a number decides its discontinuity and date, and the number is pending until all have closed
// it. Each entry also has the newest state of every rendition and of the pending numbers. So the tail alone lets a new
// owner continue, and a pending number ends like an open segment.
//
// A reader selects a rendition by name. A broadcast that lacks the name gives its default, so every name has every
// number. A number expires with its last section, and a read reads whole entries.
//
// A stall of all uploads, or a takeover, restarts the timeout after which a missing section becomes a gap. The reserved
// limit is at most maxReservedCount positions ahead. With parts or renditions it is maxPartReservedCount, from the
// first segment that closes partReservationDelay after the epoch's start.
//
// # Takeover
//
// Either holder can start the next epoch. timing.go has the timeouts.
//
//  1. Prepare. Read the record, and find two servers that answer. Working holders keep their roles.
//  2. Seal. A save needs both holders, so one seal stops the pair. No clock is involved.
//  3. Copy the entry in flight to both new holders.
//  4. Swap the record. One of several competing takeovers wins, and exposes that entry.
//
// The seal needs an etcd that answers and is not full. A server that lacks CPU time replaces an unresponsive partner
// only after that partner's etcd lease, or once other peers have answered for confirmationLifetime longer. After a failed
// write, it refuses streams for minDiskBackoff to maxDiskBackoff.
//
// Reads, takeovers, changes of voters and repair each have a budget for the process (budget.go). A budget only delays a step.
//
// An outage of etcd between the seal and the swap stops the stream until that outage ends. These events start an epoch:
//
//   - failover: The partner does not answer for silenceTimeout and up to maxDamping (reconnectGrace after its
//     connection closes), has restarted, or leaves a save unanswered for appendTimeout. At most once a minute, also if
//     saves are maxAppendLag behind real time, or the owner leaves forwarded uploads unanswered beyond their deadline.
//   - handover: A drain, a failed write, disk I/O that takes writeTimeout, lag from the owner's disk, or an owner that
//     needs a new epoch and has not reached etcd for isolationTimeout. A failed read, if a working disk can take over.
//   - broadcast: A broadcast starts, is deleted, gets its EXT-X-ENDLIST, or has not uploaded for broadcastTimeout. A
//     failure that may have blocked uploads postpones that timeout.
//   - rebalance: The backup can leave the owner's failure domain or region, a voter has voted for a forced failover
//     that did not happen, or a prompt server can replace a slow holder.
//   - cold-start: A jump above the cold-start minimum has waited for an open segment, or renews the reservation (coldstart.go).
//   - retire: The last segment of an ended broadcast has expired.
//
// # Voters
//
// Any request for a stream without a running holder, or a scan after a change of membership, starts a recovery.
//
// The voters are up to maxVoters other servers, one for each failure domain. At least half are outside the holders'
// regions and domains, if two domains run there.
//
//   - A forced failover needs half of the voters, and at least minForcedFailoverQuorum. Such a vote is final, and comes
//     forcedFailoverDelay after that voter's start and its last vote for the pair.
//   - The pair needs one more than the rest: 4 of 6, 3 of 4 or 5, 2 of 3, 1 of 2. Fewer than two voters have no such
//     quorum.
//   - A single voter permits no forced failover over unresponsive holders. New processes of both holders need its vote,
//     and its refusal makes a holder seal the epoch.
//   - A removed voter counts as a vote for a forced failover.
//   - A restarted voter votes only for a forced failover. One such vote is discounted, as it may be a duplicate's.
//   - The owner replaces the voters one or two voterRenewalDelay after a quorum has lost its last spare, and otherwise
//     one or two rebalanceDelay after a loss. A forced failover needs both sets until the backup knows the new one.
//
// # Unresolved ranges
//
// The positions that a forced failover skips are an unresolved range. Each former holder is unreported until it has
// sent its newest entry, which starts a resolve epoch, which closes the range up to it. One disk may be rolled back, so
// only the second answer shows that the rest is unused. Two empty disks show nothing, nor does a disk with a failed
// write.
//
// A range is resolved after both answers, or after Retention. Requests get these responses:
//
//   - A retry of a reported upload, or of the last assigned one, gets 200 within the window.
//   - Any other upload of that broadcast gets 503 broadcast-interrupted, and 409 broadcast-ended once the range is
//     resolved. Bitlark's publishers start a new broadcast.
//   - A fetch of an unreported number gets 503, and then 410.
//   - A join gets 503 until a new broadcast has a whole segment. Once the range is resolved it is served, or gets 404
//     if the range has expired.
//
// Before it writes a whole segment, the owner sends its number and digest to observers in observerRegionCount regions,
// which keep them in memory for assignmentLifetime (assignment.go). That is the last assigned upload. Parts and
// renditions have no observers.
//
// # Freshness proofs
//
// A holder tells replicas that its newest segment and part were the newest anywhere at time T if its partner has
// answered a ping sent at T and neither has sealed, or if a read of the record that began at T shows the same epoch.
// The second keeps viewers served during a slow takeover.
//
// # The window
//
//   - Retention is measured on the monotonic clock, from a segment's last entry. A retry (up to twice the time), a
//     restart and a resolution start it again. A backup follows its owner.
//   - A listed segment stays until unlistedFetchTime after the save that removes it from HLS playlists
//     (docs/play/hls.md), or until the newest segment expires.
//   - Reads ask the nearer holder, after a hedge delay the other, then former holders, and answer within
//     timeouts.HeaderDeadline. A fetch whose body is later gets a 307 to a holder. A 404 needs proof from both holders
//     or a current record.
//   - Repair fetches the entries that a holder lacks or cannot read from its partner or a former holder, newest first,
//     with a reserved share of the source's link. It yields to saves at the receiver (repairwrites.go, incomingbudget.go).
//   - An interim copy replaces the repair if no epoch has replaced a lost holder for interimCopyDelay, as without etcd.
//     Another server fetches the saved entries, and readers find it by windows/. It offers them to the holders, which
//     fetch what no repair supplies, also in an unresolved range. If its source and both holders are lost, it makes a further copy.
//     So does a former holder, while the lost holders cannot be replaced.
//   - A drain ends once both holders of every stream list every entry of this server, and it is no unreported holder of
//     a range that a report can still change.
//
// A segment that expired just before both holders crashed can answer 503 instead of 410 for another Retention.
//
// # Tests
//
// The tests check the invariants in seeded fault schedules, whose failures print their -seed; with each safety rule
// removed from the source; in every state of the models of the takeover, the voters, parts, renditions and a cold start;
// and on processes:
//
//	go test ./internal/streamlog/ownership -schedules 3000 -timeout 30m
//	go test ./internal/streamlog/ownership -run Detects -mutations -timeout 30m
//	go test ./internal/streamlog/ownership -run Model -model-restarts 2 -model-steps 8
//	go test ./test/e2e -run 'WindowSurvives|MetadataStore|InsideASegment' -ingest-full-length -timeout 20m
package ownership
