# A lab server's CPU time and connections after the redesign

## Problem

In `raid-click` with small segments a server took 11 to 22% more CPU time than at `61c0118`. In a fleet of 1,200 it had [1.9 times the connections](scale-after-the-redesign.md#what-grows-with-the-fleet) of one among 120.

## CPU time

Two profiles at scale 0.005, with `--segment-bytes 300 --coalesce-responses`, had 31.8 s against 28.3 s. Garbage collection explained 0.8 s of the difference, and threads that wake each other 0.8 s. The rest is spread over dozens of functions.

| Cause | Share | Change |
|---|---|---|
| The key loader and the state file copied all held streams, seven times a second | A quarter of the allocated bytes | Both reuse an array |
| A process took all processors from 70% of the heap's growth until Go began its collection, which can be at 95% | The futex calls, 2.6% | A process that is not busy starts the collection itself, and returns to one processor |
| A heap of 45 MB is collected every few seconds | 5.6%, with the first row | A small heap may have 64 MB of garbage, up to twice its size. The lab's nodes now have the product's heap settings |
| The lab gathered the metrics of the process and of the runtime every second | 2 to 3% of a nearly idle server | Only the default registry has them |
| Selecting standbys grew a slice, and copied each member | 4% of the allocated bytes | One allocation |

**Wrong guesses:** `usage.Meter.addUsage` has 0.4% of the profile, including `Session.recordVideo`, and `Hub.updateStreamReplicas` no sample. `Hub.measureRendition` has none without renditions; it now skips the validation of an unchanged list.
The lab's sockets use Reno, so BBR costs nothing there.

Server µs for a delivery on six cores of a shared Zen 5, whose speed drifts by a fifth. The changes were not measured apart, and all but the last builds had a ballast of 32 MB instead of the third row's minimum.

| Runs | New | Beside |
|---|---|---|
| Alternating, seeds 1 and 2 | 177, 178 | `7eda48ec`: 203, 193 |
| Alternating, seeds 11 and 12, each under its own lab | 200, 193 | `61c0118`: 158, 166 |
| At the same time on the same cores, scale 0.003, with profiles | 174 | `61c0118`: 165 |
| The same without profiles, and with the minimum; seeds 22 and 23 | 184, 180 | `61c0118`: 174, 168 |

So the changes save about a tenth, and a server is **still above `61c0118`**, by 5 to 7% in the simultaneous runs. In the second row the load workers differed as much, at 108 against 86 and 93, and the new lab had one more of them.

## Memory

Peak MiB of `tls-small-1500-1` and `tls-small-7500-1`, as the median and range of three runs unless there is one.

| Build | 1,500 viewers | 7,500 | KiB for a viewer; target 30 |
|---|---|---|---|
| `7eda48ec`, three series | 90; 89 (87-90) | 261; 285 (280-295); 284 (255-288) | 29, 33, 33 |
| With the ballast | 100 | 295 | 33 |
| With the minimum instead | 98 | 310 (302-315) | 36 |
| **Also no early collection if the process has one core** | 98 (98-101) | 302 (302-302) | **35: missed** |
| Also a `GOGC` of at most 60; not kept | | 297 (291-297) | |

I blamed the ballast after the first pair of runs, which was wrong: the peak is as high without it. The last row gained 2%, and its core was a tenth busier.
The peak seems to be set by the burst of joins, in which one trace had 20 MB of stacks. These builds also have other changes since `7eda48ec`, so the cause of the 18 MiB is not established.

## Messages between nodes

Counted in a build with counters, with 72 servers that own 15 streams each. A server sent 190 packets with data a second, and as many bare acknowledgements.

| Messages a second | |
|---|---|
| Assignments to observers, four for each save | 30 |
| Pings and pongs | 30 |
| Heartbeats of idle sessions | 21 |
| Proofs and clock readings | 16 |
| Appends and their acknowledgements; copies | 15; 4 |
| Not counted: reports, calls, and the share of the directory nodes and of etcd | About 70 |

Only the heartbeats can go without delaying a save, a proof or a failover.

## Connections

That server had 114 sessions, of which 60 were idle. Most idle ones led to voters, which a server pings in its first 10 s, and to gateways. All lasted 10 minutes.

A protocol now keeps eight sessions that have been idle for 12 s. A further one ends once both nodes consider it surplus, which its heartbeats say. So a small fleet keeps all, as before. These never count as idle:

- the sessions with a gateway, and between the two origins of a stream, for which a join may wait;
- those that carry saves or repairs, whose congestion window a takeover needs;
- the segment session of a live link, whose end would cancel its subscriptions.

Beyond its first 16, a client of a holder closes after 12 s instead of 2 minutes.

Six streams for each server and one run each, 37 s after the first broadcast. Connections are the median of all processes.

| Servers | Connections before | After | Packets between nodes a second, before | After |
|---|---|---|---|---|
| 120 | 127 | 109 | 29,830 | 28,158 |
| 240, saturating their 12 cores | 160 | 152 | | |

The background join p99 was 442 before and 389 after with 120 servers, of 166 joins.
Both runs with 240 servers collapsed for lack of CPU time, with 9,365 and 9,601 violations. The second recovered more slowly, with the same number of dials; that was not traced.

So this shows no better ratio, and the target of 1.2 is **not shown to be met**. Gateways alone need up to 104 connections with 14 regions, against 64 with 9, and the rule keeps them.

| Cost or option | |
|---|---|
| A message that crosses the end of a session is lost | As at any disconnect. It needs a first message within one round trip of the end |
| Sessions end more often | A forward step of the wall clock is more often taken for a suspension, which is the safe error |
| One gateway in each region, or no warm connection to the second | Not built. It would save up to 52 connections, and slow the first copy after a gateway's failure |
| One connection for control and segments | Not built. A proof would wait behind a segment |

## Latency of parts

With parts of 400 ms, the p99 from the encoder to a viewer is 304, 311 and 297 ms, for a target of 500. That is `raid-click --parts --scale 0.0025` cut to 24 s, with half of its streams and a fifth of its viewers, on three cores and tmpfs.
At the full load the generator was up to 187 ms late on six cores of that host, so that has no new figure.
