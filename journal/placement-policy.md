# Placement: what gets a raid to the join floor

## Problem

The reference client's join floor is 268 ms. In `raid-click` 398,000 viewers arrive in 5 s, so the first
1% arrive within 50 ms, before any server has reported one of them. Whatever happens in those 50 ms is the
p99. In `raid-regional-click` one region receives 32,000 joins a second for a stream that it holds on two
servers.

All figures are simulated at full scale, in ms, for seeds 1 / 2 / 3:

    bitlark-lab sim workloads/raid-regional-click.yaml --seed N --policy-setting KEY=VALUE

## Design

The first plan was a planner that adds replicas every 200 ms from a forecast. The arithmetic above rules it
out: one interval puts 6,400 viewers on two servers. But a copy inside a region takes about 2 ms, and a
redirected viewer needs 40 ms to arrive. So **the lookup itself adds the replica**, and sends the command
together with the redirect. A planner that adds replicas was never needed: a replica is useful only once a
viewer is sent to it. The planner only sets targets, repairs source trees and shrinks.

## What each mechanism gains by itself

Each row removes one mechanism from the default.

| Variant | Raid p99 | Raid p99.9 | Background p99 |
|---|---|---|---|
| Default | 282 / 276 / 277 | 305 / 286 / 285 | 422 |
| No join priority (`--scheduler off`) | 865 / 894 / 905 | 1,065 / 1,076 / 1,138 | 957 to 968 |
| No growth from the node's own redirects (`max_speculative_replicas=0`) | 520 / 577 / 574 | 717 / 772 / 746 | 422 |
| No forecast (`forecast_horizon=0s`) | 284 / 276 / 278 | 303 / 296 / 300 | 423 |
| Neither of those two | 542 / 610 / 536 | 736 / 828 / 723 | 424 |
| No prefetch (`prefetch=false`) | 284 / 276 / 278 | 327 / 300 / 311 | 462 to 464 |
| No fan-out limit (`max_fan_out=1000`) | 282 / 278 / 277 | 300 / 329 / 308 | 422 |
| No spreading (packed to 3,600 viewers) | 868 / 809 / 1,040 | 1,059 / 950 / 1,477 | 462 to 464 |
| No spreading and no join priority | 2,306 / 1,723 / 2,450 | 2,632 / 2,146 / 2,998 | 1,458 to 1,508 |

Without join priority the 6 s promise is violated too, in two of three seeds, and in all three when packed.
The packed rows and the 1,600 row below also need `maxStreamCapacityShare` set to 1 in the source.

A raid on a stream with no viewers (`workloads/holdout/empty-channel.yaml`, seed 1) separates the
mechanisms that tie above. Its floor includes one fetch from the owner's region.

| Variant | Raid p99 | p99 of the worst second |
|---|---|---|
| Default | 330 | 384 |
| No growth from own redirects | 684 | 778 |
| No fan-out limit | 395 | 528 |
| No prefetch | 389 | 442 |

Wrong guesses:

- **The forecast was expected to matter, and gains at most 2 ms at p99.** It stays because it is the only
  growth that anticipates displaced viewers and that is immune to unfollowed lookups. It overshoots:
  875 replicas at the peak and 839 later, against 747 throughout without it, and about 180 viewers are moved.
- **Prefetch was expected to be a raid mechanism.** It is a background mechanism: a raid pays for a new
  replica once in hundreds of joins, whereas the background p99 consists of first viewers in a region. It takes
  40 ms off those.
- **With join priority, the number of viewers per replica hardly affects the raid.** What matters is the
  *join rate* per server, which growth from own redirects bounds.

## Viewers per replica

| Viewers per replica | Raid p99 | Background p99 / p99.9, seed 1 | Saved to viewer p99, seed 1 | Copy bytes per byte |
|---|---|---|---|---|
| 25 | 280 / 274 / 276 | 414 / 488 | 826 | 0.112 |
| **100** | 282 / 276 / 277 | 422 / 517 | 942 | 0.099 |
| 400 | 285 / 277 / 280 | 441 / 750 | 1,100 | 0.096 |
| 1,600 | 284 / 285 / 284 | 467 / 1,240 | 1,187 | 0.096 |

Small streams cause nearly all copies, so going above 100 saves 3% of them and costs tail latency. Going to
25 costs 13% more copies for 2 ms.

## Speculation

| Setting | Raid p99 | Viewers moved afterwards |
|---|---|---|
| At most 16 speculative replicas | 307 / 279 / 282 | 163 to 193 |
| **48** | 282 / 276 / 277 | 167 to 182 |
| 200 | 278 / 276 / 277 | 173 to 182 |
| One replica per 3 redirects, not **10** | 280 / 275 / 276 | 1,508 to 1,742 |

The limit is also the number of copies that unfollowed lookups of one stream can cause, so it stays at 48.

Two things were wrong in the first version, both found by reading it against "unfollowed lookups must not
become replicas". The follow ratio was per stream, so one lookup of each of 60,000 streams would have copied
all of them into the region; prefetch credits now bound that (5,000 lookups start at most 50 replicas in the
unit test). And viewers that a full server refuses lower the follow ratio, which would have sent it even
more; a server that has refused anybody now counts every redirect in full.

## Share of the link for first segments

`firstShare` in `internal/egress/queue.go`, changed in the source:

| Share | Raid p99 |
|---|---|
| 0.10 | 501 / 491 / 549 |
| 0.25, 0.50 and **0.75** | 282 / 276 / 277 |

This raid needs 11% of a Frankfurt server's link for first segments. Any share above the need gives the
same result, and live deliveries override first segments near their deadline anyway, so the share is high.

## On real processes

`raid-regional-click` on one machine's ten cores, measured, seed 1: raid p50 270 and p99 292 at scale 0.005 (the
simulator gives 272). At scale 0.01 the p99 was 458 with eight of the ten cores busy. That looked like a placement
problem and was not: Tokyo, with 24 joins a second, had a p99 of 422 beside Frankfurt's 462, and every join took
one redirect. A measured join time needs idle cores, because the link emulator's timers run on them too.

## Cost

`go test -bench . ./internal/placement ./internal/directory`, on one core of an AMD EPYC: a routing decision
among 156 holders takes 0.34 µs and allocates nothing, and the whole HTTP handler takes 3.2 to 4.1 µs. The draw
examines eight random holders and not all of them. Eight cores reach only 5.5 to 6.8 million decisions a
second on one stream, because they share its counters, which is far above what net/http can serve. In the
simulator's profile, planning takes 2.5 ms and applying reports 4.6 ms of each second per directory node,
warm-up included.
