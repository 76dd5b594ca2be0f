# A directory node at full scale

## Problem

A region keeps three directory nodes however large it is, so rehearsals at the density of full scale do not show their load. The largest region has 156 servers and 338,000 viewers,
and knows 60,000 streams.

## Decisions are not the limit

`BenchmarkLargestRegion` gives one node's policy all lookups of that region. One run on 2 cores, without HTTP or gRPC:

| Phase | A lookup, µs | Applying reports, ms a second | Longest planning round, ms |
|---|---|---|---|
| 338,000 joins in 40 s | 3.4 | 6.4 | 9 |
| A raid of 398,000 in 5 s | 1.8 | 1.2 | 2 |
| 338,000 viewers evacuated in 1 s | 4.0 | 0.4 | 15 |

I had expected the planning rounds to hold the lock for too long. Only an evacuation needs more than a core, and three nodes share it, so the policy was not changed.

## What grew with the fleet

The gains are calculated, not measured.

| Cost | Change |
|---|---|
| A server asked the next directory node after 60 ms. In an evacuation all three are that slow, so each would decide for all viewers | The delay is twice the recent latency of the first node |
| A stream's status calls every other region. The lab asks for 6,000 a second before each fault, which makes 78,000 calls | Requests of 50 ms share one call to each region: 11,000 |
| The status first waited for etcd and then for the farthest region, about 0.9 s. The snapshots lacked 1.8% of the streams at scales 0.1 and 1, which is the last 0.18 s of their requests | Both waits overlap |
| Each join, and each viewer after a change of the roster, sorted the regions by distance | Once for each roster |
| Each owned stream sorted four regions' servers by host after a change of the roster, under the ingest lock | One pass |
