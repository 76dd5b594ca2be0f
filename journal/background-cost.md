# What a server costs without viewers

## Problem

Ingest, replication, proofs and reports had 21% of a lab server's [profile](delivery-cost.md#what-remains), and the goal was half. A first attempt saved a server 2%.
[One processor and io_uring](#threads-not-work) then saved it a quarter.

With 300 streams of 1,500-byte segments on 6 servers and only 100 viewers, a server uses 0.14 cores, against 0.40 with 13,000 viewers. It makes 2,500 context switches a second for 50 saved segments:

| Switches a second, by `perf` | |
|---|---|
| Go's monitor thread, which polls every 20 µs after an ordinary system call has woken it | 1,130 |
| `epoll_wait` | 550 |
| Threads that park | 510 |
| `fdatasync`: data, inode and flush | 180 |

## First attempt

That load, with the three builds running at once on 8 cores, three times. CPU time is in ms a second for each process.

| Build | Server | Directory node | etcd |
|---|---|---|---|
| Before | 137, 141, 138 | 16.9, 17.6, 16.5 | 59, 60, 59 |
| All periodic loops of a process wake at the same instants (`timing.WaitForTick`) | 137, 146, 137 | 13.0, 13.7, 13.2 | 60, 63, 59 |
| And cheaper scans of idle streams (ac5e1e4) | 134, 138, 133 | 13.4, 13.3, 12.2 | 60, 61, 60 |

I had expected the ticks to save a server 300 switches a second. They saved none. The phase is each process's own, because a common one would wake a whole fleet together.

### Not kept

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

## Roofline

For all servers together and small segments. System calls, wake-ups and packets are counted in the code. Allocations are from one exact heap profile. TCP adds a bare acknowledgement to most of these packets.

| Least; now | System calls, without waits | Thread wake-ups | Allocations | Packets with data |
|---|---|---|---|---|
| A save: the upload, two durable writes, the append, its acknowledgement and four observers | 16; about 26 | 10, and the disk's; those and 2 kernel workers. Before io_uring, about 45 more of Go's monitor thread | 2 bodies; about 230 | 8; 8 |
| A copy | 2; 3 | 1; 1. With several processors, up to 2 more | 1 body; 15 | 1; 1 |
| A proof, for each hop | 2; 3 | 1; 2, with the timer of its batch | 0; about 20 | 1; 1, shared by the streams of one pair |

The extra system call of each message is the read that finds the socket empty. A wake-up costs about as much as all the code that handles a message.

## Threads, not work

A loaded server spent 25% in Go's scheduler and 6.5% in its monitor thread. With an idle processor, each goroutine that becomes runnable wakes a thread, which spins and parks.
Removing hand-offs one at a time would have changed every package. With one processor they are all free.

| Change | How |
|---|---|
| One processor while that is enough (056f2fc) | The [earlier version](delivery-cost.md#fewer-processors-at-a-light-load) kept the count that the peak of 2 s had needed, and saved 5%. This one has two states, one and all. It leaves the first after a wait of 10 ms, and returns within 200 ms, so a false alarm is cheap |
| The log's write and sync through io_uring (75c9bdd) | With one processor, the monitor thread made 55% of the context switches and took 10% of the time, mostly to take the processor from each `fdatasync`. It now takes 3 to 4%. The kernel's workers are threads of the process, so their time is counted |

`raid-click` at scale 0.005, cut to 24 s. The builds ran at once, on 8 cores each, three times. The first TLS run had a quarter of its CPU time stolen. These builds still counted a wait in CPU time, as described below.

| | Plain: µs a delivery | Raid join p99, ms | TLS: µs a delivery | Raid join p99, ms |
|---|---|---|---|---|
| Before | 217, 248, 230 | 220, 217, 216 | 291, 273, 262 | 277, 247, 242 |
| One processor | 179, 196, 182 | 218, 216, 214 | 242, 207, 204 | 292, 243, 235 |
| And io_uring | 157, 176, 166 | 217, 227, 217 | 229, 200, 197 | 347, 244, 239 |

Both gains are a fixed amount, about 0.07 cores together. They matter where servers share cores or have few viewers, and add no capacity to a server that is busy with full-size segments.

Full-size segments take milliseconds each, and on one processor every step of a join waits for them. In `peer-raid` on two servers, join p99 was 240 and 246 ms against 235 and 240, and with 200 joins in 1 s, 271 and 282 against 271 and 274.
Seven more runs on busy hosts had 257 to 2,979 ms, with either build ahead. So a first body of 64 KiB now takes all processors too (49c7fa8). That commit ran beside a build without both changes, three times:

| | Without | With |
|---|---|---|
| `peer-raid --servers 2 --server-mbps 2000 --viewers 120 --raid-viewers 100 --raid-duration 5s --raids 3`: join p99, ms | 230, 229, 231 | 229, 231, 228 |
| `raid-click` over TLS at scale 0.01, cut to 24 s, on 16 cores each: raid join p99 | 247, 246, 245 | 246, 244, 252 |
| Its upload p99 | 192, 192, 194 | 191, 194, 193 |
| Its µs a delivery | 265, 290, 264 | 191, 208, 194 |

At b25510f, one run of each whole raid at scale 0.005, on 6 cores of a busy host, had no violation. Their p99 was 234 (`raid`), 236 (`raid-click`), 231 (`raid-regional`) and 239 ms.
The p99.9 of `raid` was 1,222 ms, against about 290 in the others. Its load generator was 419 ms late near the end of the raid; that was not traced further.

Each peer session also had its own heartbeat timer, and a server among 600 has over 400 sessions. They now share eight instants in 4 s (3488776).
400 idle sessions in one process took 16.8, 16.2 and 16.4 ms a second, and now take 3.2, 3.3 and 3.4.

### Wrong guesses

- **A wait should count only if the process itself used the CPU,** because more threads would only compete with other programs. The run with stolen time above suggests the opposite: one thread stops whenever its core does.
  A load generator with that threshold of CPU use and no other signal also stayed on one processor while it was 2.5 s behind. Waits now count in real time, which gives up part of the gain on a busy host.
- **io_uring is slow for large writes.** `BenchmarkAppend` at 500 segments a second fell from 668-750 to 220-342 MB/s. Evicting pages on the worker's core did not cure that, and neither did a blocking `pwritev`.
  Two thirds of the time went to zeroing pages. We infer that a vectored write of 2 MiB or more allocates huge pages, which this kind of virtual machine returns to its host when they are free.
  Such batches are now written one body at a time, as before (587a09c): 713-746 against 721-746 MB/s in four runs each.

### Not built

| Option | Estimate |
|---|---|
| The same rule for directory nodes and etcd | A quarter of their time, by one run with `GOMAXPROCS=1`. A large fleet has few of them |
| Linux AIO instead of io_uring | Containers allow it, but its buffered writes block the caller. In a raw call, a stalled disk would stop the garbage collector and so the process |
| Proofs once a second | A twentieth of a server's data packets at full scale. Every timeout of a source would double |
| Not forwarding the proof of an append's acknowledgement | A hundredth of those packets |

## What remains

One profile of a loaded lab server without TLS: viewers' requests 26%, the link emulator's delayed writes 18%, Go's scheduler 14% and its monitor thread 4%, peer messages 10%,
the log with the kernel's workers 10%, uploads 5% (of which `net/http` 2%), ticks and reports 4%.

## The raid's tail at scale 0.02

`raid-click` over TLS on 32 quiet cores, cut to 24 s, with seeds 1 to 3 alternating. Each commit ran under its own lab.

| | Raid join p99, ms | Server µs a delivery | Busy cores |
|---|---|---|---|
| 7d0e157 | 241, 244, 243 | 294, 297, 290 | 12.1 to 12.6 |
| dfa5b9f | 247, 260, 244 | 211, 199, 207 | 9.3 to 9.8 |

The p50 and p99.9 are unchanged, but the p99 is 1 to 16 ms higher in each pair. Servers and load workers that start a raid on one processor are the suspects; they were not tested apart at this scale.
