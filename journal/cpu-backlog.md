# Which work runs first in a CPU shortage

## Problem

After [CPU admission](cpu-admission.md) and the [retry policy](viewer-retry-policy.md), a third of the CPU still gave 7 to 10% of the deliveries, and the next raid
had a join p99 of 1.3 to 2.4 s. The servers' metrics, read every 2 s during `raid-after-shortage`, showed why. Every hold timer made one more request runnable, until a
timer ran over 2 s late. A save passes that queue at each of its steps, so saves and proofs stopped, and the CPU time went to `stale-replica` refusals.

All figures are measured with the lab over TLS. Unless stated, each is one run, and the workload is cut to 32 s.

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
