# What the raid figure is compared with

## Problem

The target is a raid join p99 2.5 times better than the best existing policy. That means nothing against a weak
opponent, so each baseline had to get the best settings that we could find. `docs/performance-raid.md` has the tables.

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
604 ms. Bitlark has 273 ms (2.21x), and the floor of 269 ms would give 2.25x. Measured at scale 0.02 the ratio is 1.80x:
with 8 servers per region, spreading everything is cheap, and Bitlark's measured p99 includes CPU queueing.

## A sweep at small scale misleads

At scale 0.25, `dispersion` over the whole group was the best policy on the even raids (473 and 480 ms). At full scale the
same setting gives 768 and 6,035 ms: with 86 servers per region nearly every viewer of a small stream gets a replica of its
own. The finalists were therefore swept again at full scale. `bounded-load` and `holder-first` were not.

## What each half gains

Geometric mean of the four workloads, simulated at full scale.

| | Fair share | Bitlark's scheduler |
|---|---|---|
| `score` placement | 678 ms | 305 ms |
| Bitlark's placement | 673 ms (one seed) | 273 ms |

We expected that neither half would be enough alone. That is wrong for the scheduler: under a tuned `score` it reaches
272 / 278 / 342 / 335 ms. Placement alone gains nothing in raid join time over that baseline. What it gains is the last 60
to 70 ms on regional raids, half the copy traffic (0.10 against 0.21), and background p99 (420 against 1,180 ms).

## Copies during a live burst

`raid-from` gives 233, 310 and 320 ms on three seeds, against a target of 250. The stage breakdown shows the slowest 1%
waiting 124 to 135 ms for their replica, all in the first second, although every source is in the same region. A copy does
not wait for the scheduler, but it shares the link with live transfers that were paced at 98% of it.

| Pacing share | p99, seeds 2 and 3 | Replica wait of the slowest 1% | Saved to viewer p99 |
|---|---|---|---|
| 0.98 | 310, 320 | 124, 135 | 673, 722 |
| 0.90 | 247, 255 | 53, 60 | 707, 756 |

A fixed 0.90 cannot carry a server that displaced viewers have filled to 97%, so it was not adopted. Pacing at 0.90 until
live deliveries run short of slack should keep both properties. [burst-pacing.md](burst-pacing.md) has the variant that was built.
