# Sources and backups on a backbone with limits

## Problem

Placement ignored the links between regions. Every region pulled each stream from the nearer origin. In the simulator, with
1,200 servers and 60,000 streams, that sent 1,058 Gbit/s of copies between six continental groups. The lower bound is 713: one
copy for each group that has a viewer and no origin. The busiest link carried 37.5 Gbit/s. With 30 Gbit/s for each pair
(`backbone-limited`) 1,444,615 deliveries were late, saves waited 10 s at p99, and nothing shifted.

All figures below are simulated unless they say otherwise. Each is one run with seed 1.

## The link model

Each direction between two regions is one first-in, first-out queue. Real processes on one host share it through a mapped file.
Dividing the capacity among the servers would have been simpler, but gateways load their servers unevenly, so that model would congest too early.
Control messages bypass the queue, as they bypass the socket buffers of other connections. Real TCP would share a link per connection, which was not modeled.

## Design

**The receiver decides.** A region's directory nodes already hear of every replica's source, and watch every stream's owner and backup. So they know each inbound link's load, and no
master or exchange of loads is needed.

**Which region has a stream.** [An earlier entry](small-stream-replicas.md) rejected lists of holders without a run. They are smaller than it assumed, because only direct pulls with viewers are
offered, as 8-byte hashes. A log of changes would need a cursor and a complete list after each reconnection. A rotating page in each summary needs no state: 16 pages, renewed in 8 s, against a
mean viewing time of 600 s. An outdated offer costs one probe.

**No cycle.** Letting the first holder of a continent serve all others needs fewer moves. But two regions that start together can then choose each other, and only timeouts would part them.
A strict order by distance from the origins needs no timing argument, and also keeps a segment from travelling backwards. Its cost is a move when a nearer region gains a viewer.

**Where a region's first replica lives** stays the gateway of the nearer origin. The gateway of the relay would have saved connections. But the replica would then meet a failed relay without
a connection to the origin, and each move would need another replica. So joins and standbys are unchanged, and a replica moves only once it is current.

**The relay's discount** (`RelayCostShare`), on `backbone-limited` without limits at scale 0.25:

| Share | Between continents, over the bound | Busiest link, Gbit/s | Servers that one has sent to | Background join p99, ms |
|---|---|---|---|---|
| 0, no relays (`raid-click`) | 1.50 | 9.7 | 28 | 361 |
| 0.4 | 1.065 | 16.0 | 37 | 361 |
| **0.6** | **1.042** | 15.5 | 45 | 360 |
| 0.8 | 1.076 | 15.5 | 56 | 360 |
| 1, any nearer region | 1.204 | 13.9 | 70 | 360 |

**Wrong guess:** that "the nearest region that has the stream" is best. A region that uses a relay offers nothing. With a share of 1, Tokyo takes a small saving from San Jose, and Seoul then
has no neighbor to pull from. Longer chains would repair that, but each further region adds a failure and a hop to the proofs.

**Costs.** At full scale the busiest link, between neighbors, rises from 37.5 to 62 Gbit/s, and a server sends to 66 others instead of 44. Copy bytes per delivered byte stay at 0.103.
In `peak-region-lost` at scale 0.25, with and without relays, the resume p99 is 1,666 and 1,731 ms, and save to viewer p99 858 in both. In `raid-from-cold` the raid p99 is 307 and 308.

## Limits

| Full scale | Late deliveries | Raid join p99 | Save's wait, p99 | Busiest link | Between continents |
|---|---|---|---|---|---|
| 30 Gbit/s, before | 1,444,615 | 218 | 9,958 | 37.4 offered | 1.48 |
| 30, declared | 0 | 207 | 7 | 27.0 | 1.26 |
| 20, declared | 0 | 207 | 16 | 18.9 | 1.46 |
| 30, undeclared | 0 | 207 | 679 | 28.5 | 1.44 |
| No limit | 0 | 207 | 0 | 62.2 | 1.04 |

