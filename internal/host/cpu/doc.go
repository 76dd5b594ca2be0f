// Package cpu orders the work of a process that gets less CPU time than it needs, and detects that shortage.
//
// Go's scheduler has no priorities, but it polls the network only when a processor has no runnable goroutine,
// and otherwise every 10 ms. A Waiter uses that to wait for an idle processor. A Queue starts a bounded amount of
// each Class whenever a processor is idle, so saves, copies and proofs, which never wait there, find short run queues.
// A Monitor sends a probe through the same wait, and limits the Queue's TLS handshakes.
//
// # Turns
//
// Each time that a processor is idle, a server starts 16 deliveries, and TLS handshakes:
//
//   - Six, without a limit, while over a quarter of the new connections are resumes. If CPU time is short, catch-up
//     waits.
//   - Otherwise one, up to a limit for each 50 ms. A late probe halves that limit, down to 1, and a prompt one doubles
//     it.
//   - Only one a second, once deliveries have waited for 1 s without a break.
//
// A saturated server starts nothing that adds to its load. It holds a new viewer's refusal for 2.1 s, waits longer for
// other nodes, and refuses instead of redirecting if a proof is late.
//
// # Thresholds
//
// A server sends 20 probes a second. It is saturated if probes were 10 ms late, or deliveries waited for a processor,
// for two thirds of the last 2 s. Its reserve is reached if it has used three quarters of its processors or of
// its quota in that time, not counting 2 ms for each join. In both cases, a server with 200 viewers admits only
// displaced ones.
//
// A server that holds 128 streams starts no broadcast while it is saturated, or uses 80% of its processors or quota.
// Other processes on its cores count only by the delays that they cause.
//
// The backlog is the time for which deliveries have waited without a break, and without yielding to resumes. From 1 s,
// a viewer whose segment still waits 5 s after its save loses its slot, and a waiting window fetch gets 503. From 2 s,
// a saturated server refuses displaced viewers too, with a Retry-After of 1 to 8 s, and then admits 2% more each second
// while the backlog is shorter.
//
// A server that needs under 0.75 cores runs with GOMAXPROCS 1, until work waits for 10 ms or a large garbage collection
// is near. A directory node raises its nice value by 10, which Linux compares only within one control group.
package cpu
