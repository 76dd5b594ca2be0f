# Host or redirect: the decision at an entry server

## Problem

A join that its entry server serves takes 217 ms in the link model, and a redirected one 279 ms. So a raid's p99 is at
the floor only if under 1% of its viewers are redirected. But a server that hosts every stream that it is asked for makes
four times the copies. The directory must tell a raid from a small stream within about one miss for each server.

Figures are simulated with seed 1, unless they say measured. A raid of N viewers is `raid-click.yaml` with that
`viewers`, onto a stream of a tenth of N (at most 2,000).

## Rules

- `replica-target`: host while the stream has fewer replicas than the existing planner wants.
- `join-rate`: host while the region's joins of the last 2 s exceed a threshold.
- `surge`: host while the audience's growth, less what its turnover explains, exceeds that threshold.
- Always host: the baseline `pull-through`, which also lacks the egress scheduler.

At scale 0.25, with a threshold of 0.5 viewers for each server and at least 6 (`deebab8`). Cells are the raid's p99 in ms and
its redirected share.

| Workload | `replica-target` | `join-rate` | `surge` |
|---|---|---|---|
| 500 in 5 s | 418, 94% | 418, 94% | 418, 94% |
| 5,000 in 60 s | 279, 95% | 279, 95% | 279, 95% |
| 5,000 in 5 s | 279, 93% | 279, 12% | 279, 12% |
| 40,000 in 60 s | 279, 76% | 279, 1.8% | 279, 1.9% |
| 40,000 in 5 s | 279, 66% | 279, 1.6% | 279, 1.6% |
| `raid-click` | 279, 4.8% | 217, 0.2% | 217, 0.2% |
| `channel-surfing` | 279, 4.9% | 217, 0.1% | 218, 0.2% |
| Its copy bytes per delivered byte; moved viewers | 0.1012; 102 | 0.1139; 13,280 | 0.1014; 1,853 |

The planner's target is too slow: it follows viewers that have arrived, and the misses come first. `join-rate` takes
channel surfers for raids. `surge` won. Its cost is that about half of a raid of 40,000 is moved once, when the stream is packed
again. On `raid-click` all three copy 0.0981, as `1924d69` does, and `pull-through` 0.2999.

## Threshold

| Threshold for n servers | 40,000 in 5 s: p99, redirected | Moves in `channel-surfing`, at scale 1; 0.25 |
|---|---|---|
| max(2 n, 6) | 279, 4.9% (scale 0.25) | not run; 0 |
| max(0.5 n, 6) | 279, 1.5% | 66; 1,853 |
| max(0.25 n, 6) | 236, 0.8% | 12,642; not run |
| The same, with six standard deviations instead of four | 243, 1.0% (scale 0.25) | not run; 6,536 |
| max(0.1 n, 6) | 232, 0.8% (scale 0.25) | not run; 21,582 |
| **5 + 0.2 n, less the misses that replace departures** | **241, 0.9%** | **2,839; 1,650** |

More deviations were a wrong guess. The estimate had a bias, because recent misses counted as growth even where they only
replaced viewers that left, and in small regions the constant mattered more than the factor. The two corrections were not
run separately.

`workloads/holdout/` ran once, at scale 0.25 and `69bec87`, with no violation, refusal or reversal. Raid p99: `swinging-audience` 218,
`full-fleet-switch` 279, `empty-channel` 313, `several-raids` 321, `uneven-fleet` 388 ms.

## Real processes

Measured with `bitlark-lab run workloads/many-small-servers.yaml` at `f367ab5`, on one 8-core virtual machine, alternating, seeds 1 / 2 / 3.
The host took CPU time from the machine during the third round.

| | Raid p50 | Raid p99 | Copy bytes |
|---|---|---|---|
| `--entry directories` | 302 / 302 / 390 | 374 / 363 / 726 (invalid) | 0.061 |
| `replica-target` | 224 / 222 / 234 | 308 / 300 / 407 | 0.061 |
| `join-rate` | 222 / 222 / 224 | 306 / 284 / 249 | 0.091 |
| `surge` | 223 / 222 / 239 | 312 / 248 / 402 | 0.090 |
| `pull-through` | 222 / 234 / 224 | 235 / 303 / 266 | 0.307 |

Entry at servers gains 80 ms. These runs do not separate the rules: the raid has 83 viewers for each server, so `surge`
redirects 1.0% of it (simulated), and noise decides the p99. The third `surge` run reported 8 dropped viewers. In the first
listed, a moved viewer had canceled its second attempt, and got its segment from the first attempt.

The extra copies date from the warm-up, which is a raid on every stream: 454 replicas against 317 when the 25 s began. With a
warm-up through directory nodes the simulator gives 0.0562 for `surge` and 0.0557 for `replica-target`.

## Serve first, move afterwards

`surge` left every small raid, and over half of the background joins, with a redirect. But only the first segment is urgent. An entry server can copy it
inside the region, on a replica that drains from its start, and the planned move then costs the same second handshake outside the join.

Simulated at scale 0.25. Each cell has `move_copy_share` 0, then 0.06 (`3b4747d`).

