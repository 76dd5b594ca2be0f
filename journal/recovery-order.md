# One order for recovery, on the CPU too

## Problem

With all nodes on two cores that they keep 75 to 80% busy, the loss of a region took 11 s at p99 and broke promises, and a restart took over 20 s. With segments of full size,
a repair starved saves and deliveries. Handshakes got only what the CPU probe left, and that was one for each 50 ms while repair and catch-up ran.

Lab runs use `scripts/run-on-few-cores.sh` with the nodes on two cores and the load on four, on a busy 32-core EPYC virtual machine that lost 1 to 5 cores to its hypervisor.
Each row is **one run**, and runs of one build differ by up to 1 s. [Performance](earlier-figures.md#overload-of-cpu-or-packets) has the final figures.

## The floor

With a tenth of the viewers, `busy-region-lost` has a resume p99 of 3.2 s: up to 2 s until the next segment exists, its upload over a new connection to another continent, and 0.6 s for its body.
The full workload adds 2,400 handshakes, which cost about 2 s of a core, while half a core is free. Both cores are then fully used for 5 s.

A profile of those seconds, at a smaller scale, has no hot spot: requests 15%, new connections 12%, garbage collection 7%, stack growth 5%, `fsync` 3%, dials to dead nodes 3%.

## Decisions

| Rule | Why this form |
|---|---|
| Each resume lets four more handshakes pass the limit, six in a turn | A ClientHello does not show whose it is. A hint in it would miss stock clients, and anybody could send it. A token cannot be forged, and a raid has none, so it keeps the old limit |
| Handshakes stop once deliveries have waited for 1 s | It replaces the minimum of one for each probe, which let refused joins delay viewers without a bound |
| That second does not count as overload | Otherwise a server would refuse the displaced viewers for which it had just made time |
| Repair keeps to its reservation while viewers wait, and otherwise to 1.6 times that, or 25 MB/s | The source's scheduler already knew the rate, so the protocol is unchanged. The floor keeps small repairs prompt |
| Catch-up waits while resumes lack CPU time | It still starts at its own deadline |
| A resumed viewer's first body has the priority of a join's | It had waited behind live deliveries, and so behind new viewers |
| A server with former HTTPS viewers listens before its registration, and holds their requests | An [earlier version](restart-recovery.md) listened and stayed silent, so viewers backed off. Other nodes still refuse connections, which clients and proxies pass at once |
| `priority-listen` | A listen backlog is first in, first out. It is off by default, because a new port must be opened and can collide |
| New viewers leave a quarter of the processors | 60% was proposed. That would refuse viewers at loads from which these workloads recover, and joins would trigger it in a raid, so each is discounted by 2 ms. Only a model tests it: no lab server reaches it |

## A region is lost

| Build | Resume p50; p99, s | Violations |
|---|---|---|
| Before (d59bba97) | 6.5; 10.8 | 140 |
| Resumes first, paced repair, deferred catch-up, and the lab's corrections | 3.7; 5.7 | 0 |
| Also the priority listener, and the reserve; with a recorded history | 3.7; 5.9 | 4 slow saves |
| **Also the priority of first bodies, and a floor of 0.1% of the link for repair instead of 1%** | 3.5; 4.7 | 0 |
| That, with 0.3 s and 4 in a turn | 3.9; 7.5 | 56 |
| That, with 2.5 s and 16 in a turn | 4.0; 5.9 | 3 slow saves |
| The last row with `GOGC=400` | 3.3; 5.3 | 0 |
| The third row, with three attempts of a viewer in flight instead of two; with the fourth row's changes too | 3.9; 6.0, and 3.2; 5.5 | 0, 0 |

The first changes were not measured apart, and neither was the growth of a handshake's stack in one step. The priority listener shows no gain in this workload.

- **Deferring deliveries gains little.** A poll that is 0.3 s late needs a `102 Processing`, which we estimate at half of a delivery.
- **Three attempts.** Three quarters of the viewers ended at their second standby, because the attempt at a dead directory node replaced the first. Keeping that one brought the
  first headers from 5.0 to 3.7 s at p99, but not the segment, and caused more duplicate handshakes. It was not committed: change the 2 in `retry.Policy.addAttempt`.
- **The remaining tail** is the failover. A save and its copies pass several processes, in each of which a probe is up to 0.3 s late. We suspect bursts of interim responses, and garbage collection.
- A run during which the hypervisor took 4 to 7 cores did not admit its viewers in the warm-up, and is not listed.

## Everything restarts

Before, 95% of the slots were back after 21 to 26 s, with 6,315 violations and 26 dropped uploads. The handshakes now end 4.5 s after the start, when the first servers have registered.
Segments flow after 8 to 11.5 s, which etcd, the restart epochs and the publishers' slow start decide. The backlog then keeps the cores saturated, and new viewers refused, for about 10 s more.

The first run had 890 violations, with a late load generator: 320 viewers were shed during that backlog. The second had 100. The sampled skips of that run were the marker of the jump in numbers,
delivered 1.4 s after the fault's excuse had ended. The checker is unchanged.

The two final runs had 335 and 554 violations, and dropped two uploads each. Their first acknowledgements came 9.8 s after the start at the median, against 8.5 and 8.8 s in the runs above, and 8.0 s before this change.
**So the first saves are later than before.** We suspect that the early handshakes delay the directory nodes, which have a low priority and started up to 7.7 s late, and with them the restart epochs. It was not traced.

## Segments of full size

`BenchmarkServerLoss` writes to tmpfs, so it lacks the contention for a disk. With 300 viewers for each server, at 32 to 42% of its core, the resume p99 was 0.4 to 0.54 s before and after.
Gaps were 23 and 0 before, and none after. The upload p99 was 5.5 and 2.7 s before, and 2.5 and 0.3 s after. It now has 450 viewers, with which only the new build was run, once. Its first version let viewers hash every body, and overloaded the load's two cores.

## The lab's share

| Finding | Change |
|---|---|
| A killed node freed its memory and sockets on the survivors' cores, and some viewers noticed the kill only after 1.3 s | It moves to the load's cores first. Viewers notice within 0.2 s |
| A worker met the wave of dials with one processor, and added more only after it was late: 186 ms at p99 in a restart | It has all of them around a kill or a pause: 59 and 25 ms |
| A later restart was 93 ms late again, during 100,000 dials to dead nodes | One refusal answers all dials of its address for 20 ms: 16 ms |
| An emulated TCP handshake needs the server's `accept`, so a viewer in a listen backlog seems to be still dialing, and hedges sooner | None |

## A refusal that lasted

`TestBurstOfJoinsOnStaleReports` delays all lookups by 5 s. A full server then answered `no-capacity`, which tells a viewer that every node would say the same. A viewer that had spent
its retry budget on timeouts, as it does on busy cores, stayed there for good. Such a refusal is now `unavailable`. The test failed before, and passed three times afterwards, on two cores with the race detector.
Making the viewer leave instead would add handshakes to every real overload.

## Tests that changed

- The models in `internal/host/cpu` now report each displaced viewer's request. Two of their four expected failures pass. The other two have 80% of one core, and need 13.9 and 5.3 s.
- `TestHeadersOfAResumeDoNotWaitForTheLink` uses up the share of first segments, because its body would otherwise no longer wait.
- The case "short stall with repair" of `TestPlayersOfAFullServerCatchUpInTimeAfterAStall` passes. Its repair has no reservation: with one of 7% of the link, segments are late for 8 s.
  After a stall of 8 s, 88% of the link need 7.2 s for the backlog, so only a move or a refusal of players could keep the bound.

## Earlier figures

These stood in the manual until this change.

### Overload of CPU or packets

Measured at `b25510f` with seeds 1 to 3, on 32 cores unless stated.

**A third of the CPU time.** `bitlark-lab run workloads/raid-after-shortage.yaml --scale 0.005 --warm-up 16s`, cut to 32 s, in alternating runs. All nodes share one quota for 8 s.
Saves, copies and etcd [come first](cpu-queue.md). The load generator was late in the first two runs of the last column.

| Figure | Target | 32 cores | `7d0e157` | 8 cores of a busy machine | `7d0e157` |
|---|---|---|---|---|---|
| Deliveries, % of normal | 25 | **3.5, 9.0, 7.8** | 8.2, 11.3, 7.1 | **13, 19, 20** | 13, 27, 20 |
| New connections for each viewer | 1 | **2.5, 2.1, 2.6** | 2.5, 2.4, 2.7 | **2.3, 1.5, 1.4** | 2.3, 1.3, 1.4 |
| Deliveries recover, s | 5 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 3, 1, 0 |
| Joins recover, s | 5 | 4, 1, 1 | 1, 2, 1 | 1, 1, 1 | 4, 3, 1 |
| Join p99 of the raid 5 s later, ms | 400 | 260, **1,321**, 400 | 252, 1,157, 254 | 258, 237, 240 | 1,324, 1,161, 244 |
| Unexcused violations | 0 | 0 | 0 | 0 | 0, 4, 0 |

**Too few packets.** [`scripts/packet-shortage.sh`](../docs/lab/lab.md#packet-shortage) at scale 0.002, with old and new at the same time. `f3c8bc6` is the product of `1924d69`
(`--entry directories --initial-window 10`). The load generator was late in each of its runs, and in one of each row's new runs. The targets are 5 s.

| Limit for 6 s; afterwards; queue | Deliveries recover, s | Joins recover, s | Old | Its deliveries; joins |
|---|---|---|---|---|
| 46%; 163%; short | 2, 2, 2 | **18, 10, 13** | `f3c8bc6` | 25, 23, 24; 54, 36, 33 |
| 60%; 110%; deep | **37, 36, 36** | **Not in 64** | `7d0e157` | Neither in 64 |

**Mass resumes.** `scripts/run-on-few-cores.sh` with all nodes on two cores, of which they use 70 to 75% before the fault. `7d0e157` ran once, at the same time, at 80 and 70%.

| Workload; scale; warm-up | Deliveries stay above 95% after, s | Median resume, s | Dropped uploads | Unexcused violations |
|---|---|---|---|---|
| `faults/restart-all.yaml`; 0.0055; 60 s | 45, 39, 21; 90% within 27 | 20, 19, 18 | 0 | **10,526; 10,419; 9,964** |
| `7d0e157`; 0.005 | 57 | 26 | 243 | 12,694 |
| `faults/kill-region.yaml`; 0.0065; 45 s | 4, 4, 4 | 4.5, 5.1, 5.4 | 0 | **8, 18, 78** |
| `7d0e157`; 0.006 | 4 | 4.7 | 0 | 14 |

The first column of times counts from the restart or the kill. The resume includes the outage of 5 s.

**One core for all nodes.** `scripts/run-on-few-cores.sh` at scale 0.0025 with 40 streams, on a busy machine, between `8b8198b` and `658f1a6`. The tables above predate the
[limit of an overloaded server](../docs/design/capacity.md#cpu-limit). [The journal](bug-cpu-shortage.md) has every run.

| Fault | Result | `9a9aa73` |
|---|---|---|
| The servers have 60% of their CPU time for 35 s; 3,500 viewers | 0, 13 and 5 late segments. Most viewers are refused at least once. Deliveries recover in 7 s | 382 and 538 late segments, by up to 35 s; 0 s |
| All nodes restart at 60 to 90% of the core; 6,000 to 9,500 viewers | 95% of the viewers are back **27 to 54 s** after the restart, and nearly all of the late ones skip segments | 29 to 65 s; once not in 70 |

These restarts use the same set-up, with and without the [lower priority of directory nodes](../docs/design/capacity.md#cpu-limit) and the batched extensions of admission holds. Each figure is one run.
Above 10,000 viewers, some still wait to join, so the lab marks the runs invalid.

| Viewers; use of the core before | 95% of the slots are back, s | Drops | Dropped uploads | Without: s; drops |
|---|---|---|---|---|
| 10,000; 60 to 80% | **19** | 1 | 0 | 24; 10 |
| 12,000, of which 11,000 fit; 70 to 97% | **39, 94, 34** | 8; **6,680**; 4 | 1, 1, 0 | 54, not in 94, 59; 23 to 10,610 |
| 15,000; 100% | **59** | 1 | **10** | Overloaded before and after the restart; 10,996 |

Give directory nodes their own cores, and keep a third of the servers' CPU time free for restarts.
`kill-region.yaml` at scale 0.0068 and 65 to 85% of two cores was normal after 10 s, with 48 to 130 violations (`dfa5b9f`).

### Faults

Two of 20 runs have [violations](../docs/known-issues.md), so the target of none is **missed**. Each workload has one valid run over HTTPS at `dcd598f`, with its own load and seed, on AMD EPYC virtual machines.
The scale is 0.005, or 0.01 for `dense` and `random`. Times are in seconds, and are those of a run's worst fault. Misses are bold.

```sh
bitlark-lab run workloads/faults/NAME.yaml --scale S
bitlark-lab run workloads/faults/random.yaml --scale 0.01 --random-faults 6s --warm-up 20s --seed N
```

| Workload | Hosts × cores | Violations | Excused | Resume p99; max | Failover acknowledgement | Two copies again |
|---|---|---|---|---|---|---|
| Target | | 0 | | 4; 6 | 3 | 60 |
| `kill` | 1 × 12 | **9** drops, **2** slow uploads | 12,225 | **6.2**; **6.3** | **4.3** | 12 |
| `pause-10s` | 2 × 8 | 0 | 13,676 | **4.9**; 4.9 | 2.6 | 10 |
| `pause-30s` | 2 × 8 | 0 | 12,306 | **5.3**; 5.7 | 2.8 | 20 |
| `wipe-both-holders` | 1 × 8 | 0 | 5,784 | **4.4**; 4.6 | 2.7 | 16 |
| `host-lost` | 4 × 8 | 0 | 3,727 | **5.1**; 5.2 | 2.9 | 12 |
| `partition-server` | 2 × 8 | 0 | 11,525 | | | 30 |
| `partition-region` | 2 × 8 | 0 | 4,172 | | | 28 |
| `etcd-down` | 2 × 6 | 0 | 0 | | | |
| `directories-down` | 1 × 8 | 0 | 0 | | | |
| `overload-slow-viewers` | 4 × 8 | 0 | 0 | | | |
| `dense`, with 30% slow links | 1 × 4 | **1** late resume | 2,634 | **5.5**; 5.5 | **5.7** | 48 |
| `random`, seeds 21 to 29 | 1 × 4 or 6 | 0 | 2,705-5,692 | 3.8-**4.4**; 4.0-4.6 | 2.5-3.0, and **7.3** once | 40-56, **61**, **62** |

- Single hosts of 4, 8 and 12 cores are parts of a busy 32-core machine. The sampled violations of `kill` followed its first fault; its load generator was 47 ms late at p99, where 50 is invalid.
  One more run on 28 idle cores had no violation, 12,045 excused ones, a resume p99 of 3.9 and a failover of 2.3.
- `restart-all` and `kill-region` are under [overload](#overload-of-cpu-or-packets).
- A resume waits for its stream's failover, and at these scales often crosses an ocean. Late failovers are [partly untraced](fault-runs.md#failover-acknowledgements-over-3-s).
- A repair time includes the repairs of faults in the next 15 s, as the 61 and the 62 do, and is never shorter than a partition. The longest single repair took 52 s.
  Three runs ended during a repair, at most 30 s after its fault. Most runs are shorter than the window, so they repair less than a full one.

[The journal](fault-runs.md#runs) has each seed, and the invalid runs.

