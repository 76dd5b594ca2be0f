# What a server costs without viewers

## Problem

Ingest, replication, proofs and reports had 21% of a lab server's [profile](delivery-cost.md#what-remains), and the goal was half. **It was missed:** the changes below save a server 2%.

With 300 streams of 1,500-byte segments on 6 servers and only 100 viewers, a server uses 0.14 cores, against 0.40 with 13,000 viewers. It makes 2,500 context switches a second for 50 saved segments:

| Switches a second, by `perf` | |
|---|---|
| Go's monitor thread, which polls every 20 µs after an ordinary system call has woken it | 1,130 |
| `epoll_wait` | 550 |
| Threads that park | 510 |
| `fdatasync`: data, inode and flush | 180 |

## Kept

That load, with the three builds running at once on 8 cores, three times. CPU time is in ms a second for each process.

| Build | Server | Directory node | etcd |
|---|---|---|---|
| Before | 137, 141, 138 | 16.9, 17.6, 16.5 | 59, 60, 59 |
| All periodic loops of a process wake at the same instants (`timing.WaitForTick`) | 137, 146, 137 | 13.0, 13.7, 13.2 | 60, 63, 59 |
| And cheaper scans of idle streams (ac5e1e4) | 134, 138, 133 | 13.4, 13.3, 12.2 | 60, 61, 60 |

I had expected the ticks to save a server 300 switches a second. They saved none. The phase is each process's own, because a common one would wake a whole fleet together.

## Not kept

`raid-click` at scale 0.002 without TLS, with the three settings running at once on 8 cores, three times:

| Setting of every node | Server, ms a second | Its switches a second | etcd | Raid join p99, ms |
|---|---|---|---|---|
| The lab's: `GOMAXPROCS=4` | 271, 274, 254 | 3,040 | 71, 69, 66 | 207, 207, 206 |
| A timer slack of 1 ms, set before `exec` | 244, 237, 219 | 2,390 | 53, 50, 49 | 208, 210, 208 |
| `GOMAXPROCS=1` | 205, 201, 183 | 1,790 | 51, 51, 47 | 210, 209, 206 |

Both remove the wake-ups of a mostly idle process, so they probably add no capacity to a busy one. Neither was tested with TLS or full-size segments. Go starts its monitor thread before `main`,
so the program would have to execute itself again to set the slack; systemd's `TimerSlackNSec` does it from outside. A `GOMAXPROCS` that follows the load would have the larger gain, but a raid's
first handshakes would wait for it.

| Option | Why not |
|---|---|
| `runtime.entersyscallblock` around `fdatasync` | 0.14 and 0.16 cores, the same as without it |
| Delaying a sync to share it | Not built. At 50 writes a second, halving the syncs adds about 20 ms twice to each save |
| Batching the messages to observers, three of a save's five | Not built. They must leave before the write |
| Fewer etcd heartbeats | Not built. They set the [election timeout](etcd-access.md#shortening-the-election) |

## What remains

In a loaded server: the log's write and sync 5%, uploads through `net/http` 5%, sending, reading and handling peer messages 9%, ticks and reports 3%.
