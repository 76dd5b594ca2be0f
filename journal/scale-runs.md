# Climbing to full scale

## Problem

Redirect storms, split ownership and hot keys appear only at scale, and a full-scale run costs about
350 core-hours. The test bed is virtual machines of 8 cores whose traffic passes through a user-space
tunnel, 256 of them at most. Full scale therefore means 11,700 viewers and 4.7 servers on each host.
The plan was to find the bottlenecks at that density on few hosts. All figures here are measured, one
run each. [figures-without-tls.md](figures-without-tls.md#scale) has the final runs.

## The first fault batch measured the test bed

To save machines, two 36-node clusters shared each host. Most violations then fell in the warm-up and
came from a lack of CPU. Three findings were real, and showed on the unshared hosts too: window fetches
hung during a region's partition, slow viewers passed the 6 s bound, and the checker took a number jump
for a renumbered retry. Since then each run has its own hosts.

## The bottleneck is packets, not process CPU

Scale 0.1 on 26 hosts has the density of full scale. The nodes and workers used 3.3 of 8 cores, so we
expected ample headroom. The run passed both raids and the paused owner, and collapsed 15 s into the
region's partition, at only 4.3 cores: 2.5 million stall retries, and a fifth of the deliveries.
Measured from outside, the hosts were 86% busy before the fault. The tunnel is one thread, needs about
1.7 cores with the work around it, and drops packets under load. A drop delays a long poll past the client's
timeout, the client reconnects, and a reconnect costs several times a delivery.

The link emulator delivers a response's headers 120 ms before its body, so each delivery took two data
packets and their acknowledgements. `--coalesce-responses` sends them together. It can only make
headers later, so it cannot flatter the product. With it a host sends 23,500 packets a second:
6,000 requests, 4,500 responses, 4,700 bare acknowledgements of parked requests, and 3,700 between nodes.

| Scale 0.1 on 26 hosts | Seed 1, separate headers | Seed 2, coalesced |
|---|---|---|
| Raid join p99, 60 s raid with hot key | 640 ms | 392 ms |
| Raid join p99, 5 s raid | 1,754 ms | 438 ms |
| Stall retries | 2,471,357 | 29,440 |
| Violations | 75,150 | 543 |

The second run also had a change that damps repeated failovers. The first run started about 6,500 epochs
from the partition on, for about 900 affected streams. The two changes were not measured apart.

Both runs had violations in a warm-up that joined 260,000 viewers in 5 s. The ramp now adds 500 joins a
second for each further host instead of 2,000.

## What losing a region showed

| Symptom | Cause | Change |
|---|---|---|
| Fetches got 503 from every region for 15 s and more | On links above 85%, window reads never got a turn | They have a guaranteed share of the link |
| Viewers of small streams were 7 to 13 s late | Read from the code, and reproduced in a unit test only: a displaced viewer could wait 2 s for a stale replica at each of three servers | It is refused after one such wait |
| With a third of a small fleet cut off, new viewers were admitted while displaced ones were refused (2,247 times) | Capacity that became free between two retries went to whoever asked first | New viewers are refused for 3 s after a displaced one did not fit |
| After a restart of every node, two directory nodes exited | 54,000 viewers reconnected to the first nodes that were up and took every file descriptor, and the lab's telemetry treated that as fatal | Public connections are capped below the limit, and the telemetry carries on |

After these changes `partition-region.yaml` at scale 0.02 went from 8,635 violations on 5 hosts, through 36 on 7 hosts
with coalesced responses, to 1 on 8 hosts. The hosts changed with the code, so the gains cannot be told apart.

## Full scale: the wrong host was the limit

We had sized the run by the average host, from scale 0.1 at the same density. But a region has three directory nodes at
every scale, so their hosts carry ten times the joins and the reports at full scale, on top of a normal share of servers
and viewers. A join is a new connection, and so about six packets in each direction. The run collapsed during the ramp,
at 1.25 million viewers, while the hosts that were sampled still had 16 to 53% of their CPU idle. Of the first 7,626 logged
timeouts, 7,412 were requests to the 42 hosts with a directory node. A rehearsal of the ramp's join rate against one
region would have shown this for a few core-hours.

`--directory-hosts` gives each directory node a host. That leaves 214 for everything else, too few for full scale, and the
budget allowed one more run, so it used scale 0.5. Its ramp, both raids and the hot key passed.

It collapsed after the region's partition. The 48 servers of that region displace about 120,000 viewers and over 3,600 streams
within a few seconds. Fleet-wide, directory nodes then logged that servers had stopped reporting, and 505 lease renewals failed
within 10 s. That pattern fits saturated tunnels at the directory and etcd hosts, but no host-level counters were saved, so
it is not established.

Whatever started it, the product did not recover from this state within a minute. It happened three times: at scale 0.1 on 26 hosts,
at full scale, and here.

## Finding the cause

The runs above could not be explained, because they had kept neither traces nor host counters. With both, the first run on 14 hosts
showed it for 4 core-hours. The product sent all of a cut region's viewers to the hosts of one neighbor within half a second, and
their tunnels dropped packets. [region-evacuation.md](region-evacuation.md) has the fix. The failure to recover was a second defect,
which a packet limit on one machine reproduces: [overload-recovery.md](overload-recovery.md).

| Run | Hosts | Violations | Core-hours |
|---|---|---|---|
| 48 servers, region cut, before | 14 | 6 | 4 |
| The same, after | 14 | 0 | 4 |
| The same at the density of full scale, before and after | 10 | 1,886 and 1 | 6 |
| Scale 0.1, seed 3, viewers shared equally by three neighbors | 44 | 308; invalid | 33 |
| Its cut alone, shared by server count | 44 | 0 | 14 |
| Scale 0.1, seeds 1 to 3, `0019772` | 60 | 0, 0, 0 | 132 |

One more pair of runs was void. The start time had passed on most hosts, and the rest were still running on the same ports when
the second run began.

The five equal regions of the small workload hid the small neighbor, which only the real weights showed. The final runs also had fewer
viewers on a host than the earlier three of 2, 14 and 51 violations: 5,000 against 7,500. The pair on 10 hosts is the comparison on
equal machines.

## Over HTTPS

Every attempt with `full-scale-host-lost.yaml`. `f3c8bc6` is the product of `1924d69` under an older, costlier lab, with `--entry directories --initial-window 10`.
Of the gain in join time, 92 ms is the lower floor; the rest is not divided between product and lab. A server took 0.34 cores and 157 MB at dcd598f, against 0.44 and 280.

| Commit | Scale | Hosts x cores | Peak viewers a host | Violations | Raid join p99 | Core-hours |
|---|---|---|---|---|---|---|
| 60bb981 | 0.1 | 48 x 8 | 6,250 | 22 slow uploads | 346 | |
| 35ddedc's change, rehearsal | 0.04 | 14 x 8 | 8,600 | 723 | 252 | 9 |
| dcd598f, seeds 1 to 3 | 0.1 | 40 x 6 | 7,500 | 0, 0, 0 | 289, 312, 319 | 62 |
| f3c8bc6, alternating with those | 0.1 | 40 x 6 | 7,500 | 6, 0, 0 | 591, 538, 550 | 62 |
| dcd598f | 0.5 | 216 x 6 | 6,900 | Collapsed in the warm-up | | 201 |

Full scale needs over 300 core-hours, which did not fit beside the comparison. At 60bb981 a server took 0.52 cores, and a host had 3.0 busy cores, or 6.8 at the peak of the region's cut.

### The layout

That peak was on the hosts of the neighbor regions, because a host belonged to one region. `--interleave-regions` assigns the nodes round-robin. It was never run with and without on the same commit.
It also changes the last fault: the lost host takes nodes of several regions, instead of a large part of one.

The ramp's lookups now share connections, so a directory node no longer needs a host of its own for their handshakes. [load-generator-cpu.md](load-generator-cpu.md#second-round) has the other savings.

In the rehearsal, the cut took a third of the servers, against 8% at scales 0.1 and 0.5. One host, with a directory node and four servers, dropped 11,709 packets at 6.8 busy cores and about
110,000 counted packets a second. No other host dropped any. The tunnel's main thread already needs half a core in the steady state, so the later runs used more and smaller hosts.

I expected a benchmark to find the slow hosts beforehand. It did not: the host with the worst tail was second fastest of 14 in `openssl speed`, and the slowest had one of the best tails.
The worst host had the most stolen time. Sorting the hosts by speed was dropped.

### Scale 0.5

All 647 nodes were ready after 7 s. The table extrapolates from the progress lines of 71 hosts. Broadcasts start from -66 to -46 s, and viewers join from -43 to -3 s.

| Time, s | Finished uploads a second, of 15,000, failed ones included | Viewers with a slot | Viewers without a first segment | Retries a second |
|---|---|---|---|---|
| -54 | 6,900 | 0 | 0 | 4 |
| -44 | 7,400 | 0 | 0 | 1,400 |
| -34 | 10,300 | 119,000 | 145,000 | 89,000 |
| 0 | 16,600 | 602,000 | 636,000 | 266,000 |
| 150 | 14,600 | 864,000 | 758,000 | 258,000 |

- **The failure began before the first viewer.** Uploads timed out at directory nodes from -55 s on, and the starts stalled at about 15,000 broadcasts. The nodes on etcd's five hosts used 1.4 to 2.1 cores
  from the first seconds on, against 0.3 on a sampled host without etcd or a directory node. Each member grew to 0.8 to 1.1 GB, and logged canceled reads. There was no election then.
- I had set `GOMAXPROCS=2` for every process, and so for etcd and its emulated links too. The run without TLS had passed this ramp with four threads. That the limit was the trigger is **not established**,
  and a higher cost of a start since then is not excluded.
- **It did not recover.** The directory nodes' hosts stayed at 4.7 of 6 cores with 17,600 listen overflows a second, at the median; other hosts had 3.4 and none. At 80 s the admin API still
  answered "wait for etcd: context deadline exceeded". A lookup of a stream that is not live waits for the same barrier, so I infer that such viewers kept both etcd and the directory nodes overloaded.
- Those 71 hosts alone counted 624,000 violations, and left 31% of their raid joins unserved. A host's result had 2.3 MB instead of about 0.1, too much to copy from all hosts, so there is no merged report.

The rehearsals covered the density of a host, and 647 nodes on 14 hosts with 1,000 streams and a region's cut, which had no violation. None covered the **number of streams**. At scale 0.1 the starts have the same rate, but end after
3 s. A rehearsal with 30,000 broadcasts and no viewer would have cost about 10 core-hours. This repeats the error of the first full run: the average host was sized, and a role that does not grow with the fleet was the limit.
I also did not read the progress during the run; stopping it after 30 s would have left enough for a second start.

## Three million viewers

Every attempt after that collapse, in order, one run each. "Short" has only the 5 s raid and the region's cut. "Starts" has all nodes and streams of its scale, and one viewer for each stream.

| Commit | Workload, scale | Hosts x cores | Peak viewers a host | Result | Core-hours |
|---|---|---|---|---|---|
| 7d0e157 | Starts, 0.5, twice | 32 x 8 | 900 | The starts stalled at about 22,000 and 11,000, with four threads for etcd | 24 |
| 7d0e157 | Short, 0.1 | 26 x 8 | 11,500 | 0 violations; raid p99 389 | 11 |
| ad42081 | Starts with a cut, 1 | 68 x 8 | 900 | No retry in the ramp. 271 violations in the cut; invalid | 38 |
| 75c9bdd | Short, 0.1 | 26 x 8 | 11,500 | 0; 291 | 11 |
| 75c9bdd | 0.5 | 128 x 8 | 11,700 | **Collapsed** 30 s into the measured period; stopped | 78 |
| 3738967 | 0.5, filtered | 150 x 6, 42 x 3, 5 x 5 | 10,000 | 1,705; 346 and 474 | 147 |
| 49c7fa8 | Short with a paused owner, 0.08, filtered, `--colocate-viewers` | 24 x 6 | 10,000 | 23; 354 | 8 |
| b25510f | **1**, filtered | 341 x 6 | 10,200 | 5,671; 358 and 442; invalid | 380 |
| b25510f | 0.5, filtered, on the same hosts | 341 x 6 | 5,100 | 96; 270 and 264 | 200 |
| dfa5b9f | 0.1, seeds 1 to 3 on separate hosts | 3 x 40 x 6 | 7,500 | 0, 0, 0; 259 to 288, and 282 to 342 | 82 |

### The starts

`GOMAXPROCS=2` was the wrong suspect. The stall came back with four threads and almost no viewers, for 13 core-hours. A slow etcd multiplied its own load, and the lab added a connection for each forwarded
lease renewal: [etcd-access.md](etcd-access.md). The first of these rehearsals was wasted, because I released the hosts before I had checked that the etcd hosts' files had been copied.

The samples of the 271 violations at ad42081 looked like silent servers in four regions. They were viewers of one load worker, which had stalled for 1.3 and 2.2 s without using CPU time. We inferred slow first use of
memory; workers now touch their whole heap at the start, and reports list violations by host.

### A host's packet rate depends on its number of peers

The same density that was clean on 26 hosts collapsed on 128. The tunnel batches packets by peer, so it needs more system calls and outer packets for the same traffic. With 127 peers, slow hosts began to queue at
about 24,000 packets a second each way, and none moved more than about 55,000. The tunnel dropped almost nothing, and its queues were seconds deep. Two hosts failed first, with 17,000 retransmits a second.
The raid then took all others with them, and **deliveries fell to almost zero while each host still moved twice the packets of normal service**. That is a defect of the product too:
[packet-shortage.md](packet-shortage.md) has what was changed. A rehearsal at full density is thus not enough. It needs the full number of peers.

| Packets that a host sends each second, at scale 0.1 | |
|---|---|
| Requests; responses | 5,300; 5,200 |
| Bare acknowledgements of requests; of responses | 5,200; 3,100 |
| Between nodes, half of them bare acknowledgements | 4,900; at scale 0.5, 7,300 |

| Option | Outcome |
|---|---|
| Discard the bare acknowledgements of public ports (`scripts/filter-lab-acks.sh`) | Used. A host with 9,000 viewers sends about 15,000 packets a second. The emulated links have their own model of TCP, so no emulated time changes. Each new connection costs one needless loss probe |
| The same between nodes | Not tried. Their one-way transfers would stall at the window |
| 300 bytes for a segment instead of 1,500; 6 cores a host; hosts of their own for etcd and the directory nodes | Used, together with the filter. None was measured by itself |
| Keep each region's viewers and servers on its own hosts | Not built. It leaves about 20 peers, but by calculation the cut region's hosts would open 3,900 connections a second each |
| Run the initial viewers on their servers' hosts (`--colocate-viewers`) | Built (c9ba1e8), not used at scale, and removed: those viewers are no longer on a separate machine, and a region's cut ends their locality just when it is needed |

With the first filter, one host resolved the target of the owner's pause 2.6 s late, and paused the new owner too. I inferred that a large admin response had waited for an acknowledgement. The script now raises both windows,
and the lab selects no victim from a late answer.

### The slowest hosts decide

At 3738967, 86% of the violations were at the servers of two hosts. By busy and stolen time in the first 6 s, they ranked first and fourth of 150. So, against my earlier conclusion, the next run sorted the hosts by a probe:
six processes that alternate system calls, cache misses and short sleeps for 6 s. On 24 hosts it had the two worst among its lowest three, but a correlation of only -0.33 with their later load.
At full scale it ranged from 40,600 to 159,600 rounds. It missed the three hosts that then had 81% of the violations. Those were 4.2 to 5.0 cores busy or stolen before the cut, against a mean of 3.4.

Half the load on the same hosts lowered the raids' p99 from 358 and 442 to 270 and 264, and the region's cut had no slow save, skip or late segment without an excuse. The same scale on half the hosts had given 346 and 474.
So the tail follows the viewers for each host, and not the size of the fleet. We infer that full scale needs about twice these 2,046 cores on this test bed to meet 300 ms.

I chose that second run over a repeat with `--colocate-viewers`, to get a large run without a violation. It still had 96 drops, whose samples are all at 24.5 s. 68 were at one host with 0.9 busy cores, and 59 of the viewers were on that host or one other.
That fits a stalled link of the tunnel, but nothing recorded shows it.

Both runs count 3 million dropped packets. Those match the datagrams that kept the tunnel's links open, 42 a second for each host, which no program read.

## Open

- A run at full scale without a violation. A host that lacks CPU time or packets during an evacuation still lets its admitted viewers time out.
- The 96 drops at scale 0.5.
- 233 of about 8,700 takeovers came 4 to 8 s after the cut at full scale.
- The CPU time of a directory node and of etcd grows with the fleet, by half or more from scale 0.5 to 1. Their number is fixed.
