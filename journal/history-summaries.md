# Checking the promises without storing the history

## Problem

A full-scale run has about 300 million deliveries in 1,000 load processes. The promises compare events
of different processes, and all results must fit about 30 MiB: 31 kB for each process.

## Design

Order and overload need one viewer's exchanges, so they are decided as these arrive. Freshness looks
like a predicate on each pair of viewer and segment, but reduces to one maximum for each segment: the
latest instant at which some served viewer knew of nothing above that number. It is violated if that
instant is more than 6 s after the earliest availability of a higher number. Minima and maxima merge
in any order. Fault intervals arrive only at the merge, so failures are kept as counts by second.

| Option for content | Size | Verdict |
|---|---|---|
| SHA-256 for each of 6.3 million segments | 200 MB, computed | Too large |
| 16-bit digests, and sums over ranges | 13 MB for the publishers alone, computed | Misses one conflict in 65,536, and names no segment |
| Regenerate the synthetic body, and identify it by its broadcast and index | Consecutive identities, which compress to almost nothing | Chosen. It is exact; any other body gets 64 bits of its SHA-256 |

A lossy envelope of the times was designed and dropped. It could not decide lags between 4 and 6 s,
which is where failovers land. It became unnecessary when the load was split by stream: a stream whose
clients are all in one process is decided there, exactly, and only shared streams are exported.

A synthetic worker with 100 shared streams of 105 segments writes 23,881 bytes, 2.3 for each segment
(`TestWorkerSummaryFitsFullScaleBudget`). The size grows with the shared streams in each worker. If
that exceeds about 130, merge by host first (`Checker.WriteSummary`).

## Readings of the promises

- A directory's redirect after a crash does not satisfy freshness. Otherwise any failover would pass
  as soon as the client reached a directory.
- A failed exchange counts as a drop only if the viewer retries, because a viewer that leaves cancels
  its own request.
- A fault excuses skips and drops of all viewers, not only of those near it. The checker does not know
  the topology. The excused counts are reported.

## Two false alarms

Both came from fault runs. Each fix came with planted violations and was reviewed separately.

- After a restart of the whole cluster, 240 uploads were reported as renumbered. The checker inferred
  "saved twice" whenever numbers advanced more than indexes, but a restart skips unused numbers. It
  now counts only numbers that a client received.
- Slow viewers that left during a body were reported as late, although the gap marker had arrived in
  time with the headers. Markers are now recorded when they arrive. The same runs also held a real
  bug in the server: see [slow-viewers.md](slow-viewers.md).

## A failing run must fit too

The budget above held only for clean runs. When scale 0.5 collapsed, a host had about 8,800 violations and a result of 2.3 MB, against
250 kB that could be copied from each of 256 hosts. So the run that most needed a report had none. Each finding and each long wait carried
its viewer's last eight exchanges, as rows with full timestamps.

| Option | Verdict |
|---|---|
| Cap the findings | Rejected. Which ones a fault excuses is known only at the merge |
| Drop the servers from their keys above a limit | Rejected. It is stricter, but the counts would depend on the size |
| Store failures in columns, each field relative to one that predicts it | Kept. A synthetic host with 8,182 violations takes 160 kB |
| Also omit the evidence of samples above a host's share of 24 MiB | Kept. 95 kB, with the same counts and excuses |

Samples are ranked within their clause and 10 s period, so one duplicate among thousands of drops keeps its exchanges. The keys still grow
with the violations, so a longer collapse can exceed the limit.

## What else grew with the fleet

Found by reading the code, and by running single workers of the full-scale plan. Only the first and the last were measured.

| Work | At full scale | Change |
|---|---|---|
| Each worker generates all viewers twice | 1.6 s on a fast core, after the nodes were ready | Workers start beside the nodes |
| The ramp's shared connections | About 1,000 handshakes at each directory node in the ramp's first second | They open during the broadcasts' ramp |
| The first entry lists | 10,752 handshakes in one second | They are spread over 10 s |
| Round-robin placement | The hosts of etcd and directory nodes had the most nodes | They have the fewest |
| The wait for other hosts' fetches | 15 s before any result was written | The result is written first |
| The admin snapshot's last requests | Unanswered in time for 1.8% of the streams, the largest ones, which any fault then excused | It ends 1.2 s before the fault instead of 0.7 s |

Overlapping the two ramps would save about 35 s of each run. It was rejected: viewers of streams that are not yet live were the suspected reason why scale 0.5 did not recover,
and a failure of the starts is cheapest to see before the first viewer.