| Workload | Raid p50 | Raid p99 | Background p50 | Copy bytes | Moves |
|---|---|---|---|---|---|
| 500 in 5 s | 279; 218 | 413; 413 | 279; 217 | 0.1089; 0.1129 | 2; 28,257 |
| 5,000 in 60 s | 279; 217 | 279; 243 | 279; 217 | 0.1086; 0.1127 | 27; 65,427 |
| 5,000 in 5 s | 217; 217 | 279; 234 | 279; 217 | 0.1090; 0.1130 | 630; 28,856 |
| 40,000 in 60 s | 217; 217 | 279; 220 | 279; 217 | 0.1081; 0.1121 | 4,639; 68,957 |
| 40,000 in 5 s | 217; 217 | 279; 219 | 279; 217 | 0.1080; 0.1119 | 4,718; 32,850 |
| `raid-click`, full scale | 217; 217 | 218; 218 | 279; 218 | 0.0991; 0.1032 | 10; 128,550 |
| `channel-surfing` | 217; 217 | 217; 217 | 279; 279 | 0.1013; 0.1092 | 1,693; 83,625 |

| What went wrong | Figure | Change |
|---|---|---|
| No limit on such joins | `channel-surfing` copied 0.1531, 51% more | Credits, in proportion to the replica count |
| Each server earned by its own replicas, and entry lists favor empty servers | 5,000 in 60 s: p99 279 | The region's mean: 247 |
| A server saved up 8 credits | `many-small-servers` copied 21% more | It keeps those of 4 s: 10 to 12% more, in five seeds |
| The command that cancels a drain had no sources, and the replica had already ended | Single joins took 1.1 s, from the origin | It has sources |

The default share is 0.05, a compromise. At 0.045 `many-small-servers` copies 8 to 9% more, but 5,000 in 60 s is back at 279. That small fleet
gains nothing, because its surfers spend the credits: its raid has about 1% of redirects either way, and a p99 of 241 to 279 against 233 to 279.

Other prices:

- A viewer is exposed to one more server in its first seconds. Fault runs found drops when that server paused during the move, which changed the viewer's retry rules.
- Such a replica lives for about 3 s, which made 22 to 27 reversals of the replica count in the raid of 5,000 in 60 s. Leaving draining replicas out of the count
  was rejected in review, because it redefined the guard. Since `98cffed` a growing audience keeps them, for 8 credits each: no reversal, but both raids of 5,000 are back
  at a p99 of 279, those of 40,000 have 223, and `many-small-servers` copies 10% more. A region's first viewers still precede the evidence of growth, which shows at scales up to 0.01.
- On real processes at scale 0.02, `raid-click` gains nothing and copies 3 to 4% more. After the warm-up's ramp every stream counts as growing, which probably spends the credits.
- HLS players are still redirected, because ffmpeg and VLC would send every later request through their first server.
- Its CPU cost in a shortage was not measured by itself. A saturated server admits no new viewer and starts no move.

A replica no longer drains from its start: [bug-small-raid-loses-replica.md](bug-small-raid-loses-replica.md).

## Even load

Weights are free capacity. A raid of 1.65 million in 20 s, about nine tenths of the fleet's room, then has 0.5% of its joins
redirected, and a p99 of 220 ms (scale 0.25). Stricter limits for a stream's replicas (`overloadedShare` 0.5, `preferredShare` 0.8)
lowered the busiest server in `raid-click` from 77% to 73%, but saved no redirect and raised that large raid's background p99 from
469 to 497 ms, so they were not kept.

## Resumes, and a silent region

In `raid-region-paused` at scale 0.25, the region's viewers filled its neighbors one after another, and new viewers used all their
redirects on servers that had just become full. Sharing that overflow as an evacuation does cut their p99 above the floor from
5,098 to 1,174 ms. Of the remainder, 400 ms are two handshake timeouts, and 111 ms the redirect by the full neighbor.

A standby server hosts every resume, because two redirects after 2.9 s of silence broke the 4 s bound in a fault run. After a paused
server, the slowest resume fell from 3,171 to 3,110 ms. After a paused region it is a loss: the same p99, a median of 3,146 instead
of 2,806 ms, and 6% more replicas at the peak.

## Baselines

The sweep ran at scale 0.1 on the two 5 s raids. For `score`, a `delivery_delay` of 0, 0.5, 1, 1.5 and 2 s gave 521, 393, 320, 307 and
297 ms on `raid-click`. The default is 1 s, because its lag from save to viewer is then already 1.4 s at p99, and 2.3 s with 2 s.
With 1 s, `bounded-load` gave 395, `dispersion` 338 and `holder-first` 1,001 ms. `score` with `entry_list=true` gave 279 ms, but
2,546 ms on `raid-regional-click`.

| Full scale, p99 in ms | `raid` | `raid-click` | `raid-regional` | `raid-regional-click` | Copy bytes |
|---|---|---|---|---|---|
| `bitlark` | 217 | 218 | 219 | 221 | 0.099 to 0.103 |
| `score` | 328 | 342 | 555 | 564 | 0.20 to 0.22 |
| `score`, 2 s | not run | 304 | not run | 444 | 0.20 |
| `bounded-load` | not run | not run | 679 | 888 | 0.18 |
| `pull-through` | 280 | 280 | 3,907 | 5,315 | 0.39 to 0.41 |

The geometric mean against `score` is 1.98, and 1.68 on the two raids with 2 s. `pull-through` spills in the regional raids, because its
copies use the capacity that the raid needs. Its first version left 18% of joins refused: it offered servers that had less than
one viewer's bitrate free. Its first two cells are from that version, which redirected nobody there.
