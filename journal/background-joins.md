# The tails of background joins and HLS joins

## Problem

The background's join p99 was 309 to 381 for a target of 300, and 374 to 411 with HLS players for one of 400. An HLS raid had 284 to 343 for a target of 280.
[Earlier attempts](remaining-join-targets.md) had left the slow connects untraced.

Times are in ms. Unless stated, figures are measured with `raid-click` at scale 0.02, cut to 24 s after a warm-up of 25 s, on a 32-core AMD EPYC virtual machine. Each is one run.

## Causes

A temporary patch logged the stages of each join, and matched them with the `gctrace` of its worker and of its server. The table has the slowest 2% at `7eda48ec`.

| Cause | Background, 45 joins | With HLS, 44 | HLS raid, 159 |
|---|---|---|---|
| A redirect alone | 23, of 293 on average | 10, of 430 | 27, of 318 |
| A garbage collection of the load worker | 8 | 18 | 85 |
| A wait for a first copy | 11, of 330 | 10 | 18 |

- **31% of the background's joins were redirected.** Such a join takes 275, so any delay of 25 put it above the target. At this scale only 0.6% wait for a region's first copy.
- **A worker's collections took 120 to 300.** No real viewer shares its process with 7,000 others. A raid's worker also used up its memory in the raid's last second, which took two runs with Go viewers to a p99 of 232 and 252.
- **The servers' collections were a wrong suspect.** They take about 16. `GOGC=400` made them four times rarer, doubled a server's memory, and left the HLS background at 412 against 417.

## Changes

**A correction of the lab, and no gain.** On one host, the background's arrivals now run in workers of their own, as raids do. Both kinds of worker get twice the memory.
On several hosts the arrivals stay with their streams, because the merged history would otherwise contain nearly every stream. A background p99 of many hosts therefore still includes the workers' collections.

