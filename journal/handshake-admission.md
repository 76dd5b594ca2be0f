# Handshake admission

## Problem

A TLS handshake is most of a join's CPU time, and `net/http` starts every one at once. When more arrive than a node can complete, each finishes after
its client has left, and admitted viewers wait behind them all.

`bitlark-lab bench handshake-burst` gives one core 1,000 viewers, and measures its capacity for joins in a closed loop. It then offers five times that for 5 s,
and 40% for 10 s. A client gives up after 2 s. Recovery ends with the last join that fails or takes over 100 ms.
The goals were 80% of the capacity completed, no viewer affected, and recovery within 2 s. The first and the last were missed until [SYNs were dropped](#dropping-syns).
The order and the variable backlog below were later [replaced by one queue](mass-resume.md).

## Options

Measured over veth on 8-core virtual machines, one run each.

| Design | Joins/s: completed | capacity | Viewers' p99, ms | Recovery |
|---|---|---|---|---|
| 1924d69 | 107 | 1,168 | 2,292 | None in 10 s |
| Wait for an idle processor after reading the ClientHello, newest first | 16 | 1,014 | 621 | None in 10 s |
| **Also wait before that, without a goroutine** (1d53494) | 393 | 1,325 | 75 | 0 s |

I had assumed that only the cryptography mattered. But a goroutine, its stack and a parsed ClientHello for each connection that was never served took all the CPU time.

Idle time needs no rate limit, which would depend on the machine and its other load. Go has no priorities, but it polls the network only when a
processor has nothing to run, or else every 10 ms. So a byte through a pipe is a wait for an idle processor (`internal/idle`).

### Order

The newest connection goes first, because in a long queue the oldest is about to be abandoned.

That alone starves a short queue that never empties. With a closed loop of 64 dials, in `tls-small-15000-1`, a connection waited 10 s and was reset in three
runs of three. One start in 32 now goes to the oldest (9542ada), and none of three runs had a reset. In a burst that can waste 3% of the handshakes.

Two variants of 9542ada were not kept. Each ran alternately with it.

| Variant | Runs | Completed, % of capacity | Recovery, s | 9542ada: completed | Recovery |
|---|---|---|---|---|---|
| Oldest first while it has waited under 100 ms | 6 | 40 (28-76) | 0.7 (0-1.3) | 51 (21-97) | 1.3 (0.6-9.4) |
| No delay before an accept on a saturated server | 4 | 30 (17-41) | 9.9 (7.6-9.9) | 62 (30-103) | 8.6 (1.5-9.7) |

The first seems to recover sooner and complete fewer, and needs one more timing constant. It deserves a quieter machine. The second tested my suspicion that the
delay filled the kernel's accept queue, which is first in, first out. Removing it did not help.

## Result of the order alone

Medians and ranges of three runs.

| Link | Server | Completed, % of capacity | Viewers' p99, ms | Recovery, s |
|---|---|---|---|---|
| veth | Bitlark | 37 (28-52) | 122 (42-549) | 3.7 (1.5-8.4) |
| | nginx | 41 (41-43) | 10 (10-14) | 5.4 (5.3-5.8) |
| loopback | Bitlark | 70 (47-85) | 84 (65-629) | 1.6 (1.1-8.9) |
| | nginx, with a late load generator | 35 (30-56) | 2,086 (1,307-2,720) | 9.9 or none |

- In the run with 393 joins/s, 65% of the core went to interrupts and packet processing for the offered connections. The kernel spends that before
  admission can act. On loopback the clients' cores pay much of it, and the completed share rises from 37% to 70%.
- The machines' speed drifts between the measurement of the capacity and the burst, which is the likely reason for the wide ranges.
- The core stays about 85% busy after the burst, and one slow join then extends the recovery.

## Dropping SYNs

A profile of the server's core on veth gave the roofline. A join takes 610 µs. A connection that is never served takes 100: 45 for its packets, 14 to accept it, 20 to
close it, and 20 in page faults and garbage collection. Four of those come with each join, and 80% would leave them 29 µs each. No order in user space can reach that.

So the kernel must refuse the excess before it is a connection (d2fa6c9). While 512 connections for each processor wait, which is about 0.3 s of handshakes, the node calls
`listen` again with a small backlog. One run each: 21% and a recovery of 9.7 s before (41% and 0 s in another), 83% and 1.0 s after. That commit also starts the oldest
connection while it has waited under 0.2 s, which was not measured by itself.

Two alternatives were rejected by reasoning. A backlog that is always small would drop a short burst on an idle node, and its queue is first in, first out. A backlog of 0 would
also drop the last packet of handshakes that are in flight. The price is that a client without another node repeats its SYN only after 1 s.
