# The load generator

## Problem

The lab must hold up to 3 million viewers on real connections, check every exchange, and add so
little delay that a p99 of 350 ms can be told from the floor of 270 ms. Hosts have no channel between
them other than the product's traffic, and their results must stay small.

## One plan, computed everywhere

Every process derives the layout, the timeline and its own viewers from the flags. A coordinator would
have needed a second distributed system that survives the faults it injects. Three things seemed to
need one, and did not:

| Need | Solution |
|---|---|
| Free ports on a shared machine | Each run draws an address in 127.0.0.0/8 and uses the fixed ports of a multi-host run. Probing for free ports would race with ephemeral ports when a node restarts |
| A target such as "the owner of this stream" | Every host asks the admin API 700 ms early, breaks ties by a seeded hash, and applies the fault to its own nodes only |
| The time at which a segment was saved | A stream's broadcaster and viewers share a worker, up to 400 viewers a shard. Only larger streams are exported for the merge |

A host's result for `raid.yaml` at scale 0.02 on four hosts is 25 to 29 kB.

## Cost of a delivery

The estimate from minimal programs was 100 µs of CPU for server and client together, so scale 0.02
(30,000 deliveries/s) should have fitted 10 cores. That was wrong. Measured at scale 0.01 on a
virtual machine: 270 µs in the server and 170 µs in the worker. The profile is flat: system calls
24 to 27%, the Go scheduler 15 to 16%, garbage collection 4 to 7%. The same client code takes 2.8 µs in
a benchmark loop; here every request touches a connection whose state has left the caches.

Scale 0.02 on 10 cores therefore collapsed: 13,000 deliveries/s, a third of the raid unserved. It also
exposed a product defect. Once a lookup took over 700 ms, every joiner abandoned it and retried at
once (247,869 retries in 30 s), and the cluster never recovered. The client now backs off.

Each setting below was tried by itself, once on each of three 8-core machines, in rotating order, at
scale 0.0075 with a 5 s raid. Cores are for one server and one worker.

| Setting | Server cores | Worker cores | Raid join p99, ms |
|---|---|---|---|
| None | 0.33-0.34 | 0.93-0.96 | 356, 478, 303 |
| Transparent huge pages for the heap | 0.31-0.33 | 0.86-0.92 | 348, 481, 332 |
| Reno instead of BBR on the real sockets | 0.32-0.35 | 0.91-1.00 | 486, 399, 308 |
| One thread per node, two per worker | 0.29-0.33 | 0.85-0.95 | 486, 526, 569 |
| `GOGC=300` everywhere | 0.34-0.37 | 0.86-0.98 | 413, 914, 344 |
| All four, with `GOGC=200` | 0.29-0.31 | 0.79-0.87 | 501, 382, 468 |

Together they save about 12%, and fewer threads lengthen the tail. None was kept for CPU. Larger runs
use more hosts instead.

The initial viewers first joined at 6,000 a second per host. That alone saturated 10 cores and started
the retry storm before the measured period, so the rate is now 2,000.

## The generator's garbage collection set the p99

At scale 0.0075 the raid's p99 per second alternated between about 280 and 410 ms. `GODEBUG=gctrace=1`
showed why: a worker with 11,000 viewers has 95 MB of heap and 50 MB of stacks, and marked them for 83 to
152 ms every 2.2 s, which is 6% of the time.

The streams that raids go to now have workers of their own, a worker has at most about 7,000
connections instead of 13,000, workers run with `GOGC=400`, and servers have four threads instead of
two. These were changed together. One run each, on 10 cores:

| | Schedule lag p99 | Raid join p99 |
|---|---|---|
| Before | 23 ms | 405 ms |
| After | 7 ms | 364 ms |

## A transport of our own

`http.Transport` has two goroutines and 8 KiB of buffers per connection. `runner/wire` keeps one
connection on the caller's goroutine, and still parses with `net/http`. Its first version read each
body before it returned. That would have put a slow viewer's 4 s body under the client's 2.9 s header
timeout, so it streams. Broadcasters hedge uploads concurrently, and keep `http.Transport`.
