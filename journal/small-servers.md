# Raids on small servers

## Problem

The policy was tuned on 25 Gbit/s servers, and the default capacity is 1 Gbit/s. On real TCP with 400 Mbit/s servers,
17 or 18 of a raid's first 20 joins went to two of eight servers. The simulator reproduces it. These workloads have
6 Mbit/s streams, a Zipf exponent of 1.1 and a background of 45% of capacity:

| Name | Servers, regions | Mbit/s | Streams | Raid | Seeds |
|---|---|---|---|---|---|
| A | 8, 1 (one directory node) | 400 | 13 | 160 in 10 s, no viewers before | 30 |
| B | 8, 1 (one directory node) | 400 | 13 | 160 in 3 s, no viewers before | 30 |
| C | 96, 3 | 400 | 100 | 1,000 in 5 s | 10 |
| D | 96, 3 | 1,000 | 200 | 2,500 in 5 s | 10 |

In C, the slowest 1% of joins waited 413 ms for their *replica*, and 4 ms for the scheduler. A directory node added a
replica only after 10 redirects. With three nodes that is up to 30 first segments on the first holder, or 900 ms of
its link, and the copies to the new replicas shared the link with them. At 25 Gbit/s the same 30 take 14 ms.

## Options

Simulated raid p99 in ms: the median of the seeds, and the worst.

| Variant | A | B | C | D |
|---|---|---|---|---|
| Before | 376, 452 | 482, 824 | 765, 918 | 541, 605 |
| 4 viewers per replica | 383, 450 | 462, 624 | 808, 916 | 559, 718 |
| Fan-out 2, depth 8 | 372, 452 | 493, 814 | 779, 879 | 527, 670 |
| 3 redirects per replica | 375, 452 | 394, 485 | 610, 840 | 353, 401 |
| Draw weighted by backlog, alone (half weight at 30 ms) | 374, 454 | 475, 589 | 753, 922 | 521, 582 |
| Sources ranked by backlog, alone (steps of 60 ms) | 376, 452 | 472, 653 | 746, 842 | 534, 612 |
| A replica is added when the drawn holder has 30 ms of backlog | 378, 418 | 386, 472 | 518, 768 | 413, 500 |
| A replica for each 60 ms of link time in recent joins, alone | 373, 426 | 383, 429 | 470, 609 | 333, 373 |
| That, and the draw (half weight at 15 ms) | 372, 396 | 373, 411 | 487, 610 | 327, 345 |
| The same with 30 ms per replica | 353, 418 | 362, 409 | 487, 610 | 317, 349 |
| The same with 120 ms per replica | 367, 412 | 412, 488 | 517, 634 | 361, 390 |
| **60 ms, the draw, and sources in steps of 30 ms** | 375, 396 | 371, 472 | 464, 519 | 330, 345 |

Growth by link time gives nearly all of the gain. The backlog in the draw and in the choice of sources mostly trims
the worst seeds, and not in every workload. 30 ms per replica is about 10 ms better, but moves five times as many
viewers in D, because background streams get replicas that are drained again. Draining the backlog at a quarter of
the link's rate, or all of it, made no clear difference. Copy bytes rise by under 1%.

Wrong guesses:

- **Fewer viewers per replica.** That target follows reports, and the damage is done before the first one. Four
  viewers per replica doubled the copy bytes and gained nothing.
- **A smaller fan-out.** The copies waited for first segments, not for each other.
- **Steering joins away from a busy holder.** It needs another holder to exist.
- **The scheduler.** The slowest joins waited 0 to 4 ms for a grant.
- **That this explained the real runs with a p99 above 1 s.** Those were
  [stalls of the test bed](real-peer-comparison.md). On real TCP the change takes B from 368-402 ms to 311-323, and
  leaves A as it was.

What remains in C is the source tree: each hop is a whole segment, 30 ms at best.

## Other capacities

| Workload, simulated | Raid p99 before | After |
|---|---|---|
| D with 4,000 viewers in one region, which spills; median of 10 seeds | 805 | 596 |
| 96 servers of 10 Gbit/s, 25,000 in 5 s; median of 3 seeds | 286 | 287 |
| `raid-click`, scale 0.25, seeds 1 / 2 / 3 | 273 / 272 / 272 | 273 / 272 / 272 |
| `raid-regional-click` | 278 / 277 / 277 | 278 / 277 / 277 |
| `hot-key` | 271 / 271 / 271 | 271 / 271 / 271 |
| `raid-spill` | 416 / 416 / 416 | 416 / 416 / 416 |

In the four 25 Gbit/s workloads, copy bytes are the same to four digits, background p99 is within 2 ms, and no run has
a reversal.
