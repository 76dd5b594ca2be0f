# The raid's tail on real processes

## Problem

The simulator gives a raid join p99 of 217 to 222 ms, and has no CPU time. One 8-core machine carries scale 0.005, where a region of one server
spills. Neither shows whether real processes meet 250 ms. At `33f5c75` and scale 0.02, 8 hosts gave 243 to 328 ms on the four raids,
345 to 1,118 with HLS and 358 to 830 through directory nodes. The runs took about 190 core-hours, with the run at scale 0.1. The first runs have no result: their script ended them within the 15 s
for which a host waits for other hosts' fetches.

## Two errors of the lab

- **The warm-up was a raid on every stream**, because it entered at servers ([hosting-rule.md](hosting-rule.md#real-processes)). Since 5344985 it enters at directory
  nodes. Copy bytes in `raid-click` are now 0.0410, against 0.0407 at f3c8bc6.
- **An announced switch canceled the open request**, which no following viewer does. Since 33f5c75 the viewers follow the headers. That removed the
  handshake and made the figure worse, because a real audience switches at one instant, and the workload had spread it over 5 s. The simulator still spreads it.

## Where the tail is

Mean ms in each stage, measured with seed 1.

| Run | Joins | Connect | Handshake | Redirect | Playlists | Headers | Body | Largest share of one host |
|---|---|---|---|---|---|---|---|---|
| `raid-click`, 16 hosts | All | 21 | 26 | 0 | | 25 | 155 | |
| | Slowest 1% | 27 | 38 | 5 | | 30 | 157 | Served 36 of about 80 |
| 8 hosts | Slowest 1% | 34 | 54 | 7 | | 33 | 156 | Ran 46 of their viewers |
| `raid-regional-click`, 16 hosts | Slowest 1% | 27 | 39 | 5 | | 28 | 157 | Served 47 |
| 8 hosts | Slowest 1% | 45 | 96 | 1 | | 40 | 156 | Served 49 |
| `raid-click` with HLS, 16 hosts | All | 21 | 28 | 0 | 52 | 26 | 155 | |
| | Slowest 1% | 36 | 45 | 9 | 70 | 33 | 157 | Ran 26 of their viewers |

The body never suffers, and redirects are a small part, so neither the egress scheduler nor placement was changed. The connect stage runs no product code,
and grows with the others: the tail is queueing for the hosts' cores. The handshake grows most, as it should, since it [waits for idle time](handshake-admission.md).
The runs on 16 hosts are also of a later commit, so the two effects are not separated. Of the three groups of 8 hosts, the one with seed 3 had
one host that led the tail in most of its runs.

An HLS join has five round trips, each a few ms longer than the model's, and its players send 40 to 50% more packets. An entry that answers with the media playlist
would save one of them, which is not enough for 300 ms.

## The source's last segment delayed an announced switch

With seed 2 the switch fell into the burst of a source segment. Viewers waited for that paced body, which they would never play, before they could switch.

| `raid-announced`, seeds 1 to 3, on the same 8 hosts | p50 | p99 | Wait of the slowest 1% |
|---|---|---|---|
| 33f5c75 | 270, 408, 298 | 349, 806, 382 | 65, 686, 91 |
| **Hold a segment that could not end before the switch** (c77a9a1) | 260, 268, 297 | 353, 346, 375 | 68, 92, 95 |

The second row ran afterwards, not in alternation, and on the commits in between too. Canceling the wait in the egress queue at the switch was not built: it leaves the bodies
that are in flight, and the slot has claimed the segment by then. A viewer that stays pays for the hold, with about 0.4 s and the followers' first segments.

What remains is the link. The fullest server has about 550 followers, whose first segments need 264 ms at 25 Gbit/s. Only a switch that is spread over time can meet
250 ms, and the API has one instant.

## A simulated region that never got the stream

`raid-server-paused` had a p99 of 9,760 ms at full scale, all in one region. Its second gateway copied from a subscriber of the paused server, and that subscriber then asked it
to relay. The simulator reads chains of sources without delay, so the gateway saw a cycle instead of the paused server, and kept its source. In the product the subscription
precedes the new route on one link, and a cycle ends a subscription; that was read from the code. With ef672df the p99 is 218 ms.

## The tail after the CPU savings

Mean ms at `dcd598f`, seed 1, in the runs of [Performance](earlier-figures.md#measured).

| Run | Joins | Wait | Connect | Handshake | Redirect | Playlists | Headers | Body |
|---|---|---|---|---|---|---|---|---|
| `raid-click`, one host | All | 1 | 21 | 23 | 0 | | 21 | 155 |
| | Slowest 1% | 11 | 30 | 30 | 5 | | 22 | 156 |
| With HLS, nine hosts | All | 1 | 21 | 28 | 0 | 51 | 26 | 156 |
| | Slowest 1% | 4 | 33 | 41 | 9 | 61 | 30 | 164 |

A quarter of the slowest Go joins are the redirects before the surge. The others mostly start late, in the load generator. With HLS the one host gave 295 to 326 ms
at `16b8233`, and the nine slower hosts 328 to 406.

## Spills and refusals that seemed to have no cause

- **At scale 0.005** the simulator spills too: 36 joins of `raid`. Their region has one server, and it had reached the admission limit of 88%.
- **At scale 0.02**, up to 9 joins of a run had spilled on 8 hosts. None of 45 runs at `dcd598f` had a spill, so the cause remains unknown. A second attempt after a stall is the guess.
- **A region's cut** refused no admitted viewer elsewhere in two traced runs with four cuts. One new viewer elsewhere was refused for capacity, while a third of the servers were cut off.

## Open

- `raid-region-paused` misses its target in the simulator too. At scale 0.02 that gives 1,925 ms above the floor, as 16 hosts do, so the cause is the path:
  two timeouts, a full neighbor, and a second ocean. In the one trace read of its late viewers, a standby refused with `stale-replica`, and the next attempt came 5.8 s later.

## What each change gained, at dcd598f

Raid join p99 at scale 0.02 on one 32-core host, in ms. `f3c8bc6` is the product of `1924d69` under a lab with TLS, run with `--entry directories --initial-window 10` in alternation with the [current rows](earlier-figures.md#measured).
It keeps 20 cores busy instead of 11, and its seed 1 lost CPU time to other tenants.

| `raid` | `raid-click` | `raid-regional` | `raid-regional-click` |
|---|---|---|---|
| 370, 345, 329 | 706 (invalid), 516, 542 | 408, 327, 330 | 711, 449, 481 |

Part of that difference is the cheaper lab. Under one lab and product (`98cffed`, alternating), `raid-click` gives:

| Path | p50 | p99 |
|---|---|---|
| Directory nodes, initial window 10 | 315-332 | 518, 351, 345 |
| Entry at servers | 251 | 273, 273, 276 |
| And an initial window of 32 | 220 | 237, 246, 242 |
| And [moves after the join](hosting-rule.md#serve-first-move-afterwards), which help only smaller raids | 220 | 240, 247, 241 |
