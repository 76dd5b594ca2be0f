# The cost of Go's runtime and of the lab

## Problem

In the [run at full size](where-the-time-goes.md), Go's scheduler took 12% of the servers' profiled time, and garbage collection 4%, or 7 to 8% after a fault.
A server made 2,600 context switches a second, on hosts that wake idle cores late. The load generator took 104 µs for a delivery. The goal was half of the lab's time and wake-ups,
and whatever the runtime's settings could give the product. **A server gained about a tenth of its time and a fifth of its wake-ups. The lab gained nothing.**

## Method

Three servers in one region, each with 2,500 TLS viewers and 50 streams, the churn of full size, `--segment-bytes 300 --coalesce-responses`, and data on tmpfs.
Other programs changed this machine's speed by up to a half, so the two versions of each pair ran at the same time on the same four cores, in separate network namespaces.
Figures are sums of the role's processes over 20 s: milliseconds of CPU time, and voluntary context switches, a second. A server on many idle cores was not measured.

`scripts/measure-figures.sh CHECKOUT costs` gives the cost of each operation for any checkout.

## Where the wake-ups come from

By `perf`, for a server with about 1,500 switches a second:

| Share | Thread that sleeps |
|---|---|
| 45% | In `epoll_wait`. A timer can take two of these, because Go sleeps for whole milliseconds and then for the remainder |
| 36% | The monitor thread. It has 5% of the CPU time, which Go's profiles do not show |
| 6% | The workers of io_uring |
| The rest | Threads that park or spin, and preemptions. A server is on [one processor](background-cost.md#threads-not-work) most of the time |

An ordinary system call that finds the monitor thread asleep makes it poll about 60 times. Eight such calls a second explained nearly all of its switches.
Of 40 traced ones, 18 were the `poll` that checks a new connection for a disconnect, 11 were `accept`, and 11 `close`.

## Kept

| Change | Servers' ms, before and after | Their switches | Cost |
|---|---|---|---|
| That `poll` bypasses the scheduler | 560, 542; 600, 579; 544, 547 | 4,073, 3,254; 3,943, 3,247; 4,104, 3,325 | |
| Huge pages for the first 256 MiB of the heap | 701, 646; 598, 550; 609, 556; 525, 476 | Unchanged | 1 to 4 MB for each server |

Huge pages gain only where `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise`, as here. The hosts at full size already had `always`.
The first three pairs reserved the region in one allocation. Go would clear all of it if one page had been used before, so it now has blocks of 4 MiB.

The first access to a huge page can be [slow in a virtual machine](load-generator-cpu.md#memory), which could delay a raid. These runs alternated, with that first version:

| Raid join p99, ms | Small pages | Huge pages |
|---|---|---|
| 1,000 joins in 5 s on emulated links | 219, 217, 218 | 216, 218, 219 |
| `peer-raid --servers 2 --server-mbps 2000 --viewers 120 --raid-viewers 100 --raid-duration 5s --raids 2` | 336, 403, 312 | 394, 336, 335 |

The second row had stalls of 38 to 86 ms in both versions, so it excludes only a large effect. Its CPU time, with the clients, was 52 to 61 s and 51 to 58 s.

## Not kept

One pair each. The first three pairs overloaded their cores during the ramp and were invalid, so they are only indications.

| Option | Servers' ms; switches | Workers' ms; switches | Why not |
|---|---|---|---|
| Profile-guided optimization, with profiles of servers and workers | 791, 801; 3,806, 3,998 | 476, 493; 2,204, 2,231 | No gain, as [before](delivery-cost.md) |
| A timer slack of 5 ms for the monitor thread | 730, 759; 4,081, 3,482 | 480, 464; 2,353, 2,292 | No gain in time, and it needs `CAP_SYS_NICE` |
| A timer slack of 1 ms for all threads | 701, 625; 4,306, 3,582 | 417, 385; 2,281, 2,043 | It delays every timer, and so the modelled times |
| `GOGC=400` | 595, 594; 4,189, 4,264 | | No gain, and 186 MB for a server instead of 114 |
| `GOMAXPROCS=2` instead of the lab's 4 | 411, 409; 3,166, 3,293 | 319, 311; 2,395, 2,129 | Servers and most workers already choose one processor |
| `GOMAXPROCS=1` | 443, 435; 3,307, 3,213 | 336, 318; 2,181, 1,758 | The same, and nothing is left for a raid |
| A `timerfd` for the link emulator and the workers' batches | 689, 710; 4,126, 4,541 | 416, 411; 2,307, 2,468 | See below |
| `GODEBUG=schedtrace=2000000000`, with which the monitor thread wakes only every 10 ms | 623, 583; 4,036, 2,723 | 378, 380; 2,192, 2,148 | A blocking system call would then hold the only processor for up to 20 ms |
| That and the `timerfd` | 661, 618; 4,211, 2,618 | 378, 392; 2,098, 1,824 | No better than either |
| That setting, after both kept changes | 460, 451; 3,424, 2,767 | 340, 344; 2,195, 2,086 | It bounds what `accept` and `close` without the scheduler could gain: 2% |

**A wrong guess:** a `timerfd` wakes one thread where a Go timer wakes up to four, so I expected half of a worker's wake-ups to go. Sleeps in `epoll_wait` fell by about a tenth in servers and a fifth in workers,
but the monitor thread's rose by as much or more. We infer that without a near timer it sleeps longer, so more system calls find it asleep.

## What stands in the way of a cheaper lab

A worker's profile is flat. By `perf`, socket writes have 21%, the scheduler and the monitor thread 17%, the client's handling of a response 13% (of which the checker has 6), and new connections 7%.
In the profiles of 21 workers on several hosts, no function outside the kernel has 2%. The largest are comparisons and copies of memory that a viewer last used 2 s earlier.
Half of the time would need an event loop without the public client and without `crypto/tls`, so the lab would no longer run what users run.

Inside a server at full size, the emulator has 4.8% without the socket writes, spread over dozens of functions. The telemetry has 0.9%.
