// Package raid applies announced raids on one server: it tells the audience of each source, and prefetches the target.
// docs/integrate/raids.md describes the API.
//
// The directory node writes the raid to etcd, under a lease. Every server watches all raids and compares switch_at
// with its own wall clock, so a clock error shifts the switch of that server's viewers.
//
// A server with viewers of the source holds a replica of the target, with the three segments at which an HLS player
// starts, and ignores the planner's drains of it. At the switch it answers each viewer's held request with 204, so the
// next request needs no new connection.
//
// A segment of the source that would start less than 0.4 s before the switch, given the egress backlog, is held until
// that 204. A viewer that stays gets it with its next request. One that is already queued starts by then, whatever the
// load.
//
// A server that starts, or gains its first viewer, during the countdown starts the copy within 0.5 s. It withdraws the
// raid's headers while the target has had no freshness proof for 4.5 s. A viewer that joins the source after its
// instant stays there, but for 30 s the raid still reaches one that resumes. A server without etcd may miss a
// cancellation, so it withdraws the headers within 5 s, until it has compared its raids with etcd's.
package raid
