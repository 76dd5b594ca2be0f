# The cost of one delivery

## Problem

Large runs collapsed once their hosts were saturated. At 1924d69 a delivery of a small segment cost a server 302 µs, where a minimal
`net/http` long poll cost 131 and bare writes 43. Without pacing it cost 191, so the scheduler's wake-ups alone took 111.
The goals were half the CPU time, and 30 KiB for a TLS viewer. **Both were missed:** CPU time fell by a fifth, and memory by two fifths.

All figures are measured on 8-core virtual machines. Their speeds differ by a factor of two or more, and one machine drifts by 20% within minutes.
Compare figures only within a column.

## Roofline

| For each delivery | Least for a long poll | Now |
|---|---|---|
| System calls | A read, a write, and a share of one `epoll_wait` | Also a read that fails. A client that reports no transfer time adds 4 for the kernel's measurement; `strace -c` counts 7.2 in all. A full-size plain body adds `sendfile` and 2 for the cork |
| Goroutine wake-ups | 0, in an event loop | Up to 3: the request, the segment, the grant |
| Thread wake-ups | 1 for the request; a batch of grants shares another | More on several cores, because each runnable goroutine wakes an idle thread |
| Allocations | 0 | About 21, with 2.1 KiB, by the lab's heap profile. Parsing with `net/http` is the largest part |
| Packets, for 1,500 bytes | 3 down and 2 up | Not counted again; the protocol is the same |

A minimal event loop that parses, verifies, signs and responds takes about 40% of the product's time ([below](#viewers-without-goroutines)).

## Kept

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

## Not kept

| Option | Result | Why not |
|---|---|---|
| Profile-guided optimization, with the servers' own profile | 328, 322, 313 µs against 333, 320, 306; 106 MB against 94 | No gain. Inlining probably enlarges the stacks |
| `GOGC=300` | 445 µs against 461; 168 MB against 101 (one run) | Memory |
| `GOGC=50`, in `tls-small-7500-1` on a nearly full core | 322 MiB (319-324) against 377 (377-387) | Two of three runs skipped segments, against none |
| `GOMAXPROCS` of 2; of 1, where the lab uses 4 | 273; 255 µs against 310 (one run) | A real server needs its cores for a raid's handshakes |
| Pooling the link emulator's copies, a quarter of the allocated bytes (6638155) | 470, 464, 486 µs against 498, 505, 469, two clusters at once at scale 0.002 | Within the noise, and no user gains |

## Viewers without goroutines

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

The goroutines stay. `crypto/tls` cannot continue after a write that would block, so a loop would need its own buffers of ciphertext. The waits
for a proof, a segment and a grant would become a state machine, beside the handler that `net/http` connections still need. Merging the last two waits has
over half of the gain, and is the next thing to try. The scheduler would then have to queue requests that have not chosen their segment.

## What remains

| Share of a lab server's profile | % |
|---|---|
| Requests: handler 19, parsing 3.5, headers 3, and their reads and writes | 36 |
| Ingest, replication and reports, with 4 in `fdatasync` | 21 |
| Go's scheduler | 17 |
| The link emulator's delayed writes | 13 |
| Garbage collection; allocation, which is part of the rows above | 4; 7 |

By `perf`, no Go function has over 2%. A viewer's state is touched three times in 2 s, so it has probably left the caches each time. Half of
1924d69 in the lab would need nearly the whole first row to vanish.

A TLS viewer has an 8 KiB stack. `crypto/tls` keeps another 5.7 KiB, of which 3 are buffers that the post-quantum ClientHello has grown, and the collector
doubles the heap. The benchmark first showed 35 KiB a viewer, because its clients offered only X25519. With a browser's key exchange (c4612ff) it shows 44.