**More joins are served at their entry server.** [Move credits](hosting-rule.md#serve-first-move-afterwards) paid for 5% more replicas, although these regions copy 0.04 bytes for each delivered one, and 0.11 are allowed.
They now also pay for every replica that keeps a region within `SpareReplicasPerViewer`, 0.1, while a tenth of its capacity is free.

| | Background p99 | In the raid; outside | Redirected | Raid p99; p99.9 | Copy bytes |
|---|---|---|---|---|---|
| Before, seed 601 | 295 | 288; 299 | 31% | 217; 277 | 0.044 |
| The lab's correction alone, 602 | 286 | 287; 286 | 33% | 219; 280 | 0.044 |
| **Both, 601 and 604** | 279, 278 | 276; 280 and 279; 278 | 2.6%, 2.3% | 216; 227 and 216; 224 | 0.049 |
| The old lab and `move_copy_share=0.5`, 602 | 253 | 306; 235 | 0.5% | 252; 269 | 0.050 |
| HLS before, 603 | 417 | 424; 414 | 39% | 301; 332 | 0.042 |
| HLS with the lab's correction, 603 and 605 | 341, 358 | 368; 336 and 372; 337 | 38%, 41% | 281; 326 and 302; 330 | 0.042, 0.041 |

The new rule's own gain is 8 at p99, 58 at p95, and 54 at the raid's p99.9. It does not apply to HLS players, which [cannot be moved cheaply](hosting-rule.md#serve-first-move-afterwards).

Measured on a later main with both changes and new seeds, 702 to 706. No run has a violation, a refusal, a skip or a reversal.

| Workload | Raid p99; p99.9 | Background p99 | In the raid; outside |
|---|---|---|---|
| `raid-click`, uncut | 216; 225 | 279 | 279; 279 |
| `holdout/several-raids`, cut to 38 s | 278; 391 | **305** | 301; 316 |
| `raid-chain`, cut to 35 s | 293; 345 | 278 | 280; 276 |

The slowest 1% of those two raids wait 112 and 119 for their headers.

Simulated with seed 77, with `spare_replicas_per_viewer` 0 and then 0.1. No run has a violation, a dropped viewer or a reversal.

| Workload, scale | Redirects for each background join | Copy bytes | Moves |
|---|---|---|---|
| `raid-click`, 0.02 | 0.33; 0.01 | 0.041; 0.047 | 225; 1,050 |
| `raid-click`, 0.25 | 0.44; 0.44 | 0.101; 0.101 | 5,658; 5,658 |
| `channel-surfing`, 0.02 | 0.35; 0.22 | 0.043; 0.057 | 2,668; 7,509 |
| `holdout/uneven-fleet`, 0.05 | 0.43; 0.04 | 0.042; 0.050 | 812; 5,858 |
| `holdout/several-raids`, 0.05 | 0.38; 0.15 | 0.063; 0.067 | 1,879; 3,911 |
| `holdout/full-fleet-switch`, 0.05 | 0.35; 0.33 | 0.050; 0.051 | 1,273; 1,549 |
| `peak-region-lost`, 0.05 | 0.37; 0.13 | 0.057; 0.062 | 7,788; 13,155 |

**A fleet of 14 regions gains nothing,** because its small streams already need over 0.1 replicas for each viewer. Its simulated p99 stays at 360, which is a region's first viewer: 207 and the round trip to the nearer holder.

| Option | Why not |
|---|---|
| A `move_copy_share` of 0.15 or 0.5 everywhere | Simulated at scale 0.25, copies rise from 0.102 to 0.107 and 0.110, which is the limit. The p99 stays at 361 |
| Replicas that drain after the first segment | They cost a quarter as much, by calculation, but [made small raids lose replicas](bug-small-raid-loses-replica.md) |
| A first copy from a nearer region | Not built. Only an origin keeps warm connections to a region, and a cold one needs up to eight round trips |

## HLS raids

**The target of 280 is still missed.** The floor is 248. Before the surge is seen, 0.35% of the joins are redirected, and about 0.2% wait for a first copy. The rest of the slowest 1% are 5 to 10 late
in each of the handshake, the playlists and the body, on a host that has 23 of its 32 virtual cores busy. These temporary edits ran with seed 605, cut to 17 s.

| Variant | Raid p99 |
|---|---|
| Unchanged, cut to 24 s | 302 |
| A server uses all processors after three handshakes in 100 ms | 442, with up to 3 cores stolen |
| Twice as many raid workers | 287 |
| Both | 284, for 4% more of a server's CPU time |

Neither was kept: the differences are within those between seeds.

## Exact joins

**The target of 350 is the floor, and is missed.** An exact join needs the word of both holders, from after its request. Among these three regions the farther holder is always 143.3 away for the viewers of at least one,
so their floor is 206.8 + 143.3. The simulator, which has no CPU time and no jitter, has a p99 of 350. Real processes have 380 before and 394 after these changes, with other seeds: a p95 of 362,
and then probably joins that wait for a segment which the answer has named. The background's p99 fell from 513 to 450.

A lease would reach about 220, but is not safe here. The owner could acknowledge without a silent replica only once that replica's clock is assumed to have passed the lease,
and a virtual machine that pauses with its clocks would then give a wrong answer. Without that assumption every save waits for every replica. A join with `max_stale` is the form of that trade which the client chooses.

## HAProxy over nginx

The open idea was that a full entry server sends the first segment for a slot that another has reserved. Its upper bound needs no such protocol: a temporary edit admitted new viewers up to 97% of the link.
`peer-raid --raids 3 --congestion-control bbr --initial-window 64`, seeds 41 to 43, five variants at once on 6 cores each. The forwarder had 2 to 8% late packets, so only the third seed is nearly valid.

| Variant | Join p99 | Later segments, p99 |
|---|---|---|
| The peer | 671, 550, 320 | 379, 369, 370 |
| Unchanged | 374, 334, 318 | 529, 597, 391 |
| `TCP_NOTSENT_LOWAT` of 64 KiB | 665, 349, 316 | 800, 758, 441 |
| No full entry server | 352, 322, 301 | 550, 472, 386 |
| Both | 398, 330, 301 | 759, 802, 427 |

Even the upper bound gains only 12 to 22, and would lend new viewers the reserve of displaced ones. The limit of unsent bytes delays later segments. Neither was built.

**The target is missed on a quiet machine,** where the peer's tail is much shorter. With 16 cores for each stack, about 1% late packets and seeds 61, 63 and 65, Bitlark has 313, 316 and 307, and the peer 256, 246 and 252.
The p90 is already 254 against 230, and the median is equal. So full entry servers, which affect about 1%, are not the main cause. First copies and saves on the same 400 Mbit/s links are the suspects, and are not traced.

## Chains and cold raids

Simulated at scale 0.25 with seed 78, `raid-chain` has a p99 of 302 and `raid-from-cold` 345. The slowest 1% of the chain wait 139 for their region's first copy, and have no redirect and no queue.
That is one round trip to the origin. Only an announcement lets the copy start before the first viewer.

## Not done

The link model still shares a saturated link equally, so its p90 there is 900, against 500 on real TCP.
