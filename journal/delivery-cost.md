# The cost of one delivery

## Problem

Large runs collapsed once their hosts were saturated. At 1924d69 a delivery of a small segment cost a server 302 µs, where a minimal
`net/http` long poll cost 131 and bare writes 43. Without pacing it cost 191, so the scheduler's wake-ups alone took 111.
The goals are half the CPU time, and 30 KiB for a TLS viewer. The changes here reach the first only together with [fewer threads](background-cost.md#threads-not-work). [Performance](earlier-figures.md#one-node) has the current figures.

All figures are measured on virtual machines. Their speeds differ by a factor of two or more, and one machine's cost of a packet changed by a factor of three within ten minutes.
Compare figures only within a column.

## Roofline

| For each delivery | Least for a long poll | Now |
|---|---|---|
| System calls | A read, a write, and a share of one `epoll_wait` | A read and a write. A batch of requests shares five epoll calls. A client that reports no transfer time adds 4 for the kernel's measurement, and a full-size plain body adds `sendfile` |
| Goroutine wake-ups | 0, in an event loop | A share of 2: one for a batch of requests, one for a batch of grants |
| Thread wake-ups | 1 for the request; a batch of grants shares another | 1 for a request that arrives alone. A batch wakes up to `GOMAXPROCS` |
| Allocations | 0 | 3 in the parser. The poll, the token and the `Link` have most of the bytes |
| Packets, for 1,500 bytes | 3 down and 2 up | Not counted again; the protocol is the same |

## Small changes

Server µs for each delivery in `bitlark-lab run workloads/raid-click.yaml --scale 0.005 --transport plain`, cut to 24 s. That includes ingest,
replication and link emulation. Each row adds to the previous one, and is **one run**, so steps under 5% are not established.

| Change | Machine 1 | Machine 2 |
|---|---|---|
| 1924d69 | 368 | 600, collapsed and invalid |
| Simple requests on the connection's goroutine (1d53494), with the rebuilt delivery rules (0490344) | | 480 |
| Raw system calls on sockets (af40386) | 336 | 470 |
| Grants in batches, 25 ms apart (99451f6) | 312 | 438, with 16 ms |
| A chain of wake-ups yields once in 8, not each time | 303; 310 with 16 ms | |

- **Simple requests.** `net/http` starts a second goroutine for each request, only to notice a disconnect, and keeps 8 KiB of buffers. One epoll instance
  now reports all disconnects. The parser is still `http.ReadRequest`, and `net/http` gets every unusual request.
- **Raw calls.** An ordinary call wakes the runtime's monitor thread after each idle period. That thread had 23% of the time at 1924d69 on one core, and has 3% in the lab now.
- **Batches.** The variant with 303 also delayed grants on an idle link, so a lone viewer waited 25 ms. In the next one, a few slow viewers delayed a fast
  one by 21 ms. Batching now needs a queue of 16 (80efdac).

| Later change, three runs each | Before | After |
|---|---|---|
| Raw `sendfile` and cork (0dec618): `plain-cadence-hls`, Gbit/s per core; nginx 32.1 (30.8-37.1) | 30.9 (30.0-48.7) | 36.5 (33.8-39.3) |
| Pooled read buffers, timers and callbacks (b08be15): `small-1500-1`, µs | 414 (397-427) | 390 (367-517) |
| Raw `TCP_INFO` calls (8fde865): the same | 390 (367-517) | 366 (290-426) |
| Those two in the lab: µs | 277, 346, 327 | 333, 320, 306 |
| The same: peak MB of a server | 106, 107, 105 | 94, 94, 95 |

Only the memory gain is outside the noise. The last two rows include 6638155, and their runs with 277 and 327 spilled some viewers. Allocations
fell from 31 to 21, and I had expected that to show in the CPU time.

### Not kept

| Option | Result | Why not |
|---|---|---|
| Profile-guided optimization, with the servers' own profile | 328, 322, 313 µs against 333, 320, 306; 106 MB against 94 | No gain. Inlining probably enlarges the stacks |
| `GOGC=300` | 445 µs against 461; 168 MB against 101 (one run) | Memory |
| `GOGC=50`, in `tls-small-7500-1` on a nearly full core | 322 MiB (319-324) against 377 (377-387) | Two of three runs skipped segments, against none |
| `GOMAXPROCS` of 2; of 1, where the lab uses 4 | 273; 255 µs against 310 (one run) | A real server needs its cores for a raid's handshakes |
| Pooling the link emulator's copies, a quarter of the allocated bytes (6638155) | 470, 464, 486 µs against 498, 505, 469, two clusters at once at scale 0.002 | Within the noise, and no user gains |

## Viewers without goroutines

### The prototype

446d213 has a prototype. Its four designs do the same work: parse, verify and sign a token, build the headers, and write 1 kB in batches 25 ms apart.
They have no slots, replication, deadlines, metrics or TLS. `small-1500-1`, one core, three alternating runs:

| Design | µs a delivery | Peak MiB |
|---|---|---|
| The product, before b08be15 | 414 (397-427) | 75 |
| A goroutine each on `httpserver`, which waits twice, as the product's does | 247 (213-254) | 43 |
| The same, waiting once | 197 (174-207) | 42 |
| One epoll loop, which reads each request at once | 160 (108-174) | 15 |
| The same, reading only before each batch | 174 (130-200) | 15 |

An event loop would save about 87 µs, a fifth of the product's time, and up to 19 KiB a viewer. A full-size TLS delivery takes 1,600 µs on such a machine,
so there it would save 5%.

I first kept the goroutines, because `crypto/tls` cannot continue after a write that would block, and because the handler would become a state machine. At d88aed5
CPU time was 0.82 of 1924d69's. A TLS viewer took 44 KiB: an 8 KiB stack, 5.7 KiB in `crypto/tls`, its request, and the collector's doubling of the heap.

### The product

Both objections apply only to a loop that must never block. A worker that may block needs neither: while connections are queued, one more worker is runnable, and takes over.
Only the poll's one long wait is a suspension. `crypto/tls` does continue after a temporary error of a *read*.

| Change | Figure | Before | After |
|---|---|---|---|
| Workers, our own parser of simple requests, no failing read, no read deadline (114d7fb); suspended polls (34e3f67). **One run** against d88aed5, so it includes the CPU queue and the rebuilt delivery | Lab server: µs a delivery; peak MB | 250; 96 | 224; 47 |
| | `lookup-1`, a second | 25,400 | 50,100 |
| The same, two runs | `tls-small-7500-1`: µs a delivery; peak MiB | 105, 124; 322, 334 | 141, 124; 234, 239 |
| Idle workers are kept (52b1cd6) | Stack growth of workers, share of one lab profile | 2.3% | 0.7% |
| Leader/followers (a5fa544). An empty handler, single requests 1 ms apart, 4 cores, five alternating runs; d88aed5 has 190 (174-199) and 1.03 | µs a request; context switches | 253 (246-267); 2.19 | 161 (131-167); 1.02 |
| `MSG_MORE` for the headers instead of a cork (ee3c20c) | Share of one `plain-cadence` profile | 2.5% in the cork | Within the noise end to end |
| An entry lookup parks once instead of twice (563abfd) | Thousands a second, 512 waiting | 196, 229, 161 | 247, 212, 294 |
| The same on another machine, with every change up to dcd598f. The gain is thus not established, and the target is met because the machines are faster | | 213, 278, 418 | 256, 234, 326 |
| Every change from d88aed5 to dcd598f, three alternating lab runs | Plain: µs a delivery | 259, 291, 297 | 220, 248, 254 |
| | Its raid join p99, ms | 209, 206, 211 | 203, 207, 207 |
| | TLS: µs a delivery | 366, 366, 339 | 314, 306, 276 |
| | Its raid join p99, ms | 256, 281, 236 | 237, 238, 231 |

Wrong guesses:

- I expected the warm stack to save a fifth of a small delivery. On one core it saved nothing measurable: over half of that time is the kernel's, and the egress queue's heaps, which
  compared through pointers into cold polls, took 5% until their keys moved inline.
- The first version had one polling goroutine, which woke a second thread for each request that arrived alone. That was a third worse than a goroutine for each connection, and neither closed loops
  nor the lab showed it, because their requests arrive in batches. Any `go` or channel send wakes an idle thread, so the follower has to wait in Go's poller, on an epoll instance of its own.
- The first promotion disabled one instance and enabled the other, and lost wake-ups: `EPOLL_CTL_MOD` probably wakes nobody for an item that is still on the ready list. A test now sends a second request at each offset from 0 to 99 µs.

### Fewer processors at a light load

`GOMAXPROCS=1` saves a lab server 16% (189 µs against 224, one run) to 26% ([background cost](background-cost.md#not-kept)). 4784f2d takes all processors at the first 50 ms with a queue or with 85% use, and after 2 s
keeps those that the peak needed. bbcd212 removes it.

| | Fixed | Following the load |
|---|---|---|
| `raid-click` at scale 0.002, plain, both at once: µs a delivery | 283, 287, 279 | 264, 273, 265 |
| Its raid join p99, ms | 205, 206, 206 | 205, 206, 205 |
| `peer-raid` on two servers, real TCP and full-size segments, two seeds: join p90; p99 | 233, 235; 243, 252 | 238, 236; 270, 251 |

It keeps only 5%, probably because the peaks of 50 ms need a second processor. It adds no capacity to a busy server, and a join may pay for it.
A [later rule](background-cost.md#threads-not-work) keeps most of the gain.

### Not built

| Option | Estimate, from profiles |
|---|---|
| Reading continuing requests only on a tick | They start 27% of a lab server's busy periods, so about 5%. The sockets would have to leave Go's poller, and a switch would wait |
| Uploads on the simple path | `net/http`'s own part is 1.5% of a lab server, and nothing beside a full-size body |
| A cheaper handshake | Two thirds are the standard library's cryptography, mostly ML-KEM, X25519 and ECDSA. Stack growth is 6% |
| Releasing the buffers that a ClientHello grows | 3.5 KiB of a viewer's live heap. They are private fields of `crypto/tls` |
| Suspending HLS requests | A held playlist reload and a segment that waits for its grant still have a goroutine |

## What remains

| Share of a lab server's profile, % | d88aed5 | With the changes above |
|---|---|---|
| Requests, with their reads | 40 | 24 |
| Ingest, replication and reports | 21 | 26 |
| Go's scheduler, without its monitor thread | 16 | 20 |
| The link emulator's delayed writes | 15 | 18 |
| Garbage collection | 5 | 3 |

I concluded that half of 1924d69 would need the whole first row to vanish. The third row was the one to remove.

In `small-2500-200` the p99 from upload to last byte is 1,216 ms, against 794 at 1924d69. I have not traced that.

## Earlier figures

At dcd598f, on virtual machines of 8 vCPUs, the ratios to nginx differed by machine: 1.4 and 1.7 with TLS, and 1.0, 1.0 and 0.77 without. Public lookups reached 46,400, 27,600 and 35,000 a second.

Time for one 1.5 MB segment in a closed loop, from throughput and profiles on a 32-vCPU machine before 1924d69:

| Part | µs | Limit per core so far |
|---|---|---|
| TCP, veth and interrupts, without a copy (all of nginx's time) | 320 | 37 Gbit/s |
| The copy into fresh socket pages, and `net/http` | 170 | 24 Gbit/s |
| AES-GCM in Go's standard library | 370 | 14 Gbit/s |
| Two copies of the record, in `crypto/tls` and into the batch | 160 | 12 Gbit/s |

### Churn

```sh
BITLARK_CHURN_DURATION=30m go test ./test/e2e -run TestChurnLeavesNoState -v -timeout 1h
```

One run before `1924d69`, on four servers and two directory nodes, with 12,489 short broadcasts, four joins each, and 149,868
lookups of unknown names. The heap target is the size at which Go next collects garbage.

| Time | Server: goroutines | heap target, MiB | resident, MiB | Directory: goroutines | heap target, MiB | resident, MiB |
|---|---|---|---|---|---|---|
| Start | 62 | 5.5 | 31 | 62 | 7.5 | 32 |
| 7 to 8 min, with a full window | 79 | 46.0 | 82 | 82 | 13.0 | 45 |
| 27 to 28 min | 75 | 48.9 | 82 | 70 | 12.5 | 45 |
| 5.5 min after the end | 72 | 11.9 | 52 | 60 | 8.0 | 41 |
