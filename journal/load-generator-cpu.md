# The load generator's CPU

## Problem

The workers took a third of a lab run's CPU, which limits the scale that a machine can run. The goal was half of 1924d69's cost for
each viewer. The cost fell by a quarter in the first round, by 46% after the second, and by 59% after the third ([final runs](earlier-figures.md#one-node)).

## Roofline

One delivery needs one write, which on loopback includes the server's receive path and wake-up; two reads, because the headers precede the body;
and the checks of the body. At their shares of the profiles below, that is about 30, 12 and 8 µs: 50 µs.

At 1924d69 the Go profile had system calls at 25%, the scheduler at 22%, and `net/http`'s codec at 11%. A further fifth of the process's
time was outside the profile, presumably in the runtime's monitor thread.

## First round

Measured with `bitlark-lab run workloads/raid-click.yaml --scale 0.005 --transport plain` on one 8-core virtual machine. Each figure is one run.

| Version | Worker µs for each delivery |
|---|---|
| 1924d69 | 272, 254, 246 |
| The new viewer and checker | 271 |
| Raw system calls, no read that must fail (f3ee44d), and a direct codec (a29cbcb); `--read-interval 0s` | 214 |
| **Also continuing deliveries read every 10 ms** | 197, 197 |

Batching could flatter the servers, whose requests now arrive in bursts. Their cost stayed within the noise: 398 µs without it and 393 with it.
Joins, moves and resumes are never batched.

### Not kept then

The last five rows are 25 s runs, in which the reference was 209 µs. The last four include huge pages.

| Option | µs | Why not |
|---|---|---|
| Reusing each connection's response and header map (36509d9), with huge pages | 194 | No gain against 197, and more memory |
| Huge pages for the heap | 199 | Within the noise |
| Reno on the clients' sockets | 188 | The servers' cost fell as much in that run, so it is probably noise |
| An interval of 25 ms | 184 | The same |
| Two threads for each worker | 178 | Less headroom for bursts of handshakes |
| One thread | 160 | The generator fell 91 ms behind at p99 |

## Second round

### Where a host's time goes

`perf` and `top` on five 8-core hosts at d88aed5, with 8,600 TLS viewers and four servers each, and coalesced responses. One run:

| Cores | Use |
|---|---|
| 1.7 | Nodes. Go's scheduler has 21% of that, and the link emulator 9%, nearly all of it the socket writes |
| 0.7 to 1.1 | Workers. In the profiled period, **page faults had 22%** |
| 1.1 | The hosts' tunnel, for 14,000 packets a second in each direction. Its main thread has 0.5 |
| 0.7 | Stolen by the hypervisor |

A delivery has three packets: the request, its bare acknowledgement, and the response. Linux cannot delay that acknowledgement for the 2 s of a poll.
The report's `sent_tcp_packets` is almost three times the count inside the tunnel, because the tunnel uses TCP too.

The page faults had two causes. With `GOGC=400` a worker's heap grows for most of a short run. And a new virtual machine writes to untouched memory at 240 MB/s,
against 1,300 to 1,700 MB/s afterwards. Runs now touch 4 GB first.

### On four hosts

20 servers, 43,000 TLS viewers and a 5 s raid of 6,600, which is the density of full scale on 256 hosts. One run each, in the order B, A, C, D, E.
The stolen time differed by a factor of two, so the tails are not established.

| Run | Worker µs | Server µs | Busy; stolen cores | Raid join p99 |
|---|---|---|---|---|
| A: 5b82bb3, whose client already reuses its context and request | 198 | 350 | 4.1; 0.8 | 343 |
| B: 008ef08 | 186 | 347 | 4.1; 0.8 | 334 |
| C: B with two threads in every process | 162 | 319 | 3.8; 0.7 | 286 |
| D: B with huge pages in every process | 160 | 323 | 3.8; 0.4 | 269 |
| E: D with one thread, and `--read-interval 25ms` | 127 | 261 | 3.3; 0.5 | 338 |

008ef08 batches the emulator's writes, reuses its buffers and the header maps, watches a viewer's context once, and selects Reno. These were not measured apart, and together
they gained 6% where I had expected 20. Client timeouts fell from 1,324 to 160, probably because the ramp's lookups now share connections.
Run E sent 16% more packets through the tunnel, probably because a request then follows its response by more than the 40 ms of a delayed acknowledgement.

### On one host

`raid-click.yaml` cut to 24 s, at scale 0.005, plain, at 35ddedc's change. Each of four hosts ran every row, in rotating order.

| Version | Worker µs for each delivery | Of 1924d69 |
|---|---|---|
| 1924d69 (f3c8bc6) | 259, 251, 251, 253 | |
| Without huge pages | 179, 184, 187, 163 | 0.70 |
| The heap requests huge pages (35ddedc) | 156, 158, 172, 163 | 0.64 |
| **Also two threads** (kept for workers without a raid, 4586a9c) | 146, 143, 158, 154 | 0.59 |
| Huge pages, four threads, `--coalesce-responses` | 149, 140, 151, 143 | 0.58 |

The first round had dismissed huge pages after one run.

### Collections during a raid

A raid's worker began with an empty heap, and each TLS join allocates about 100 KiB, so it was collected four times within the raid. Since 606602c a ballast
raises the collector's goal, and the pages are touched beforehand. `GODEBUG=gctrace=1` then shows no collection in the raid. The effect on the tail was not measured by itself.

## Third round

`raid-click.yaml` cut to 24 s, at scale 0.002 with TLS and coalesced responses. Each change ran at the same time as its predecessor, on 4 cores each of a busy
machine and with the same nodes. Each pair is one run.

| Change | Worker µs for each delivery, before and after |
|---|---|
| A batched read is held instead of the next request (ec63a3d) | 168, 169; 199, 195; on 2 cores 136, 135 |
| A certificate's chain is verified once (ca0e211) | 181, 178 |
| Constant, touched memory (b9674c0) | 177, 169; 186, 181 |
| One processor while timers are punctual (9400c37) | 178, 164; 180, 179 while other programs took the cores; plain at scale 0.0025: 129, 113; 122, 109 |
| All four | 175, 143 |

### Memory

Touching memory before a run, as in the second round, probably did little. These machines report free 2 MB pages to the hypervisor, and new huge pages
were faulted in at 220 to 290 MB/s, against 1,100 to 1,400 for small ones. On 68 hosts, one worker stalled for 1.3 and 2.2 s while its heap grew, and caused all 271
violations of that run. A worker now has a memory limit instead of a `GOGC`, and fills it with garbage at its start. That also moves the page faults out of a short run's
measured period, so part of its gain above would not show in a long run.

A forced collection makes the runtime release the unused pages. So the heap is emptied before a raid by filling it.

### Processors

The first rule took more processors above 0.75 cores. With much stolen time the worker got only 0.6, stayed on one processor while 2.5 s behind, and the ramp collapsed.
The signal must be delay, not CPU time. The second rule stopped at two processors. After a region's cut, workers on many hosts were then 150 to 500 ms behind with their handshakes.
With all four, the longest delay of one local run fell from 454 to 264 ms.

At scale 0.5, nearly all hosts then reported a lag of 100 to 300 ms once a minute, at the same times. Equal heaps that start empty are collected in step. And `runtime.GOMAXPROCS` waits for the end of a collection, so the
probe that called it measured its own wait. Heaps now start with a random fill, the second processor is taken before a collection, and another goroutine makes the call.

### Packets between hosts

At the density of full scale, a host sends about 21,000 packets a second: 5,300 requests, 5,200 responses, 5,200 bare acknowledgements of servers, 3,100 of clients, and 4,900 between nodes.

| Option | Result |
|---|---|
| Send the next request sooner, within the 40 ms of a delayed acknowledgement (ec63a3d) | **A wrong guess.** Clients still acknowledged 65% of the responses separately, and at once rather than by the timer. On loopback it is 3 to 4%, and through a local TUN device none. The cause was not found |
| Delay a server's acknowledgement until its response | Impossible. Linux waits far less than the 2 s of a poll |
| Multiplex viewers over one connection for each pair of processes | Not built. A pair has under three requests a second, and the servers would lose their real sockets |
| Run each initial viewer of a large stream on its server's host (b8adeb8) | 982 instead of 3,192 packets a second among three namespaces with only large streams, in one run each. At full scale it would apply to 79% of the initial viewers. It was `--colocate-viewers` (c9ba1e8), and was removed because their deliveries then cross no network |

## What remains

By `perf`, plain, with one thread: socket writes 21%, which on loopback include the server's receive path; Go's scheduler 15%; the history's checks 7%; reads 6%; new connections 5%;
parsing 4%. An event loop without a goroutine for each viewer would no longer run the public client.

The link emulator has 16% of a server's profile over TLS, of which 9 points are the socket calls that a server needs without it too. It was not reduced. Aligning the batches of all workers would
save servers most wake-ups for requests, but real viewers do not arrive in step.
