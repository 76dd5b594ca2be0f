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
