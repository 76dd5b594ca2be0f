# Egress scheduler

## Problem

All viewers of a stream want a segment at the same instant. Their transfers fill the link for up to 1.8 s,
and under TCP's fair sharing a joiner is one flow among thousands. Kernel pacing costs 4 to 6 times the CPU.

## Design

Pace the start of whole transfers slightly below the link rate, and let first segments take from the same
token bucket without waiting. The link then never saturates, and each transfer is one large write.

## What each part gains

Simulated: `raid-regional-click`, scale 0.1, seed 1, one change at a time. Times are p99 in ms.

| Variant | Raid join | Background join | Saved to viewer |
|---|---|---|---|
| No scheduler | 987 | 996 | 2,491 |
| Pacing at 98%, no priority for first segments | 1,340 | 1,613 | 822 |
| Priority, pacing at 150% | 596 | 656 | 1,205 |
| Priority, pacing at 110% | 437 | 486 | 912 |
| **Priority, pacing at 98%** | **337** | **401** | **824** |
| Pacing at 95% | 337 | 372 | 841 |
| Pacing at 90% | 337 | 364 | 1,386 |
| Idle burst of 100 ms instead of 5 ms | 390 | 507 | 1,037 |
| Idle burst of 1 ms | 337 | 398 | 828 |

Pacing without priority is worse for joins than no scheduler. Pacing alone helps established viewers
threefold, because transfers finish one after another and not all at the end. A fixed rate below 98% helps
cold joins, whose copies get more of the link, but cannot carry a server that is 97% full.

## Failures

**Starvation by first segments.** A fixed share for them is not a bound: 75% on top of 88% exceeds the link.
So a live delivery near its deadline goes first. I set "near" to 2 s, one burst of a full server. A unit test with
a flood of joins found 28 overdue deliveries: first segments can leave 225 ms of debt. It is now 2.5 s.

**Late timers.** With a bucket of 5 ms, every timer that fires later loses link time, and a full server has
only a few percent to spare. While transfers wait, the bucket therefore holds 100 ms.

**A backlog starved other streams.** A broadcaster may send 15 s at once. The black-box check did so on a full
fleet: 7 segments for each viewer all had earlier deadlines than other streams' segments, and 79 viewers of
those streams heard nothing for 2.9 s and left. Earliest deadline first is only safe for traffic within its
reservation. A viewer that is ahead of its reserved bitrate now waits for spare link time, and skips with a
marker if there is none. The same seed then had no dropped viewer in 80 s. The bursting stream skipped 389
times, which a full link forces. [Spacing the saves](save-backpressure.md) later removed those skips.

**Silence after the headers.** Headers leave early so that a client can tell a busy server from a dead one,
but the body could then wait longer than the client does. Moving the deadline forward at the flush would make
much of an ordinary burst urgent and put joiners behind it. Instead the transfer keeps its position, and is
forced after 2.3 s.
