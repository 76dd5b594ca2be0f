# What the raid figure is compared with

## Problem

The target is a raid join p99 2.5 times better than the best existing policy. That means nothing against a weak
opponent, so each baseline had to get the best settings that we could find. [figures-without-tls.md](figures-without-tls.md) has the tables.

## Strengthening the baselines

Raid join p99 in ms, simulated, on `raid` / `raid-click` / `raid-regional` / `raid-regional-click`. Each pair changes one thing.

| Change | Before | After | Scale |
|---|---|---|---|
| `bounded-load` copies from a regional holder instead of the origin | 864 / 1155 / 1079 / 1243 | 828 / 899 / 1001 / 1074 | 0.25 |
| `bounded-load` factor 125 (the manual's lowest suggestion) to 101 | 1142 / 2024 / 1762 / 2726 | 828 / 899 / 1001 / 1074 | 0.25 |
| `score` holder bonus 50 (stock) to 2, with 1 s polls | 945 / 1142 / 1034 / 1432 | 553 / 585 / 807 / 820 | 0.25 |
| `score` polls every 1 s instead of 5 s, with bonus 2 | 577 / 621 / 903 / 1178 | 553 / 585 / 807 / 820 | 0.25 |
| `score` holder bonus 1 to 0 | 558 / 570 / 835 / 794 | 439 / 458 / 1251 / 4493 | 1 |

Together they take MistServer's policy from 935 / 1677 / 1191 / 1928 to 558 / 570 / 835 / 794 at full scale, and our
advantage over it from 5.0x to 2.48x.

Without a scheduler, the best that a policy can do is to spread every stream over every server, which flattens the live
bursts. `score` with no bonus does that. It pays with a copy ratio of 0.41 against our 0.10, and the copies fill the
regions that a regional raid needs.

**Finding: 2.5x is out of physical reach.** The best baseline per workload gives 439 / 458 / 835 / 794, a geometric mean of
604 ms. Bitlark had 273 ms (2.21x) at `d947427` and 270 ms (2.24x) at `e36a481`; the floor of 268 ms would give 2.25x.
Measured at scale 0.02 the ratio is 1.80x:
with 8 servers per region, spreading everything is cheap, and Bitlark's measured p99 includes CPU queueing.

## A sweep at small scale misleads

At scale 0.25, `dispersion` over the whole group was the best policy on the even raids (473 and 480 ms). At full scale the
same setting gives 768 and 6,035 ms: with 86 servers per region nearly every viewer of a small stream gets a replica of its
own. The finalists were therefore swept again at full scale. `bounded-load` and `holder-first` were not.

## What each half gains

Geometric mean of the four workloads, simulated at full scale at `d947427`.

| | Fair share | Bitlark's scheduler |
|---|---|---|
| `score` placement | 678 ms | 305 ms |
| Bitlark's placement | 673 ms (one seed) | 273 ms |

We expected that neither half would be enough alone. That is wrong for the scheduler: under a tuned `score` it reaches
272 / 278 / 342 / 335 ms. Placement alone gains nothing in raid join time over that baseline. What it gains is the last 60
to 70 ms on regional raids, half the copy traffic (0.10 against 0.21), and background p99 (420 against 1,180 ms).

## Copies during a live burst

At `d947427`, `raid-from` gave 233, 310 and 320 ms on three seeds, against a target of 250. The stage breakdown shows the slowest 1%
waiting 124 to 135 ms for their replica, all in the first second, although every source is in the same region. A copy does
not wait for the scheduler, but it shares the link with live transfers that were paced at 98% of it.

| Pacing share | p99, seeds 2 and 3 | Replica wait of the slowest 1% | Saved to viewer p99 |
|---|---|---|---|
| 0.98 | 310, 320 | 124, 135 | 673, 722 |
| 0.90 | 247, 255 | 53, 60 | 707, 756 |

A fixed 0.90 cannot carry a server that displaced viewers have filled to 97%, so it was not adopted. Pacing at 0.90 until
live deliveries run short of slack should keep both properties. [burst-pacing.md](burst-pacing.md) has the variant that was built.

## Repeating the runs after the pacing, router and slow-link changes

Simulated at full scale, `d947427` against `e36a481`, in ms. The changes were not separated, but the figures follow what
[burst-pacing.md](burst-pacing.md) found for the pacing alone: background joins gain up to 37 ms and lag grows by 35 to 150 ms.

| Workload | Raid join p99 before | After | Background p99 | Saved to viewer p99 |
|---|---|---|---|---|
| raid | 271 (271-271) | 268 (268-268) | 410, 381 | 511, 553 |
| raid-click | 273 (272-274) | 268 (268-269) | 418, 383 | 543, 579 |
| raid-regional | 271 (271-271) | 270 (270-270) | 419, 384 | 831, 890 |
| raid-regional-click | 277 (276-282) | 272 (272-273) | 422, 388 | 904, 958 |
| raid-from | 310 (233-320) | 234 (230-236) | 417, 380 | 694, 770 |
| hot-key | 271 (270-271) | 268 | 413, 381 | 520, 563 |
| raid-spill | 416 (416-416) | 414 | 425, 414 | 1007, 1102 |
| faults | 324 | 320 | 470, 461 | 1014, 1163 |
| double | 271 | 268 | 418, 381 | 588, 635 |
| several-raids | 341 (340-390) | 322 (317-341) | 416, 394 | |
| empty-channel | 358 (330-825) | 347 (323-820) | 338, 327 | |
| swinging-audience | 271 (271-271) | 268 | 412, 381 | |
| full-fleet-switch | 377 (317-397) | 319 (319-352) | 481, 462 | |
| uneven-fleet | 816 (816-816) | 816 | 671, 670 | |

The simulated `faults` dropped 5 viewers, where it had dropped none. [The cause](displaced-priority.md#four-full-servers-in-a-row) was the limit on redirects.

The real runs were not repeated on the six VMs, so each pair below differs in hardware as well as in commit.

| Workload | Six VMs, scale 0.02, `d947427` | One machine |
|---|---|---|
| raid-click | 304 (297-309) | 328, 316, 397 (scale 0.02, `01951e0`) |
| raid-regional-click | 360 (321-464) | 354, 327, 328 (the same) |
| raid-from | 253 | 272, 254, 270 (the same) |
| overload | 19 viewers timed out, with the load generator up to 678 ms late; goodput 88.2% | None; 88.8% (scale 0.0075, `f577f63`) |
| faults | 122 late segments, some before the first fault; raid p99 305; 486 skipped segments | 9; 1,237; 4,786 (the same) |

The simulated gain on `raid-from` did not appear with real processes. The 20 cores were about 80% busy, and the load
generator's timers were 7 to 10 ms late at p99, against a miss of 4 to 22 ms. Alternating runs of both commits
on an idle machine would settle it. The two `faults` runs are not comparable in join time or skips: at scale 0.0075 a
region has three servers instead of eight.
