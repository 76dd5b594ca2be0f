# Where a mass resume on busy cores spends its time

[Earlier traces](failure-traces.md#a-region-is-lost-on-busy-cores) blamed the save path for the resume p99 of `busy-region-lost`, which misses 4 s. In new histories the slowest viewers' segments were saved after 1.5 to 3 s,
and their handshakes ended after 4.3 s. Times are in seconds.

## The floor

The nodes use 1.4 of their 2 cores before the fault. A profile of the 5 s after it has 1.8 s of a core for new connections, of which the key exchange takes 0.6, and 0.7 s for garbage collection.
The directory nodes and etcd take 0.6 s each. Takeovers and new replicas add to that, so the 0.6 spare cores need over 3 s, and a body across the ocean 0.65 s more. **On these cores the target is about the floor.**
Only work that is wasted can be removed, or deliveries be postponed.

Two causes of waste were in the traces:

1. All 2,400 viewers first went to the two servers of the nearest region. Their region has one server at this scale, and the standby that replaces a local one ignored the regions' shares.
2. A viewer that had waited 2.7 s in a standby's queue dialed a second standby, and 0.2 s later a dead entry server. That third attempt canceled the first, and failed at once.

## Options

`busy-region-lost` at scale 0.005, with the kill after 4 s of 14. All five builds ran at once on 6 cores each of an otherwise idle 32-core EPYC virtual machine, and changed cores between runs.
A sixth run lost 20 s of CPU time to the hypervisor, and had 5.9 to 6.9 with up to 28 violations.

| Build | Resume p99 | Median | Violations | Timeouts, median |
|---|---|---|---|---|
| Before | 6.29, 4.97, 4.58, 4.90, 5.26 | 4.97 | 0, 1, 0, 0, 0 | 2,259 |
| **A lone server's standbys follow the shares** | 4.79, 5.83, 5.40, 4.80, 4.80 | 4.80 | 0, 39, 0, 0, 0 | 1,711 |
| That, and three attempts in flight | 4.07, 3.73, 4.25, 4.29, 4.99 | 4.25 | None | 1,418 |
| The shares, and deliveries may wait 2 s for handshakes | 4.79, 4.08, 4.73, 4.38, 5.36 | 4.73 | 13, 0, 0, 0, 0 | 1,762 |
| The shares, and `GOGC=300` | 4.35, 4.15, 4.81, 4.34, 5.46 | 4.35 | None | 1,352 |

- **The shares** gain little here, within the noise. They follow free link capacity and not CPU time, so the nearest region still gets three quarters.
- **Three attempts** were kept in a narrower form: the queued attempt stays only until the third has a connection. A viewer therefore still occupies at most two queues.
- **`GOGC`** was not kept. A lab server's heap is small because its bodies are. A real one holds segments, and already collects only after 256 MB or a doubling of its heap.
- A key exchange without ML-KEM would save 0.3 s of a core, and was not tried, because it weakens every connection.

## A raid after a shortage

`raid-after-shortage` at scale 0.003 had a raid join p99 of 0.22 with seed 1, and **0.80** with seed 2. There, a tenth of the joins went straight to another continent: during the shortage a directory node had
dropped its only server's reports, and built an entry list without its region. That list was then used for 30 s. A region now stays in its own list while its servers have leases, and seed 2 has 0.24.
The cost is that a failed region stays in new lists for up to 10 s more, where each of its servers costs a join up to 0.2 s. We inferred the list from the logs and the first requests; it was not recorded.

## The uncut workloads

On 6 cores of a busy machine, one run before these changes and one after them. `busy-region-lost` has a resume p99 of **4.98** and **4.93**, so the gain of the idle machine did not show, and the narrower form of
three attempts has no other measurement. In `busy-restart`, 95% of the viewers are back after 8.5 s in both. None of the four runs has a violation. Nothing was changed for the late markers of earlier restarts, which did not occur.

## A refusal after a crash

`BenchmarkServerLoss` had a resume p99 of 1.99, with nine refusals. A standby gives a resume 0.6 s for its replica, since a viewer of a paused server has no more time. The refusal then costs a second and another handshake.
After a crash the viewer has the rest of the silence timeout, and now says so with `Prefer: wait=N`. The token's age would tell the server as much, but only by two wall clocks and to the second.

| On 6 cores | Resume p99 | Refusals | Gaps |
|---|---|---|---|
| Without | 1.99 at an earlier commit; 1.15 | 9; 3 | 0 |
| **With** | 1.04; 1.17 | 0; 0 | 0 |

The p99 changes only where over 1% of about 400 resumes are refused.

## After the reserve for broadcasts

Measured with the nodes on two cores and the load on two others, on a busy virtual machine, one run each. The share is the nodes' use of their cores before the fault.
[That reserve](cpu-capacity.md) changes nothing here, and none of these misses is fixed. In each invalid run the load generator was late.

| Workload; scale | Share | Build | Valid | Violations | Result |
|---|---|---|---|---|---|
| `busy-region-lost`; 0.005 | 50% | 29b35bf1; ac9701e0 | Yes | 0; 0 | Resume p99 3.2; 3.7 |
| `busy-region-lost`; 0.0085 | 75%; 70% | 29b35bf1; ac9701e0 | No | 532; 538 | Resume p99 8.1; 8.9 |
| The same | 70% | Shared cores in the viewers' reserve | Yes | 2 | Resume p99 5.4. It admitted all initial viewers too, so we do not attribute the difference to it |
| `busy-restart`; 0.004 | 50% | 29b35bf1; ac9701e0 | No | 0; 0 | 95% are back after 8.5 in both |
| `busy-restart`; 0.006 | 60% | Shortly before ac9701e0 | No | 13,742 | 95% are back after 14.5 |

`BenchmarkMetadataOutage`, with etcd paused for 5 minutes and everything on two cores, passed at ac9701e0: no skip, and 1.8% more sockets at a server. Its use of the cores was not recorded.