Equal limits on all pairs fill the short links first, so they take back most of the relays' gain. Relaying through a region that has no viewer was not needed at 20 Gbit/s, and is not built.

### Why limits keep the ratio above 1.15

Every copy and save crosses one link between regions, and only 28 directed links lie inside a continent. At scale 0.25 all links carry 409 Gbit/s, of which 25 are saves between continents, and those 28 have 210 Gbit/s.
A ratio of 1.15 therefore needs all 28 to be 87% full on average, including those between small regions. They are 77% full. I tried to fill them further, at that scale:

| A copy enters a link up to; leaves above | Between continents, over the bound | Busiest link | A save's wait, p99, ms |
|---|---|---|---|
| **80%; 90%** | 1.27 | 90% | 23 |
| 88%; 95% | 1.23 | 95% | 32 |
| 95%; 99% | 1.20 | 99% | 46 |

Links that are 99% full leave nothing for repair and first copies, which the simulator does not charge, and still miss the target. So the thresholds stay.

### Undeclared congestion

The signal is one bit in the replica's report, so it causes no report while it is constant. The first rule was too slow: in the simulator all segments start at once, at twice a link's capacity. It left one late delivery at
full scale and 47 in the test's fleet. On 96 servers in 8 regions, seeds 1 / 2:

| Late share | Decrease | Interval | Pages per round | Save's wait p99, ms | Save to viewer p99.9, ms |
|---|---|---|---|---|---|
| Half | 0.8 | 4 s | 1 | 4,227 / 4,138 | 3,789 / 3,693 |
| A quarter | 0.8 | 4 s | 1 | 3,299 / 3,130 | 3,344 / 3,754 |
| A quarter | 0.8 | 2 s | 4 | 1,159 / 1,162 | 1,938 / 1,850 |
| A quarter | 0.65 | 3 s | 4 | 830 / 1,021 | 1,722 / 1,645 |
| A quarter | 0.5 | 3 s | 4 | 689 / 549 | 1,370 / 1,333 |
| A quarter | 0.8 | 1 s | 16 | 772 / 527 | 1,567 / 1,402 |

The product uses 0.6, 3 s and 4 pages. A deeper cut pushes more onto links whose capacity is unknown too. Saves have no priority on the wire, so they wait with the copies until those have left.

## Small streams from a nearby region

800 of the 1,280 Gbit/s of copies feed one viewer. `NearbyReplicaRoundTrip` sends such viewers to a neighbor instead. The first run showed no saving at all, because the return of spilled viewers moved them home again. With that
fixed, at scale 0.25:

| Limit | Between regions, Gbit/s | Copy bytes per byte | Background join p99; p99.9, ms |
|---|---|---|---|
| **Off** | 409 | 0.103 | 360; 436 |
| 15 ms | 374 | 0.094 | 389; 472 |
| 30 ms | 317 | 0.081 | 432; 522 |

It stays off. It saves 22% for 72 ms, only on the short links, and nothing between continents. The same bytes then cross to the viewer, outside the backbone.

## Real processes

`bitlark-lab run workloads/backbone-small.yaml --scale 1 --warm-up 30s` on 6 cores: 12 servers in 6 regions, 300 streams, 3,400 viewers. Measured / simulated, with no violation:

| Links | Between regions, Gbit/s | Between continents, with saves | Raid join p99, ms | Background p99 | Save to viewer p99 |
|---|---|---|---|---|---|
| No limit, no relays | 4.80 / 4.76 | 1.84 / 1.73 | 217 / 207 | 311 / 302 | 301 / 293 |
| No limit | 4.82 / 4.76 | 1.40 / 1.34 | 225 / 207 | 326 / 302 | 307 / 293 |
| 0.33 Gbit/s | 4.81 / 4.77 | 1.99 / 1.67 | 219 / 207 | 420 / 615 | 425 / 443 |

The last row agrees least, and that was not traced. Its background p99 is the second slowest of 170 joins. A first attempt with 24 servers and 12,000 viewers saturated the cores.
