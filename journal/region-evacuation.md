# Evacuating a cut-off region

## Problem

At scale 0.1, a region's partition left 2 to 51 segments 6 to 10 s late, and three shorter runs with full histories
had not reproduced it. A full history of 300,000 viewers is too large to collect, so the lab now keeps each viewer's
last 8 exchanges and attaches them to a violation. It also records each host's packets, retransmits and drops.

The first run with both showed the cause. It had 120,000 viewers, 48 servers and 5 regions on 14 hosts of 8 cores. The cut
was at 5 s.

| Viewer | Time, s | Exchange |
|---|---|---|
| A | 7.08 to 9.99 | Its own server is silent, instead of redirecting it at 9.2 |
| | to 10.81 | Three redirects: its directory node, a neighbor's directory node, a server of that region |
| | 12.97 | The gap marker, 6.4 s after the save |
| B | 8.79 to 10.01 | Its server redirects it to a neighbor's directory node, which redirects it to host 0 |
| | 10.01 to 13.21 | Host 0 is silent. The viewer starts again at its own directory node |

Host 0 went from 50,000 to 132,000 packets a second, and dropped 4,952. Four things added up:

1. Every proof of the region stopped within 0.5 s, so all 24,000 viewers were given up within 0.5 s.
2. Each cost its server one gRPC call, and a call slower than 60 ms went to up to four more directory nodes.
3. An isolated directory node had no current summary, so it sent every viewer through a second directory node.
4. Both neighbors' directory nodes filled the nearest region first, so a few hosts got all new connections.

## Options

| Option | Decision |
|---|---|
| Give viewers up earlier whenever a proof is old | Rejected. A takeover leaves proofs 2.5 to 3.3 s old on every replica, where a move gains nothing |
| Let a server infer isolation from its share of stale replicas | Rejected. In a cluster of three servers one pause makes two thirds of them stale |
| **The directory node declares isolation**: most replicas are stale and all summaries have stopped | Chosen. It knows after about 2.3 s, which leaves 1.75 s for the release |
| Push a list of foreign servers to each server, which then needs no call | Rejected. It would be a second router |
| **Batch the calls** | Chosen. Four messages are in flight, and none waits for more requests, so a single call is as fast as before |
| **Spend the last summaries** | Chosen. Only the region's own three nodes spend them and no newer one resets the count, so the estimate is better than that of six neighbors |
| Three regions in equal shares | Built first, and replaced: see below |
| **The nearest regions with five times the servers, by server count and hash** | Chosen. A small stream stays together and needs one replica. Its viewers may get a longer round trip than the nearest region has |

A viewer is never sent to another server of the isolated region while another region has capacity. That was true before.

## Result

The same workload and host count, one run each, on different machines. One host of the second run had 50% steal time.

| | Before | After |
|---|---|---|
| Late segments; longest lag | 6; 7.6 s | 0; 4.5 s |
| Skipped segments, with markers | 24,863 | 842 |
| Refusals of the region's viewers | 8,392 | 4 |
| Timeouts of viewers | 268 | 85 |
| Packets a second of the busiest host | 132,670 | 88,213 |
| Retransmits; dropped packets | 14,775; 4,952 | 2,644; 0 |
| Background join p99 during the cut | 2,022 ms | 1,370 ms |

The changes were made together, and were not measured apart on these hosts. By construction, the release is 3.5 times
longer, a viewer opens one connection instead of two, and three regions share them. The skips fell because
a viewer that leaves earlier still finds its next segment in time. [scale-runs.md](scale-runs.md) has the later, larger runs.

### A small neighbor

Equal thirds failed at scale 0.1 on 44 hosts. One of the three neighbors had 8 servers against 19 and 16, so each of them gained
twice as many viewers. The tunnel of one of its hosts, which also had a core stolen, reached 100%. That host's own viewers
then timed out and hedged their lookups, which kept it saturated for 15 s.

| Scale 0.1, 44 hosts, seed 3 | Equal thirds | By server count |
|---|---|---|
| Violations | 308 | 0 |
| Packets a second of the busiest host | 134,650 | 91,779 |
| Retransmits; dropped packets | 333,943; 4,504 | 4,517; 0 |
| Background join p99 during the cut | 3,379 ms | 525 ms |

The first is the whole scale workload and the second only its cut, at the same audience, on other machines.

### At the density of full scale

The workload of the first table ran on 10 hosts, with 12,000 viewers each. Both versions ran on the same machines, with equal thirds.

| | Before | After |
|---|---|---|
| Violations | 1,886 | 1, a timeout in the warm-up |
| Timeouts of viewers | 67,625 | 30 |
| Retransmits; dropped packets | 470,119; 232,078 | 1,843; 273 |

Before, the hosts of the nearest region dropped packets from 5 s after the cut, with 7.3 of 8 cores busy at most, and for 15 s.
So the tunnel gave way first, under a burst that the product had concentrated.

## A full region that is cut off

At scale 0.1, new joins in the cut region got 503 `no-capacity` from 1.6 to 8 s after the cut, against under 1 s at f3c8bc6. The logs showed that all of its servers were full. We infer the reason:
they suspect all of their partners, and reserve the bandwidth to repair every window. The summaries expire after 1.5 s, but the node sent viewers to other regions' directory nodes only once the region
was degraded, which takes 4 to 5 s. A displaced viewer that it refused in between set an admission hold for 3 s more.

A node without summaries now does that whenever its own region has no room. With only two regions it still refuses, because the other has as probably failed.

My first four workloads did not show it, because their windows were too short or the region too empty, and in a fifth the whole fleet was full. The sixth has 18 servers of 2 Gbit/s in six regions, 330 streams,
and half of 1,700 viewers in the region that is cut after 100 s. Both builds ran at once on 8 cores, without TLS, with seeds 1 to 3:

| During the cut | Before | After |
|---|---|---|
| Refused joins | 61, 164, 85 | 0, 4, 3 |
| Join p99, s | 5.6, 10.5, 5.6 | 1.1, 1.6, 0.8 |

The second run before the change was invalid, with a late load generator.

At scale 0.5 (3738967, one run) no server of the cut region refused for capacity. But 1,350 joins were refused, most of them 6 to 10 s after the cut, by the two nearest regions' directory nodes and the smaller one's servers.
That fits one admission hold. The nearest regions hold the other copies of the cut region's windows, so they probably have less room than their last summaries said. Giving them a smaller share of the
evacuation is not tried.

## What it costs

Evacuated viewers stay in the other regions until they leave, some of them further away than the nearest. A partition of 2.75 to 4.5 s now moves some viewers that would have stayed. A region that survives all others takes itself for
isolated and sends viewers to dead servers, as it sent them to dead directory nodes before. A request with `hops=3` is therefore
always routed in the region that answers it, and the Go viewer sends that after such a redirect ([retry-budget.md](retry-budget.md)).
