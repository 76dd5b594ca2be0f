# Leaving room for copies during a live burst

## Problem

Simulated at full scale, `raid-from` missed its 250 ms on two seeds of three. The slowest switches waited about 130 ms for
their server's first copy of the stream, from a source in the same region. Copies skip the scheduler's queue, but TCP shares the
link by connection: beside a live burst paced at 98%, one copy gets little more than one viewer's rate
([raid-comparison.md](raid-comparison.md)).

## Options

A fixed lower share cannot carry a server that displaced viewers have filled to 97%. The share therefore depends on how long
the queue has been non-empty: lower for the first second, then 98%. A full server's queue rarely empties, so it keeps its
throughput. The price is at most 0.12 s of link time for each busy period.

Simulated, full scale, `raid-from.yaml` cut to 32 s, seeds 2 and 3 (the two that missed), in ms:

| Share in the first second | Raid join p99 | Background join p99 | Saved to viewer p99 |
|---|---|---|---|
| 0.98 (before) | 310, 320 | 419, 420 | 678, 718 |
| **0.86** | **236, 241** | **381, 381** | 743, 788 |
| 0.80 | 233, 234 | 382, 382 | 797, 842 |

Simulated, scale 0.05, seed 1, before and after:

| Workload | Raid join p99 | Background join p99 | Saved to viewer p99 | Goodput |
|---|---|---|---|---|
| `raid-regional-click` | 276, 272 | 322, 286 | 668, 772 | |
| `overload` | | | 1,106, 1,298 | 88.3%, 88.3% |

0.86 was chosen: 0.80 gains 5 ms more and costs 54 ms more lag. The gain in background joins was not predicted. They wait for a
first copy too, and its source is as likely to be in a burst.

Not tried: switching on the slack of the most urgent delivery. It needs the work ahead of that delivery, which the queue does
not track, while the age of the busy period is one timestamp.
