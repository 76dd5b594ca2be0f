# The fault workloads with parts

**Problem.** Most fault workloads had never run with `--parts`, and none had a distant backup.

All figures are measured, on 3 or 6 cores of a shared host with data on tmpfs. Two runs at scale 0.001 saturated 3 cores, and that scale has only three servers.
So each file got `servers: 20000` and `server_capacity_mbps: 1500`, and ran at `--scale 0.0003`: 6 servers, 18 streams and about 780 viewers, with the busiest server 80 to 90% full.
These runs check the promises. They have about 120 raid joins, and show no join time.

## The lab

Seeds are those of the files. The build is 7eda48ec; figures with † are from 59caff62 or later.

| Workload | Deliveries | Violations |
|---|---|---|
| `raid-click` | 25,223 | 0 |
| `kill`, `kill-and-pause`, `kill-region` | 63,981; 24,607; 21,205 | 0 |
| `pause-10s` | 65,170 | 0 |
| `pause-30s` | 108,907 | **1** `overload/dropped`; 0† |
| `partition-server`, `partition-region` | 88,978; 64,996 | 0 |
| `directories-down`, `etcd-down` | 56,405; 149,831 | 0 |
| `restart-all`, `wipe-both-holders` | 54,239; 55,524 | 0 |
| `overload-slow-viewers` | 64,993 | 0 |
| `renditions`; the unchanged file at scale 0.0005, on three servers† | 34,159 | 0; 0 |
| `distant-backup`, which is new | 43,496 | **2** `overload/dropped`; 0† |
| The same with `--segment-bytes 30000`†; with servers of 2,500 Mbit/s† | | 0; 0 |
| `random`, unchanged, at scale 0.004 with `--random-faults 6s --seed 7`† | 228,111 | 0 |
| `dense`, unchanged, at scale 0.01 | 98,980 | **3; 2†.** Both runs are invalid, with 23 and 16 undecided failures |

`host-lost` and `full-scale-host-lost` need several hosts, and were not run. The first runs of `raid-click`, `restart-all` and `distant-backup` shared 3 cores among four clusters by mistake.
They had 73, 147 and 2 violations, and were invalid, because their load generator was late. No run that was read had a violation of content or order.

**The drops** of `pause-30s` and `distant-backup`, and one of `dense`: a viewer leaves a running server in the middle of a streamed response, and gets the segment from its standby within 0.1 s of that. Each follows a fault that moved viewers to a nearly full server.
The viewer allows 1.4 s of silence.

- **Wrong guess: the emulator,** which delivers a part when its last byte arrives. With the first 16 KiB sent ahead, one of three runs of `distant-backup` still had 6 drops, and that change was discarded.
  In a run with 5 drops, no server paused a streamed response for 1.1 s, and no emulated link was silent for 1.2 s before a part.
- **The cause is the lab's reader.** The chunked reader of `net/http` continues until its buffer is full, if it has the next chunk's size line. In a backlog that line arrives with each part.
  The viewer reads at most 32 KiB for this reason, but a scaled segment has only 1,500 bytes. So one read lasted for the whole backlog after a takeover: up to 1.39 s for two to four parts, in runs without a drop.
  The lab's transport now reads only what is buffered. In `TestChunkIsReadBeforeTheDataOfTheNext` a read took 1.6 s without that. Full-size bodies do not have this effect.

| `distant-backup`, on 2 cores each | Runs | Drops | Reads of over 1.2 s, on cores without other work |
|---|---|---|---|
| Before | 12 | 5, 4, 4 and 1 in four runs | 29 and 6, in the two runs that logged them |
| After | 5 | 1, of another kind | 0 in four runs |

Five runs do not show the gain in drops, but the reads do. `pause-30s` and `dense` were not repeated. Two further runs, one before and one after, were invalid because other programs used their cores.
The run with the remaining drop shared its cores too, and also had a save of 2.3 s. Its viewer had just been moved, and its first body there was cut off 1.07 s after the headers, followed by `slow-link`.
The suspicion is slow start on a path of 300 ms, against the 1 s that a late streamed body gets. That run is not traced.
The code confirms the gap: an ordinary first body for a viewer of another region allows five round trips, and a streamed one allowed none. Now it does, up to an age of 5.6 s. A segment older than 4.6 s still gets 1 s.
`TestFirstStreamedBodyForADistantViewerHasTimeForSlowStart` was reset at 5.0 s without that. The workload was not repeated. A link that collapses at such a move is reset up to 0.6 s later, and its refusal can then be late.
Sending a whole segment instead was rejected: the viewer could skip one of which it lacks only a part.

`dense` [has violations without parts too](fault-runs.md). Two here are `resume-late` of slow links. In another, a viewer that was redirected during a pause asked its former server again, and then canceled that attempt.

**Failovers.** With 300 ms between all regions, and so between etcd's members, the slowest took 6.0 to 6.6 s in three runs, for a target of 3 s.
On three servers the slowest after the second kill took 2.96 s, at a quarter of the load [that gave 3.9 s](save-connections.md). That run was not repeated at its own load.

## Inside a segment

| Case | Shown by |
|---|---|
| A takeover | `kill`, and `TestFaultsInsideASegmentKeepEveryPart` |
| A restart | `restart-all`, and that test |
| A forced failover | That test, and `lose-holders` of the black-box check |
| A backup that is 300 ms away | `distant-backup` |

A workload that killed both holders for 3 s and then for 30 s had 2 restarts and 2 forced failovers in its logs. Its only violations were 2 fetches that got 503 while both copies were down:
the lab retries a fetch for 15 s, and has no fault of both holders. The workload was not kept, because it could pass only with a new excuse.

## The black-box check

`blackbox local --parts --viewers 30 --seed 4102`, on 3 cores:

| Faults | Exchanges | Violations |
|---|---|---|
| The default list, for 5 minutes: a drain, two wiped disks, a takedown and an old disk | 48,121 | **9** `overload/switch-refused`, none of parts |
| `wipe-etcd,lose-holders,restart-cluster,kill-owner`, for 330 s | 56,106 | 12 late answers and drops, all in the 3 s in which eight other clusters started on its cores |
| The same at 26b9fec2, alone on its cores | 56,617 | 0 |

The four refusals that were printed are switches to a stream of whole segments, within 8 s around the takedown's extra stream, on servers of 20 Mbit/s. Those that were followed got a segment 1.3 and 2.5 s later.
The [earlier checks](independent-check-over-https.md) have them too, as a missed target.

**The check was wrong about them.** It assumed that each switch needs a slot of the same size. The four were to the stream with segments of 4 s, whose slot [reserves](../docs/design/capacity.md#admission) a third more.
That rise has a displaced viewer's priority, but the raid had filled the cluster. The history was not kept, so the other five were not read, and the run was repeated at bc558e89 on 2 cores.
It had one refusal in 387 evaluations, again to that stream. Three servers lacked the room, about 40 requests a second were refused for capacity, and no new viewer was admitted from 3 s before it to 5 s after it.
The viewer kept its slot, and its own server served the switch 1 s later.

Such a rise may now get `no-capacity`, but only if a viewer without a token is refused within 6 s of it, and no new viewer of its region is admitted before its shortest retry hint has passed.
Any other refusal of a switch is a violation as before. With those switches marked, the repeated history has none. The API reference now states the case.
Granting the rise regardless would take link time that admitted viewers have reserved.

**Parts in a fence.** The check of whole uploads excuses a publisher that has never saved, because a new broadcast needs etcd. The check of parts has no such clause, and keeps none:
its broadcasts start before the first fault, and a running broadcast must not need etcd. In both fences, each dropped part had the excuse of a failed holder.
