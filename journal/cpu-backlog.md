# Which work runs first in a CPU shortage

## Problem

After [CPU admission](cpu-admission.md) and the [retry policy](viewer-retry-policy.md), a third of the CPU still gave 7 to 10% of the deliveries, and the next raid
had a join p99 of 1.3 to 2.4 s. The servers' metrics, read every 2 s during `raid-after-shortage`, showed why. Every hold timer made one more request runnable, until a
timer ran over 2 s late. A save passes that queue at each of its steps, so saves and proofs stopped, and the CPU time went to `stale-replica` refusals.

[cpu-queue.md](cpu-queue.md) has the design that replaced the backlog. All figures are measured with the lab over TLS. Unless stated, each is one run, and the workload is cut to 32 s.

## Decisions

| Loop | Rule | Commit |
|---|---|---|
| Runnable requests delay the saves for which they wait | During a CPU queue, a request that wakes is parked until a processor is idle. Timely ones precede overdue ones and handshakes | edd0768 |
| After a backlog every live body was within a fixed 2.5 s of its deadline, and blocked all joins | Urgency compares the slack with the backlog, and first segments always have the unreserved share | 758e72f, 79f4ef6, 865116a |
| An entry list omitted a region whose only server was slow, and was used for 30 s | A directory node keeps its own region in the list, unless that is isolated | 2dcb4f1 |
| A viewer that waited for a server's handshake timed out, and asked another directory node | Beyond the retry budget, a redirect's target gets twice the backoff more | a923bf3 |

Each row adds to the ones above. The 16 cores were part of a busy host.

| Version | Scale; cores | Deliveries | `stale-replica` | Raid join p99 | Its slowest 1% |
|---|---|---|---|---|---|
| Before | 0.003; 8 | 10.4, 6.9% | 3,507; about 3,100 | 1,318; 1,734 ms | Distant region; egress queue |
| Parked requests, and slack against backlog | 0.003; 8 | 17.7, 18.6, 18.4% | 417 in the first | 876, 631, 280 ms | Distant region; egress queue |
| The same | 0.005; 16 | 19.6% | 1,144 | 1,158 ms | Distant region, without a redirect |
| Entry lists | 0.005; 16 | 16.2% | | 519 ms | Egress queue |
| 5% for first segments while live ones are urgent | 0.005; 16 | 18.5% | 1,135 | 231 ms | |
| The unreserved share instead | 0.005; 16 | 20.4, 17.5% | 4,282; 2,089 | 2,386; 570 ms | One server's stale redirects, not traced, with 2.8 cores stolen; every stage |

The unreserved share replaced 5% because the run with longer holds, below, still had joins that waited 1.3 s for their headers. The entry list was inferred from the
slowest joins: the one run that logged its lists had no region missing, and 280 ms.

## What failed

- **Delaying accepts too** (removed by edca8e8): 17.7% of the deliveries with it, 19.5% without.
- **Holding an overdue request for up to 7.9 s,** instead of answering 204 or 503: 15.2% against 18.5%. Not committed.
- **Not built: an interim 1xx response** as proof that the server runs. It would save the second standby's connection. But some HTTP clients take it for the final
  response, and a viewer of one starved server is better off at its standby. Each viewer therefore still opens two connections, of which few get a handshake.

In a profile of the remaining shortage, accepting those connections took 15% of the servers' time, with the link emulator's part, and garbage collection 15%. Directory
nodes took a quarter of the common quota. The quota runs out after about 10 ms of each 100 ms, which we suspect stretches sequential work: uploads still take 7 s at p99.

## Result: the targets are still missed

Three alternating runs each at scale 0.005 on 32 idle cores, with `--warm-up 16s`. Other changes lie between the commits too.

| | Target | 98729c3 | 85948a5 |
|---|---|---|---|
| Deliveries | 25% | 7.9, 5.7, 6.3% | 7.3, 7.6, 10.5% |
| New connections for each viewer | 1 | 2.1, 2.0, 2.0 | 2.1, 2.1, 2.1 |
| `stale-replica` | | 6,216; 4,939; 6,355 | 692; 1,647; 105 |
| Joins recover | 5 s | 2, 5, 1 s | 1, 1, 1 s |
| Raid join p99 | 400 ms | 512; 1,598; 1,265 ms | 254; 1,633; 253 ms |
| Unexcused violations | 0 | 16, 1, 0 | 0, 0, 0 |

The slow run's joins waited 1.6 s for headers, which was not traced. The gain in deliveries on 8 and 16 cores nearly vanishes on 32, which spend the quota sooner.

Confining all 18 nodes to one core for 10 s, with four threads each, is worse still. In the last 5 s they delivered 32 and 39 of 6,300 segments a second before, and 205 and
141 with parked requests. We suspect that a process still finds idle processors while its other threads wait for the core. The load generator was late in these runs.
Releasing requests only while the egress scheduler has no CPU queue was tried twice there, and both runs collapsed in their warm-up, with the load generator 5 s late.

## Mass resumes

To separate the product from the load generator, the nodes had three cores and the load five others, unless stated.

| Fault | Result |
|---|---|
| `faults/kill.yaml` at 0.005 | Before, on 8 shared cores: 220 violations, and a late load generator. With parked requests, and the load on a second machine: 0 |
| `faults/kill-region.yaml` at 0.004, at 55 to 77% CPU | Deliveries are normal within 10 s. 0 violations in three runs, and 1 before. A fourth run saturated in its warm-up, was invalid, and dropped 57 viewers |
| `faults/restart-all.yaml` at 0.003, cut to 50 s, at 55 to 67% CPU | All viewers were back 30 s after the restart, with 6,572 violations. Now 15 to 25 s, with 3,525 and 4,368, mostly skips of viewers that return after the fault's excuse |

A restart is bound by handshakes. The longer timeout after a redirect lowered the viewers' timeouts from 11,902, 15,897 and 7,366 to 5,923, 6,592 and 5,860 in alternating
runs, but did not shorten the recovery. After an outage of 10 s every viewer had reached the directory nodes in its rotation, and so needed two handshakes. With 85948a5 every second
attempt goes to the standby. On four servers that gained nothing (3,327 and 3,368 violations without it). On six servers and 16 cores, together with a change that lets a viewer retry its own
server, it halved the directory nodes' CPU time, and gave 0 violations instead of 36. Its price: a viewer whose servers all refuse connections takes twice as long to go through the directory nodes.
