// Package delivery admits viewers and sends them live segments. Packages selection, admission and egress make its
// decisions. docs/design/delivery.md and capacity.md have the overview. A capitalized timeout without a package name is
// a constant of package timeouts.
//
// # Model
//
// An admitted viewer has a slot, which reserves its bitrate on this server's link. The slots of one rendition form an
// audience, which holds the replica. The viewer's token names its slot. A Session is one request on a slot, for any
// playback protocol; a ClientPolicy describes that protocol's clients. A poll is a Session of the live endpoint, in
// which the server chooses the segment.
//
// A request of the live endpoint takes this path:
//
//  1. Session.openSlot finds the viewer's slot (session.go), or admits the viewer and starts the replica (entry.go).
//  2. Session.waitForProof gets a snapshot with a recent freshness proof (proof.go).
//  3. poll.chooseNext decides between a segment, parts, a 204, a wait and a refusal (decision.go). A waiting request
//     has no goroutine.
//  4. The egress scheduler grants link time, and writes the body. poll.commitResponse directly precedes the headers: it
//     commits the slot, and puts a renewed token into the Link (live.go).
//  5. A step that fails returns a problem, or a cause, which becomes a redirect or a refusal (redirect.go).
//
// # Invariants
//
//  1. No segment is chosen from a replica whose proof is older than MaxProofAge, or for a first body than
//     MaxFirstProofAge.
//  2. A body's number is above the request's after, and a marker names the numbers in between.
//  3. The headers of a response, or a 102, leave within HeaderDeadline of the request.
//  4. A viewer has one slot. A new slot outlives its request only once it is committed, and then ends the viewer's
//     others.
//  5. A slot gets each segment once, unless it pays for the repeat from its credit.
//  6. A change of rendition keeps the slot and its history, and the server never lowers a viewer's rendition. A resume
//     is admitted at the rendition of its token's latest body, and a rise cancels a move that has reserved less.
//  7. The lock order is slotTable.mu, then slot.mu. A request of an admitted viewer finds its slot without the former.
//
// # Holds
//
// A request waits at most HoldTime for a segment before its 204. A resume, or a request with Prefer: wait=0, gets its
// 204, or the headers of its 200, at once, so that the viewer knows that the server runs. If its replica is still
// starting after ResumeAllowance less one round trip, it gets 503 stale-replica. A join's wait for a replica leaves
// ResumeAllowance for its handshake (getReplicaDeadline). Package egress keeps each pause of a body below
// HeaderDeadline.
//
// A slot's first response names three standby servers. A later response names them again when they have changed.
//
// # Resets of late bodies
//
// Bitlark-Body-Timeout gives the client the deadline. At that time the server resets the connection if the viewer's
// host has not acknowledged the body. The server's own delay extends the deadline: a late start, or a busy link if the
// viewer has headroom and lacks a saved segment. While a measured link can still complete the body in time, that
// extension ends PathAllowance before FreshnessBound, or that long after the predicted last byte. A saturated server
// gives each body of a backlog the former. A server that was paused beyond the deadline before it sent the headers
// chooses again.
//
// A body that the kernel measures is reset earlier, once it has been in flight for SegmentDuration and two intervals of
// ProofInterval have had too little progress for the deadline. An interval without any progress does not count, so a
// fast link survives a short outage.
//
// A link has headroom if it carries a segment faster than that plays, and within SegmentDuration. Without headroom, the
// repetition of a request whose body was lost gets 503 slow-link, before any redirect. Its hint is SlowLinkRetryDelay,
// or the shortest one if the server has measured that a segment needs at most BodyDeadline.
//
// A client that reports no measurement may repeat it anywhere. So from one or two samples before the reset, its server
// announces the request every maintenanceInterval to the viewer's region, and to at least minNoticeCount servers. The
// server that refuses the repetition ends the slot, and with it the announcements. A request is identified by its
// viewer and after, or without a token by its address, User-Agent and stream, unless the address is loopback. A
// starting server asks three others for what they have heard.
//
// A client can read only whole TLS records, so package httpserver begins a connection with small ones.
//
// # Stale replicas
//
// From a proof age of MaxProofAge, or of MinEvacuationAge in a region that the directory calls isolated, a viewer is
// redirected or refused, unless the next section applies. It is refused if the directory does not answer within
// PathAllowance (half of that after the whole wait for a replica), if it has resumed here and already waited half of
// ResumeAllowance, if another stale replica has sent it here, or if the server lacks CPU time. It keeps its slot until
// another server has answered it, so a full server or a directory node that it is redirected to also answers
// stale-replica, and no server sends it back.
//
// # Partitions
//
// A server is partitioned if its directory nodes say that its reports have stopped, or if neither they nor any other
// server has sent a message for the silence timeout of package replica, and no replica has a newer proof. Its region is
// partitioned if the directory nodes have no summary of the last second from two or more other regions, and the server
// hears none of their servers. A saturated server concludes neither.
//
// A partitioned server waits for no proof, replica or lookup. From a proof age of MaxFirstProofAge it redirects new
// viewers to servers at random, which treat them as an entry server does. It redirects each admitted viewer to its first
// standby outside the partition, at an age that the viewer's ID spreads evenly from there to MaxProofAge.
//
// # Queues in the network
//
// Options.GetQueueDelay tells a queue from a failure. A handshake costs the packets of about four deliveries, so behind
// a queue a server causes as few as it can (congestion.go). From minQueueDelay:
//
//   - A hold counts from the viewer's previous response, so that its 204 precedes the viewer's timeout.
//   - A partitioned server refuses the admitted viewers that it would release before MaxProofAge, other than HLS players.
//     Their hints spread the evacuation over maxEvacuationHint more.
//   - A refusal for a stale replica is general (api.Problem.IsGeneral), as under CPU saturation.
//   - No viewer moves back to its own region.
//
// From minCongestionDelay, a stale replica causes no redirect and no lookup except for HLS players, and lost bodies are not announced.
// None of these refusals applies to a viewer whose own round trip shows that it is not behind the queue (updateQueueBypass).
// If its lookup fails, it is redirected to a standby.
//
// With or without a queue, stale replicas send away at most an eighth of a server's viewers at once, and all of them within
// minEvacuationTime. The others get a general refusal. HLS players are exempt, because they ignore hints. If more than that eighth
// watch replicas that hear from no source, and there is no queue, their release is spread from MinEvacuationAge, so none is refused.
// Until MaxProofAge, such a viewer stays if it has no target, and its target waits for a proof for the whole hold.
// After a stale standby (api.StaleAtStandby), the target waits no longer than for any resume.
//
// # Parts
//
// With parts=1 (docs/reference/parts.md), only the direct successor of after is streamed, and only on a link that is
// faster than the stream. First bodies, backlogs and markers follow the rules above.
//
//   - Each part is charged to the slot's allowance and needs a grant of the egress scheduler, for which it waits at
//     most PartHoldTime.
//   - The slot, the proof and the viewer's access are checked again before each part.
//   - The body's deadline starts with the last part. The kernel's measurement counts only if it shows a slow link,
//     because each part adds a round trip.
//   - A request that continues where the slot's last response has ended is no repeat.
//
// # Planned moves
//
// Viewers move when their replica or server drains, or when reservations exceed the limit for displaced viewers
// (package admission) and the region has no admission hold. A viewer from another region asks to move back once in
// returnRoundCount rounds of maintenance.
//
// HLS players also move if a backlog of their stream needs more than the link can send in time (backlog.go).
//
// The server reserves a slot on the target, for MoveLease, and then redirects the viewer: an HLS player at the start of
// a reload, and others after one more response. The old slot stays until the target has answered, so the viewer can
// return, up to maxReturnCount times. A target that cannot serve it sends it back, also after an answer if it has had no
// proof since the viewer's arrival, or if a late repair has taken the reservation. A viewer for which no server has room stays.
// In a drain, each move that an HLS player is redirected to and does not complete counts as a return.
//
// Except in a drain, a server starts at most maxMovesPerRound moves in each maintenanceInterval, and none while either
// end limits handshakes.
//
// # Tokens
//
// A token names the viewer, the stream, the server and the throughput estimate. It is valid for token.Lifetime, and
// only a viewer with a slot gets a first one. A 200 or 204 renews it. So does a 503 other than slow-link, from any
// node, with the same claims, if the token is still valid.
//
// An expired token keeps its priority in these cases. Package token has their limits.
//
//   - Its slot is in use.
//   - The viewer has asked one directory node at least once in each lifetime since the token was valid. That node
//     renews it in its redirect, so a client may ignore the Link of a 503.
//   - The node's wall clock has been stepped since its start. It then issues and checks the token by its old or its new
//     clock, whichever keeps the token valid longer.
//   - It expired shortly before the node started and, on a server, after the stop that outage-start.json records. The
//     node accepts it for one lifetime from its start, and a directory node renews it in its redirect.
//   - It expired while the node, or most servers of a directory node's region, lacked CPU time or limited handshakes.
//     The node accepts it until one lifetime after that has ended.
//
// These rules keep one token to one slot:
//
//   - A server that admits a displaced viewer tells the token's server, which drops its slot and forwards that token's
//     requests for token.Lifetime. If the message is lost, the old slot expires. An HLS player keeps its token after a
//     resume, so each server that has had its slot forwards it too.
//   - Each viewer ID has two arbiters in the region where it joined, which arbiterGroupSize servers share. A
//     slot is registered with them when a resume or a move has its first response, when an HLS player returns to it
//     after a redirect by a stale replica, and every registrationInterval while it lives. An arbiter that knows two
//     slots introduces their servers, and the older slot ends once its server hears from the newer one. So no copy of a
//     token gains one, whichever server it names and however old it is.
//   - A slot gets each segment once. Repeats, and switches that get a body, are paid from a credit that grows with time
//     (selection.History). A viewer with one request at a time that lacks the price waits until it has that of a
//     switch, and pays what it has, so it is never refused. A resume, a request beside more than
//     maxCanceledRequestCount others, or one whose credit a concurrent request takes first, waits for the next segment
//     instead, and gets 503 unavailable if none comes during its hold or the broadcast has ended.
//   - A server remembers the credit of a viewer that has left for token.Lifetime, and charges its return as a switch.
//     The slot counts against the share of its address until it is SegmentDuration old and its credit would be full
//     again.
package delivery
