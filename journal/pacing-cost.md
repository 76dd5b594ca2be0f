# The CPU time of BBR's pacing

## Problem

With BBR, the default, `mix` [saturated eight cores](remaining-join-targets.md#one-server) where CUBIC needed 3.5. The pacing timers were suspected. Nobody knew how much of that a real viewer causes,
because a veth pair has no delay.

## Cause

BBR asks for pacing when it starts. Without the `fq` qdisc, `tcp_pacing_check` then arms a high-resolution timer for each burst, and reprogramming the timer leaves a virtual machine. CUBIC sends when an acknowledgement arrives.
`tcp_tso_autosize` gives a burst 1 ms of the pacing rate, plus 64 KiB that halve with each 2^`tcp_tso_rtt_log` µs of the round trip. With the default of 9, a viewer at 100 Mbit/s and 20 ms gets 12 KB, or 125 timers for a segment.

## A benchmark with delay

`bitlark-lab bench tls-reference-link` has 250 TLS viewers of 10 streams on one server core, each behind the reference link. The forwarder divides every burst into pieces of 8 packets, and clients acknowledge each piece.
So larger bursts save the server no acknowledgement. All runs are on a shared Zen 5 virtual machine, with under 0.5% of late packets. Figures are µs of the server's core for a segment of 1.5 MB.

| Server | Algorithm; `tcp_tso_rtt_log` | A first series | Three alternating runs |
|---|---|---|---|
| `61c0118` | CUBIC; 9 | | 2,857, 3,085, 2,939 |
| New | CUBIC; 9 | 3,051 | |
| New | BBR; 9 | 4,272 | 3,797, 3,729, 3,759 |
| **New** | **BBR; 14** | 2,423 | 2,913, 2,751, 3,362 |
| New | BBR; 15 | 2,884 | |
| nginx 1.31.1 | BBR; 14 | | 4,187, 3,827, 3,440 |
| New, `parts=1` | BBR; 14 | | 3,432, 3,365, 3,601 |

For a distant viewer BBR costs 1.2 to 1.4 times CUBIC's time, not over twice. With 14 it costs 0.89 to 1.14 of `61c0118`, so the regression is gone, but the target of 0.85 is **missed**.
So is twice nginx's rate, at 1.0 to 1.4: the core is under half busy, and both servers pay for the same interrupts. CUBIC was not measured with 14, and probably gains too.

`parts=1` costs 1.18, 1.22 and 1.07 of whole segments, so its target of 1.15 is still **missed** in two runs of three. A quarter of those segments were whole, because the viewers began with a backlog.
[Three changes to that path](parts-cpu.md) had gained nothing, and larger bursts do not change the ratio.

## What larger bursts cost

`go test ./internal/lab/realnet -run - -bench CongestionControl/.*/tso -benchtime 1x`, one run of 44 s each, three at a time on three cores. Cells are the medians of the first and of later segments in ms, and the queue's overflows.

| Path | 9 | 14 | 15 |
|---|---|---|---|
| 100 Mbit/s, 20 ms, 1% loss | 203; 156; 0 | 198; 155; 0 | 190; 155; 0 |
| The same with a queue of 5 ms and no loss | 198; 146; 2,720 | 190; 153; 2,548 | 175; 160; 3,126 |
| 20 Mbit/s, 60 ms, 1% loss | 777; 693; 282 | 797; 688; 338 | 767; 686; 272 |
| The same with a queue of 15 ms and no loss | 747; 664; 3,297 | 778; 665; 4,782 | 867; 685; 7,603 |
| 7.5 Mbit/s, 60 ms | 1,660; 1,660; 192 | 1,661; 1,660; 272 | 1,690; 1,660; 261 |
| 20 Mbit/s, 20 ms, shared with a CUBIC download, queue of 20 ms | 878; 780; 794 | 929; 787; 1,648 | 1,023; 865; 2,036 |

14 costs up to 6% of a segment's time and twice the overflows on a slow, shallow link. 15 costs up to 17%, and saved no more CPU time.

`peer-raid --leave-after-join` with both changes of this entry, against `7eda48ec` with bursts of 8 packets. Join p99 in ms:

| Loss | New | Before |
|---|---|---|
| 1%, 700 joins, three cores | 414, 414 | 440, 441 |
| 0.1%, 500 joins, six cores | 255 | 247 |

The forwarder had about 1 point more late packets with the large bursts.

## Decision

| Option | Result |
|---|---|
| **`tcp_tso_rtt_log = 14` in `deploy/90-bitlark.conf`** | A quarter less CPU time at 20 ms, by the medians. At 60 ms a burst grows by only 8 KB. No socket option does the same |
| **The host's algorithm for clients within 2 ms** | The rule between nodes now covers viewers. It changes nothing for a distant viewer. A proxy or cache in the same site no longer costs twice the CPU time, nor waits for BBR's probe. The default on a veth pair is therefore the row for CUBIC, if that is the host's algorithm |
| `fq` | These kernels lack it, so it is still untested, and not recommended |
| BBR for the join, then CUBIC on a path without loss | Not built. Later segments need BBR most: CUBIC is slower than playback at 1% loss. CUBIC also fills any queue until it loses packets, so a server could hardly tell the two kinds of path apart |
| A limit on the pacing rate | Not built. `SO_MAX_PACING_RATE` only lowers the rate, which makes bursts smaller |

The algorithm is now set on each accepted socket, from its handshake's round trip. That overrides a route's `congctl` unless it is locked, so the lab's routes lock theirs.
`mix --congestion-control bbr` still forces BBR on a path without delay, with bursts of 8 packets, and presumably still saturates its cores. It was not run again.
