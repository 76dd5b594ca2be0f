# Spill by forecast capacity

## Problem

In `event-europe`, Europe fills after 30 s, and then 35,000 viewers a second overflow. Spilled joins were 400 ms above their floor at p99, with two
redirects, and background joins took 5.3 s at p99.9. There were two causes:

- `SmallStreamReserve` applied only to lookups. Since joins enter at servers, and a server that has the stream admits without one, the raid took every slot.
  A small stream's viewer then went from one full server to the next.
- Twelve or more directory nodes spent the same summary, each as if only its own region did. A summary is up to 0.5 s old, and a viewer needs 0.4 s more to appear
  in one, so a neighbor that had just filled still got 30,000 viewers.

Figures are simulated with seed 1 unless they say otherwise, and times are in milliseconds.

## Options

`event-europe` at scale 0.25, with each rule left out in turn at `4429010b`:

| | Spilled above the floor, p99 | Redirects at p99 | Raid join p99 | Background p99; p99.9 | Refused joins |
|---|---|---|---|---|---|
| Neither (`b4031123`, window 32) | 390 | 2 | 1,351 | 1,306; 3,850 | 0.031% |
| Only the reserve at entry servers | 389 | 2 | 1,310 | 1,043; 1,424 | 0.012% |
| Only the allowances | 71 | 1 | 1,091 | 1,106; 1,412 | 0.005% |
| **Both** | 46 | 1 | 1,090 | 404; 796 | 0.000% |

**The reserve.** An entry server with under 2% free asks a directory node even for a stream that it has. A surging stream leaves 1.5%, and other streams with several replicas 0.75%. One level
for all large streams was not built: the largest steady channel alone has 15% of the background's joins, and would have crossed the ocean with the raid. A steady stream only reuses the slots that its own viewers free.

**The allowance.** A node may spill its portion of a summary, less the decline that it expects while its viewers travel. Three versions, as the spilled p99 above the floor at full scale:

| Portion | Equal servers | Mixed servers | Why |
|---|---|---|---|
| Equal for the nodes of all full regions | 118 | | Frankfurt has a third of the overflow and got a sixth, so it passed over Chicago 2 s early |
| The node's part in the recent decline | 55 | 326 | A weighted draw among 8 random servers favors small ones, which filled first |
| **The same, with an exact weighted draw** | 55 | 95, at scale 0.25 | |

Publishing each region's rate of spill would give the portions directly, but needs a field, and is wrong when regions spill to different neighbors, as in `record-event`. Dividing the overflow among several regions
from the start was not built either: Dallas is over 100 ms above the floor while Chicago has room.

## Costs

The raid spills 1.5% of a region's capacity earlier. In `holdout/uneven-fleet` its p99 rose from 370 to 379, and the background's fell from 428 to 402. With only these changes applied to `a505cb1f`'s parent, at scale 0.25,
the four raids have the same p99 and p99.9 to the millisecond, `raid-spill` has 390 for both, and the goodput of `overload` is 86.8% instead of 86.9%.

On real processes, `event-europe-small` has a raid join p99 of 949 (simulated 908) and a background p99 of 846 (835), where the old code with a window of 32 had 1,110 (1,046) and 1,003 (995). Each is one valid run on 6 cores, without a violation.

## What remains

- In `event-ends` nobody is refused, and background joins take 1,090 at p99.9. Spilled joins are 604 above their floor at p99. The likely cause, not traced, is that a spilled viewer who switches channel stays at its distant
  server until its paced return, while its own region has room again.
- A full server that carries one stream needs 1.7 s of its link for each segment, so save to viewer p99 is 1.7 to 1.8 s in these events, as before.

## Earlier simulated raids

The manual had these full-scale figures, with an initial window of 32.

`bitlark-lab sim workloads/NAME.yaml --seed 7`: 1,200 servers in 14 regions, 60,000 streams, 3 million viewers and a raid of 398,000. The simulator has no CPU time.

| Workload | Raid join p99 | p99.9 | Worst region | Background p99 | Saved to viewer p99 | Copy bytes |
|---|---|---|---|---|---|---|
| `raid-click` | 207 | 269 | 250 | 361 | 553 | 0.103 |
| `raid-regional-click` | 210 | 242 | 269 | 365 | 995 | 0.103 |

In a raid of under about 40,000 viewers over 1% are redirected, which sets its p99 ([sizes](hosting-rule.md)).

The [baselines](../docs/lab/simulator.md#baselines) are our implementations of other systems' algorithms, not those systems. They have the same transport,
an initial window of 32, and the settings of a [sweep](hosting-rule.md#baselines). Raid join p99, simulated at full scale with seed 1, at `b25510f` (the last row at `dcd598f`):

| Policy | `raid` | `raid-click` | `raid-regional` | `raid-regional-click` | Copy bytes |
|---|---|---|---|---|---|
| `score`, the best that redirects | 324 | 341 | 530 | 542 | 0.20-0.22 |
| `score` with a `delivery_delay` of 2 s, which misses the lag guard | 292 | 304 | 410 | 444 | 0.20-0.22 |
| `bounded-load` | 443 | 795 | 687 | 890 | 0.18-0.19 |
| `pull-through` | 276 | 272 | 3,910 | 5,315 | 0.39-0.41 |

The geometric mean of `score` is 1.93 times Bitlark's at that commit, or 1.63 for the second row. The target is 1.7.
