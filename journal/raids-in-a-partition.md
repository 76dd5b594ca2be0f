# A server that is cut off redirects without a lookup

## Problem

While the raided stream's owner was partitioned, a raid's join p99 was [5 to 6 s](failure-traces.md#the-partition-with-parts-later). The suspicion was the failover.
The clients' histories showed otherwise: the takeover ended 1.8 s after the cut, and no join at another server was slow. **Every slow join had entered at the partitioned server,** which entry lists name for up to 30 s more.

| Time since the cut | A join at that server |
|---|---|
| Up to 2 s | Is served, and refused from 4.5 s on |
| 2 to 4.5 s | Waits 1.5 s for a proof and 0.2 s for a lookup, gets 503, and obeys a hint of 1 to 4 s |
| Later | Waits 0.4 s for a lookup, gets 503, and obeys that hint |

So any partitioned server had this effect, on every stream. It needed a directory node to name another server, which is what a partition takes away.
A partitioned region had a milder form: its directory nodes declared it isolated only after 3 s, and then sent joins through a distant directory node.

## Options

| Option | Decision |
|---|---|
| The Go viewer ignores the hint when it changes nodes | Rejected. It leaves 0.5 to 1.8 s, helps no stock player, and the hint protects a cluster that lacks CPU time |
| Redirect after each lookup that times out | Rejected. Each join still waits, and late directory nodes would cause handshakes in every overload |
| A shorter wait for a proof | Rejected. A takeover needs it |
| **The server recognizes the partition, and redirects to standbys** | Chosen. Standbys need only the roster, and already divide a region by capacity |

A wrong verdict costs a redirect and no promise, and concerns only viewers whose proof is 2.5 s old or whose stream has no replica here. It needs two independent signs, because directory nodes fail too.
Package `delivery` lists them. The silences are counted in ticks, so a pause of the process itself is no sign. With a single other region, its failure looks the same, and the [earlier evacuation](region-evacuation.md) remains.

A new viewer goes to a random server outside the partition, which asks its directory as an entry server does. Otherwise each join of a small stream would start a replica.

**Wrong first version:** every waiting poll woke at a proof age of 2.5 s to check for a partition. That shortened the waits in the egress queue of a full link, and a repair beside them missed its 60 s in a test.
Now the detection of a partition wakes the requests, once.

## Results

Measured once each on 2 cores, with 12 servers in 3 regions, 1,000 viewers and a raid of 1,500 over 12 to 20 s. The fault begins 3 s into the raid, and hits Tokyo or the owner there.
That is `raid-owner-partitioned.yaml` with a smaller audience on more and smaller servers. Times are in ms. A join from Tokyo to the next region takes 1,050.

| Fault | Raid join p99; p99.9 before | After | Segments skipped before; after |
|---|---|---|---|
| The owner is cut off | 3,680; 4,979 | 286; 317 | 168; 0 |
| Only what it sends is lost | 3,686; 4,982 | 282; 376 | 201; 0 |
| Only what it receives is lost | 3,683; 5,066 | 375; 435 | 240; 0 |
| It is cut off, and half of the viewers use HLS | | 471; 599 | ; 0 |
| It is killed | 248; 354 | Not repeated | 0 |
| It is paused | 417; 3,181 | Not repeated | 0 |
| Its region is cut off | 2,355; 3,118 | 1,154; 1,266 | 110; 0 |
| Only what the region receives is lost | 2,003; 3,040 | 1,171; 1,236 | 277; 1 |
| Only what the region sends is lost | 2,506; 2,747 | 2,467; 2,694 | 26; 28 |
| The region is cut off, and half of the viewers use HLS | | 1,640; 1,861 | ; 0 |
| The region is killed | 1,155; 1,246 | Not repeated | 0 |
| The region is paused | 1,498; 4,214 | Not repeated | 0 |

The first run was invalid, because its warm-up was too short for an eighth of the background. No run had a violation.

- A pause costs 200 ms for each silent entry. Its p99.9 is the joins whose response had begun, which wait for the silence timeout.
- A region that still receives hears the others' summaries, so it is not recognized. Summaries could say which regions their sender lacks. That was not built: the failure of one directory node would cause
  the same statement, and real TCP stops in both directions once its acknowledgements are lost, which the emulator does not model.
  Real processes confirm that: with nftables dropping only a region's outgoing packets, a server recognized the partition after 1.7 s, against 1.1 s for both directions. None of 24 joins was refused, and no viewer skipped a segment.

**A takeover that waits for etcd** stops the joins at every server. With the owner paused and etcd paused for 4 s, proofs returned after 5.2 s, so the first joins that needed one had to wait about 3 s.
The p99 was 4,752, and its tail again the hint of 1 to 4 s. That hint spreads viewers that lack capacity, and is now 1 s for `stale-replica` unless the server is saturated. The p99 is then 3,667.

`peak-region-cut-off`, simulated at scale 0.25, has a resume p99 of **3.92 s** instead of 5.36, and refuses no admitted viewer. The simulator takes the last proof as new at the cut, and assumes the detection.

## What it costs

- A partition of 2.5 to 4.5 s now moves all viewers that wait then. Save to viewer p99 rises from 0.75 to 0.91 s in that simulation.
- A cut-off region's viewers reconnect within 0.5 s, as a killed one's do, instead of within 1.75 s.
- A server that survives all of its peers and directory nodes takes itself for cut off. It redirects to dead servers until their leases expire in its roster, where it refused before. The Go viewer returns with `hops=3`.
  Real processes repeat that. It is a trade-off: the survivor cannot tell that from a partition, where the redirect saves the viewer. A refusal, as before, would spare these viewers the dead servers, and fail those in a partition.
  The survivor has no proof, so it could serve nobody either way.
- A join that starts a replica at the server in the first 1.3 s of the cut still waits 1.5 s for it.

## The partition workloads, uncut

One run each at scale 0.004 with `--hls-share 0.1`, on 6 cores of a busy machine, before the shorter hint. That scale has five servers for 10,400 viewers and a raid, so a fault takes a fifth or two fifths of the fleet and the rest fills up.

| Workload | Violations | Raid join p99 in each partition, s | Refused joins |
|---|---|---|---|
| `partition-server` | 0 | The owner: 1.3, 0.9, 1.3. A source: **6.1**, 3.3, 2.3 | None with the owner; 57 later, when the busiest server was 92% full |
| `partition-region`; **invalid**, with a load generator 1.2 s late | **6** | 1.6, **26**, 3.3 | 658 in the second, in which three servers were up to 91% full |

All three sampled violations are of HLS players. [One](bug-untraced-observations.md#hls-players-after-a-partition) is a playlist that went back.

### The drops and slow joins of `partition-region`

The workload was repeated with a quarter of the audience on five servers of a quarter of the capacity, and with `--hls-share 0.8`. The servers logged each redirect and each end of a slot.

| Build and cores | Validity | Drops | Blocked reloads whose slot had ended | Raid join p99 in the second partition |
|---|---|---|---|---|
| bc558e89 on 2 cores, which were saturated | **Invalid** | 68 | 160 | 24.9 s |
| With the fix below, on 4 cores | Valid | 0 | 0 | 25.2 s |

**A slot in use lost to an abandoned one.** During the partition, a player asks its first server for each reload, and is redirected. That renews its first slot, and gives it a second one with a higher rank.
Afterwards the first server answers again. The other server's next registration, 10 s later in all 160 cases, then ended the slot in use, just when its own was about to expire. The blocked reload noticed that only
with the next segment, and then needed two redirects and a distant handshake within the player's 3 s. That fits the drop 12 s after the partition, for which a planned move had been suspected.

A slot now gets a new rank when its player returns after a redirect by a stale replica. `TestPlayerThatReturnsAfterAPartitionKeepsItsSlot` fails without that.

The two runs also differ in their cores, so the fix is shown by the 160 slots, and not by the 68 drops. The four of those that were printed are reloads of the saturated run, which needed two redirects with distant handshakes
as a partition ended. The first run's drop 3 s into a partition coincides with its load generator's lag of 1.2 s, and did not recur on enough cores.

**The joins of 25 s are refusals for capacity.** The second partition takes two of five servers for 25 s, and the other three fill up. Several hundred admitted viewers are refused then, so no new one may be admitted until it ends.
The slowest 1% of the raid joins at scale 0.004 spent 24.9 s between attempts, and 0.9 s in all other stages. The promises allow that wait.
