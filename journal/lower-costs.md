# Halving the costs

## Question for many machines

One machine has at most 8 servers at the density of [full size](full-size-time-table.md), so it cannot show what the changes gain with many peers, nor whether a tenth of the scale is now valid and clean.
The commits before and after them run `full-scale-host-lost` at scale 0.1 at the same time, on 40 hosts of 6 cores each, with polling and without the filter, like [run B](scale-after-the-redesign.md#a-control-run).

## Result

**The target, half of 03ac1ae5's CPU time and packets, is missed for all three operations.** A server's mix of work takes 0.86 of the CPU time. Each area's entry has its options and the gain of each change:
[deliveries](cost-of-a-delivery.md), [saves](cost-of-a-save.md), [replicas](cost-of-replicas.md), [the fleet](cost-of-the-fleet.md), [the runtime and the lab](cost-of-the-runtime.md), and [real bytes](cost-of-real-bytes.md).

### One machine

Measured on 32 quiet cores with `LOAD_LAB=NEW/bin/bitlark-lab NEW/scripts/measure-figures.sh CHECKOUT costs`, three times each in turn. Both versions had the same clients, and the same `linksim/sender.go`.
Five workloads give the servers' whole CPU time and all TCP packets, less those of an idle fleet, and three equations divide them. Every run was valid and had no violation.

| | 03ac1ae5, µs | 3078f0df | Ratio of the medians | The limit, µs | Packets before | After | The limit |
|---|---|---|---|---|---|---|---|
| Delivery | 85, 88, 83 | 81, 75, 77 | 0.91 | 7 | 3.05, 3.04, 3.04 | 3.03, 3.02, 3.02 | 2, or 3 for a held poll |
| Save | 3,090, 3,096, 2,945 | 2,410, 2,196, 2,267 | 0.73 | 189 | 19.2, 19.0, 19.5 | 15.3, 14.9, 15.3 | 6.6 |
| Copy, with 2 s of its replica's upkeep | 463, 452, 435 | 334, 299, 302 | 0.67 | 6 | 2.86, 2.76, 2.69 | 1.96, 2.11, 1.99 | 1.5 |
| The mix, for each delivery | 192, 193, 183 | 166, 155, 157 | 0.82 | | 3.70, 3.72, 3.72 | 3.65, 3.66, 3.65 | |

Tests then showed that three of the gains had cost robustness: [two observers](cost-of-a-save.md#observers), [fewer heartbeats](bug-lost-peer-connection-noticed-late.md), and [shared answers](cost-of-the-fleet.md#wrong-guesses).
The last was undone before that table, and the other two after it. So these are the final figures, by the same method. The hypervisor took 2.6 cores in the first run of 83046b32, and at most 0.2 in the others.

| | 03ac1ae5, µs | 83046b32 | Ratio of the medians | Packets before | After |
|---|---|---|---|---|---|
| Delivery | 87, 81, 87 | 91, 76, 77 | **0.89** | 3.04, 3.03, 3.04 | 3.03, 3.05, 3.02 |
| Save | 3,087, 2,808, 3,027 | 3,094, 2,481, 2,485 | **0.82** | 19.8, 19.4, 19.8 | 18.6, 19.7, 18.3 |
| Copy | 454, 453, 450 | 371, 323, 318 | **0.71** | 2.48, 2.72, 2.71 | 2.01, 1.97, 2.13 |
| The mix | 187, 181, 188 | 190, 157, 160 | **0.86** | 3.71, 3.72, 3.72 | 3.65, 3.65, 3.66 |

**Half of a delivery's packets, 1.5, lies below the floor** of one request and one response. Half of a copy's, 1.4, is just below the trivial program's.

A first comparison, at 9be601c1, gave 79, 79 and 75 µs for a delivery, 2,287, 2,210 and 2,166 for a save, and 323, 330 and 312 for a copy. Its 03ac1ae5 had 83, 79 and 90; 2,953, 2,814 and 3,166; and 480, 458 and 496.
It seemed to halve a copy's packets, from 4.3 to 2.1, but two thirds of that was the emulator, which had stopped to split a message into two writes.
The later changes, huge pages among them, are not visible beyond the noise between the two comparisons.

### Guards

`raid-click` at scale 0.02, in turn. Each cell is the raid's join p99 in ms, and in parentheses the cores that the hypervisor took. The machine was often disturbed, so only runs with 0 compare the code.

| Build | Its runs | 03ac1ae5 | A server's cores: new; old |
|---|---|---|---|
| ea2907cf | 532 (6.7; invalid), 215 (2.4), 343 (3.8) | 520 (9.7; invalid), 224 (2.6), 428 (2.8) | 0.25 to 0.29; 0.31 to 0.36 |
| b52542ed | 348 (11), 216 (0), 215 (0) | Unserved (14; invalid), 8,288 (9.7; invalid), 217 (0) | 0.23 to 0.31; 0.30 to 0.43 |
| 29b35bf1, disturbed | 1,202 and 1,580 (both invalid), 244; 8 to 12 stolen | Unserved, 1,050, 736 (all invalid) | |
| 29b35bf1 | 214, 215, 215 (0) | 216, 216, 215 (0) | 0.23; 0.27 |
| 33777896 | 215, 216, 215 (0) | 216, 216, 216 (0) | 0.24 to 0.26; 0.28 to 0.29 |
| becdeae6 | 216, 215, 610 (11; invalid) | 217, 216, 913 (11; invalid) | 0.24; 0.27 to 0.29 |
| e51e83c8 | 217 (2.9), 232 (4.4), 217 (0) | 673 (3.6; invalid), 318 (3.4), 217 (3.0) | 0.23 to 0.26; 0.30 to 0.33 |
| e51e83c8, with HLS | 302 (0.1), 6,262 (1.4; invalid), 287 (0.1) | 13,299 (5.4; invalid), 4,589 (2.4; invalid), 305 (0) | 0.36 to 0.39; 0.38 to 0.46 |
| a5c38dce | 217, 217, 1,280 (9; invalid) | 217, 217, 389 (1.5) | Not recorded |
| 18a19374 | 217 (0), 216 (0), 217 (0) | 218 (0.2), 216 (0), 216 (0) | 0.23 to 0.24; 0.26 to 0.30 |

The new builds had no violation, except 358 in the invalid run of a5c38dce, 10 and 59 in the invalid runs of 29b35bf1, and 33 and 3,646 in the second pair of e51e83c8. The three worst runs of 03ac1ae5 had 15,320, 4,805 and 3,905.
The fixes from 29b35bf1 to 33777896, which avoid slow servers and share connections and links, cost no join time. A server took about 0.02 cores more, and the release 0.01 more on that machine.
The runs of e51e83c8 show no cost in join time either, but only one was undisturbed. What the fixes since 03ac1ae5 did cost, in [alternating runs](../docs/performance.md): 8% of a core's lookups,
3 to 5% of an ingress's CPU time, 11 to 14 MiB of a server with 1,500 viewers, and probably 40 ms of the watch page's latency, which varied by more than that in the release. None is traced to a commit.
In the undisturbed runs on real TCP with 1% loss, the join p99 was 445 and 427, against 430 and 421 (limit 450).
The real-byte `mix` took 3.44, 3.47 and 3.51 cores at ea2907cf, against 4.45 (disturbed), 3.69 and 3.17: no gain.

### A tenth of the scale

Measured once each with seed 1, at the same time, for 55 core-hours: 120 servers, 6,000 broadcasts and up to 330,000 viewers. From outside, polling hosts read 100%. The hypervisor took a mean of 0.6 cores from each, and up to 4.

| | f78689c3 | 3078f0df |
|---|---|---|
| Valid | No: a load worker was 1.4 s late | Yes |
| Violations | 135 | **466**, of which 427 at the clients of one host, as the partition began |
| Raid join p50; p99, ms | 250; 585 | 242; 504 |
| Background join p99; resume p99, ms | 1,346; 3,437 | 867; 3,168 |
| A server's cores; MB | 0.30; 195 | 0.24; 169 |
| The product's cores; over its limit | 36.6; 13.7 | 29.8; 11.2 |
| Delivery: µs; writes | 122; 1.1 | 109; 1.1 |
| Save | 2,576; 11.4 | 1,941; 8.2 |
| Copy | 487; 3.8 | 291; 1.9 |
| Steady writes a second: proofs; pings and acknowledgements; heartbeats; etcd | 15,743; 18,478; 2,116; 731 | 6,651; 10,087; 1,100; 410 |

- The later build includes the emulator's change, which removes one write of each copy and of each save. Its table also charges the peer transport to those two, which the earlier one does not.
- The load worker of that one host was only 0.4 s late, and it lost no more time than others. Why its viewers timed out is not traced. One run each cannot show whether 466 against 135 is a regression.
- The later run reported 7 Gbit/s between regions instead of 153: the emulator's change had made a copy count as control traffic. No limit between regions applied. `TestCoalescedCopyCrossesTheBackbone` shows the fix.
- The nodes' connections with each other were alike in both builds, at one instant. At f78689c3 a server took 0.37 cores at full size, or 1.23 times as much, without polling and with the filter.

**With this code, the largest valid and clean run is `raid-click` at scale 0.02, on one machine.** [The table at full size](full-size-time-table.md#after-the-lower-costs-and-the-avoidance-of-slow-servers) has been repeated since.

## What stands in the way

| | Measurement |
|---|---|
| A delivery has no large part left | No function outside the kernel has over 1.3% of a server's time. The kernel, TLS and the emulator are a third of a delivery |
| A lightly loaded server sleeps between events, and the trivial program never does | Go's scheduler and its monitor thread have 16% of a server's time. A save has 47 context switches |
| A save has three ordered disk commits | About 160 µs each, which preallocation and direct I/O barely changed |
| Failure detection needs a message for each pair of servers every 600 ms | Simulated: 22,000 of 47,600 pairs carry one stream |
| The test bed | At full size the tunnels took more than the servers, and 37 of 308 hosts lost over 3 cores for 5 s. A cheaper product removes neither |
