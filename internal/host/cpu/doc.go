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
package cpu
