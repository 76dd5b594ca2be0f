// Package cpu orders the work of a process that gets less CPU time than it needs, and detects that shortage.
//
// Go's scheduler has no priorities, but it polls the network only when a processor has no runnable goroutine,
// and otherwise every 10 ms. A Waiter uses that to wait for an idle processor. A Queue starts a bounded amount of
// each Class whenever a processor is idle, so saves, copies and proofs, which never wait there, find short run queues.
// A Monitor sends a probe through the same wait, and limits the Queue's TLS handshakes.
package cpu
