// Package delivery admits viewers and sends them live segments. It has the live endpoint, the slots, the moves, and
// the sessions that HLS uses too. Packages selection, admission and egress make its decisions, and package timeouts
// has their base values. docs/design/delivery.md and capacity.md have the overview.
//
// # Holds
//
// A request waits at most 2.1 s for a segment before its 204. A resume, or a request with Prefer: wait=0, gets its
// 204, or the headers of its 200, at once, so that the viewer knows that the server runs. If its replica is still
// starting after 0.6 s, it gets 503 stale-replica. A join waits 1.5 s for a replica, which leaves time for its
// handshake. Response headers leave within 2.5 s, and a body is never silent for more than 2.3 s.
//
// A slot's first response names three standby servers. A later response names them again when they may have changed.
//
// # Resets of late bodies
//
// Bitlark-Body-Timeout gives the client the deadline. At that time the server resets the connection if the viewer's
// host has not acknowledged the body. The server's own delay extends the deadline: a late start, or a busy link if the
// viewer has headroom and lacks a saved segment. While a measured link can still complete the body in time, that
// extension ends at 5.6 s, or 0.4 s after the predicted last byte. A saturated server gives each body of a backlog
// those 5.6 s. A server that was paused beyond the deadline before it sent the headers chooses again.
//
// A body that the kernel measures is reset earlier, once it has been in flight for 2 s and two intervals of 0.5 s have
// had too little progress for the deadline. An interval without any progress does not count, so a fast link survives a
// short outage.
//
// A link has headroom if it carries a segment faster than that plays, and within 2 s. Without headroom, the repetition
// of a request whose body was lost gets 503 slow-link, before any redirect. Its hint is 4 s, or 1 s if the server has
// measured that a segment needs at most 5 s.
//
// A client that reports no measurement may repeat it anywhere. So from 0.5 to 1 s before the reset, its server
// announces the request twice a second to the viewer's region, and to at least 32 servers. The server that refuses the
// repetition ends the slot, and with it the announcements. A request is identified by its viewer and after, or without
// a token by its address, User-Agent and stream, unless the address is loopback. A starting server asks three others
// for what they have heard.
//
// A client can read only whole TLS records, so those of a connection's first 128 KiB have 4 KiB, and later ones 16
// KiB.
//
// # Stale replicas
//
// From a proof age of 4.5 s, or of 2.75 s in a region that the directory calls isolated, a viewer is redirected or
// refused, unless the next section applies. It is refused if the directory does not answer within 0.4 s (0.2 s after
// the whole wait for a replica), if it has resumed here and already waited 0.5 s, if another stale replica has sent it
// here, or if the server lacks CPU time. It keeps its slot until another server has answered it, so a full server or a
// directory node that it is redirected to also answers stale-replica, and no server sends it back.
//
// # Partitions
//
// A server is partitioned if its directory nodes say that its reports have stopped, or if neither they nor any other
// server has sent a message for 1.25 s and no replica has a newer proof. Its region is partitioned if the directory
// nodes have no summary of the last second from two or more other regions, and the server hears none of their servers.
// A saturated server concludes neither.
//
// A partitioned server waits for no proof, replica or lookup. From a proof age of 2.5 s it redirects each viewer to its
// first standby outside the partition, and new viewers to servers at random, which treat them as an entry server does.
//
// # Parts
//
// With parts=1 (docs/reference/parts.md), only the direct successor of after is streamed, and only on a link that is
// faster than the stream. First bodies, backlogs and markers follow the rules above. A waiting response has no
// goroutine.
//
//   - Each part is charged to the slot's allowance and needs a grant of the egress scheduler, for which it waits at
//     most 1 s.
//   - The slot, the proof and the viewer's access are checked again before each part.
//   - The body's deadline starts with the last part. The kernel's measurement counts only if it shows a slow link,
//     because each part adds a round trip.
//   - A request that continues where the slot's last response has ended is no repeat.
//
// # Planned moves
//
// Viewers move when their replica or server drains, or when reservations exceed 97% and the region has no admission
// hold. A viewer from another region asks every 15 s to move back.
//
// The server reserves a slot on the target, for 8 s, and then redirects the viewer: an HLS player at the start of a
// reload, and others after one more response. The old slot stays until the target has answered, so the viewer can
// return, up to three times. A viewer for which no server has room stays.
//
// Except in a drain, a server starts at most 512 moves a second, and none while either end limits handshakes.
//
// # Tokens
//
// A token names the viewer, the stream, the server and the throughput estimate. It is valid for 30 s, and only a
// viewer with a slot gets a first one.
//
// Effect, by event:
//
//   - A 200 or 204: Renews it.
//   - A 503 other than slow-link, from any node: Renews it if it is still valid, with the same claims.
//   - It has expired, but the viewer has asked this directory node at least every 30 s since it was valid: The node
//     renews it in its redirect, so a client that ignores the Link of a 503 keeps its priority.
//   - It has expired, but its slot is in use: It still works.
//   - The node's wall clock has been stepped since its start: It issues and checks the token by its old or its new
//     clock, whichever keeps the token valid longer, up to 15 minutes.
//   - It expired up to 5 minutes before the node started and, on a server, after the stop that outage-start.json
//     records: The node accepts it for its first 30 s, and a directory node renews it in its redirect, so an outage
//     costs no priority.
//   - It expired while the node, or most servers of a directory node's region, lacked CPU time or limited handshakes,
//     up to 5 minutes ago: The node accepts it until 30 s after that has ended.
//
// One token is one slot:
//
//   - A server that admits a displaced viewer tells the token's server, which drops its slot and forwards that token's
//     requests for 30 s. If the message is lost, the old slot expires.
//   - Each viewer ID has two arbiters: the server where it joined, and the next one of that region in the roster. A
//     slot is registered with them when a resume or a move has its first response, and every 10 s while it lives. An
//     arbiter that knows two slots introduces their servers, and the older slot ends once its server hears from the
//     newer one. So no copy of a token gains one, whichever server it names and however old it is.
//   - A slot gets each segment once. Repeats and switches are paid from a credit of 20 s that grows by one second each
//     second: a repeat costs 10 s, and a switch that gets a body 2 s. A viewer with one request at a time that lacks
//     the price waits until it has 2 s of credit, and pays what it has, so it is never refused. A resume, a request
//     beside four others, or one whose credit a concurrent request takes first, waits for the next segment instead,
//     and gets 503 unavailable if none comes during its hold or the broadcast has ended.
//   - A server remembers the credit of a viewer that has left for 30 s, and charges its return as a switch. The slot
//     counts against the share of its address until it is 2 s old and its credit would be full again.
package delivery
