# Recovery behind a packet queue

## Problem

Viewers and servers took delay for failure, and answered it with handshakes, which sustained the delay. Four entries have the bugs:
[the release of a region](bug-region-release.md), [the viewer's retries](bug-viewer-retries.md), [repeated refusals](bug-repeated-refusals.md) and [a move into a partition](bug-move-into-a-partition.md).

## Method

Measured with `bitlark-lab` on four cores of a shared machine: 6 servers in 3 regions, 100 streams and 4,000 viewers, which need 14,900 packets a second. All packets pass one deep queue, as with
`DEEP_QUEUE=1 scripts/packet-shortage.sh`. The limit is in percent of that rate. A shortage is 60% of it. Faults last 10 s unless stated.
Recovery is the time from the fault's end until deliveries stay above 90%, in steps of 2 s. Each row is **one run** unless it lists several.

## A region's partition

Each row adds to those above.

| Change | 165%: violations; retries | 140%: violations; retries; recovery |
|---|---|---|
| 61c0118, for comparison | 0; 197 | |
| 03ac1ae5 (an invalid run, with a late load generator) | 2,455; 53,692 | |
| The release is spread from 2.75 to 4.5 s again | 371; 46,222 | 2,011; 67,114; 20 s |
| The viewer waits longer after late responses and handshakes | 110; 13,060 | 1,741; 31,060; 14 s |
| Behind a queue, a hold counts from the previous response, and from 200 ms a stale replica refuses | 88; 539 | 428; 10,795; 8 s |
| That threshold is 100 ms | | 117; 2,926; 4 s |
| From 50 ms, the rest of an evacuation gets hints of up to 6 s | 0; 514 | |
| **The spread starts at 2.5 s** | 0; 396 | 107; 3,553; 6 s |
| The same with 100 ms instead of 50 | 38; 733 | |
| The chosen row again, in an invalid run with a stall of 1.2 s | 96; 1,404 | |
| **Redirects of stale replicas have a budget,** which a stall or a late detection cannot exceed; three runs | 0; 403 to 427 | |

The three rows with the first thresholds also had the variants of the viewer that are listed below as without effect. The remaining 400 retries are the refusals that pace the evacuation.

**Wrong guess:** that spreading the release again would suffice. 61c0118 passes narrowly, with a queue of 384 ms. Since then, viewers connect to their standbys after 2.5 s of silence, and a hold of 2.1 s
and a round trip of 0.4 s reach that. Once the hold was shortened, omitting that early connection changed nothing (452 retries against 514).

**The cliff is at a round trip of 200 ms,** Linux's least retransmission timeout. Beyond it, needless retransmissions and their acknowledgements add 40 to 70% to the packets. A handshake's packets follow its redirect by
several round trips, so a threshold near the cliff acts too late.

A server measures the queue without a new message. The clock anchor of each peer is its shortest transit time, and the median excess over it is the queue. A failed peer gives no sample.

## The viewer

A shortage at a limit of 140%. All rows but the first have the servers' changes.

| Design | Recovery | Retries | Longest queue |
|---|---|---|---|
| 03ac1ae5 | 28 s | 72,475 | 5.5 s |
| The viewer of 03ac1ae5 | 22 s | 68,220 | 5.4 s |
| Fixed timeouts. No dial is abandoned, and each connection is kept for reuse | **Not in 40 s** | 57,633 | 8.8 s |
| Timeouts grow after a late response, and halve with each timely one | 14 s | 32,150 | 4.1 s |
| **They grow only if handshakes were late too, and the first timely response restores them** | 14 s, 14 s | 31,307, 32,522 | 4.3 s |

The fourth row also ended dials after 0.8 s, kept those that follow a backoff, learned from slow handshakes and halved the budget for 20 s. None of that had an effect beyond the noise, also
with a paused region (10 to 16 s in nine runs). Halving and the smaller budget would weaken the bound of a resume, so all were dropped.

**Why this design does not keep the bound of 4 s for every viewer.** After a late response, a viewer sees the same silence whether the queue persists or has ended and its server has paused. For the second case it must ask
another node within 4 s, so it does that in the first case too, at each poll. That is one more exchange for each poll at least, and three with silent standbys. While the round trip R exceeds the timeout, a viewer then offers
(1 + k) / R exchanges a second for k such requests, against 0.5 in health. With a capacity of c times the healthy load, R settles at 2 (1 + k) / c seconds. That exceeds 2.9 s for c below 1.38 with k = 1, and below 2.76 with k = 3.
Reuse also completes up to four handshakes for each viewer, which is the third row.

This is an argument about this design, which that row supports. It does not prove that recovery and the bound conflict in every design. Its premises are:

- **The timeout is 2.9 s,** which leaves 1.1 s for a handshake and a cold replica. A refusal also meets the bound, so a request that forbids waiting could start at 3.6 s on an open connection.
  With k = 1, R exceeds that only for c below 1.11, a load above 90%. At 80%, R would settle at 3.2 s and the extra requests would stop. That design was not tried.
- **k = 3 needs silent standbys,** as in a paused region, while the promise names only the viewer's own server. With k = 3 and 3.6 s, the conflict remains for c below 2.2.
- **Each extra request costs a whole exchange, and all viewers have the same R.**

So the bound is given up only for the poll after a response that took over 2.9 s, while a handshake took over 0.4 s and none took less. Each further late response renews that without a handshake.
An unanswered handshake counts, so an outage of the viewer's own link qualifies too. The checker has no such exception. A slow server on an idle path changes no timeout.

In the model of `TestViewersRecoverInTimeBehindADeepPacketQueue`, which charges a canceled dial as a complete one, 03ac1ae5 never recovers. The chosen design needs 71 s at 110%, 56 s at 125%, 31 s at 165% and 17 s at 300% (simulated).

## The highest load that recovers

Recovery in seconds, by the steady load in percent of the limit. An asterisk marks a run that is invalid, because its load generator was late.

| Fault | Version | 50% | 61% | 71% | 80% |
|---|---|---|---|---|---|
| A region's partition | 03ac1ae5 | 0 | 20* | | |
| | Now | | 0 | 6 | |
| | Now, for 60 s | | | 0 | |
| Its pause | 03ac1ae5 | 0 | 16* | | |
| | Now | | 4 | 10 to 16, with variants | |
| | Now, for 60 s | | 10* | 14* | |
| Its kill and restart | 03ac1ae5 | | 2*, with 35 violations | | |
| | Now | | 0, with none | 0 | |
| A shortage | 03ac1ae5 | 14* | | 28 | Not in 30 |
| | Now | 8 | 12, 12 | 14 | |
| | Now, for 60 s | | | 18 | |

At 75% and 80% the queue began before the partition, so those runs say nothing about it. Both recovered, 2 and 6 s after its end.

`scripts/search-packet-limit.sh` with `--scale 0.002 --warm-up 14s` has a shortage of 6 s. Deliveries recovered in 20 s at 60% before, and now in 10 s at 60% and 13 s at 70%.
Joins were as fast as before only after 47 s, and now after 30 and 50 s, because catch-up keeps a queue.

## Cost without a packet limit

| | 03ac1ae5 | Now |
|---|---|---|
| Segments that a partitioned region's 1,300 viewers skip, with markers | 0 | 65 |
| Resume p50; p99 after a region's pause, ms | 1,989; 3,334 | 1,899; 3,328 |
| `raid-click` at scale 0.002: raid join p99; background p99, ms | 223; 219 | 224; 220 |

## What stands in the way of 10 s at 80%

- **The first timeout.** A viewer whose last response was in time dials three standbys and an entry within 0.6 s, as the bound requires. Behind a queue of 4 s, each canceled dial costs about ten packets, because the server repeats its SYN-ACK until the
  reset arrives. A capture had 190,000 such packets, which are 9 s of the capacity at 140%. With `net.ipv4.tcp_synack_retries=1`, recovery took 10 s instead of 14.
  That was not adopted, because a connection also needs those repetitions while the listen backlog is full.
- **80% is no steady load here.** At a limit of 125%, the burst of the most popular stream alone passes the cliff. The queue reached 1.2 s without any fault. At 03ac1ae5 it was as long, 0.26 s, after the first 3 s.
- **Catch-up has no pace.** After a recovery, the broadcasters' backlog keeps a queue of 0.3 s until it has been delivered.
