# The CPU time of parts

## Problem

A viewer of `parts=1` may cost 1.15 times the CPU time of whole segments, and one of Low-Latency HLS 1.8 times. The first cost 1.18 and 1.27 with parts of 500 ms, and had no profile.
The second had no benchmark. Parts now last 400 ms.

## Profile

`perf` on one server core, with 300 TLS viewers of 10 streams and BBR: one profile each, on a busy machine. Figures are percent of the server's samples, interrupts included.

| | Whole | `parts=1` | Low-Latency HLS |
|---|---|---|---|
| SHA-256 of each copied part | 0 | 1.0 | 0.9 |
| Joining the parts of a copy | 0 | 0.8 | 0.8 |
| The write after the handler: the trailer, or a playlist | 0 | 1.1 | 6.2 |
| Exits of workers, and the growth of new stacks | 0.4 | 1.5 | 3.0 |
| The runtime's timers | 0 | 0.5 | 0.1 |

Encryption and TCP dominate all three. No added cost of `parts=1` that was found exceeds about 1%. A copy is hashed only once already, because the whole segment is verified by its CRC.

## Changes, none of which was kept

Busy cores of `tls-cadence-tail` and its variants: 1,500 viewers, 4 server cores, BBR, a warm-up of 10 s and 6 s measured, in alternation.

| Build | Whole | `parts=1` | Low-Latency HLS |
|---|---|---|---|
| Unchanged | 1.30, 1.32 | 1.49, 1.63 | |
| Commit "End a streamed response in the write of its last part" | | 1.79, 1.68 | 1.74 |
| Also "Send a part and its headers with one system call" | | 1.79, 1.74 | 1.76 |

The first removes its 1% from the profile, but both runs were slower, for an unknown reason. Runs of one build differ by 10%, so two runs cannot show a gain of that size.
The second raised the clients' packets with Low-Latency HLS by 16%, and enlarges each batch buffer by half. Both are reverted. The first does not change the requests or writes of Low-Latency HLS,
so its 1.74 cores are the figure for that protocol.

Growing a worker's stack at its start cut stack growth from 1.7 to 0.5% with Low-Latency HLS, and raised the exits of workers from 1.3 to 3.7%. It was not committed.

Not tried: a CRC for each part, which the owner must compute beside its SHA-256 to cover the same faults; a profile on several cores, where five times the wake-ups of threads may explain the rest.

## Ingest at 400 ms

`BenchmarkIngestParts` with 100 streams on each server, [as before](parts-log.md#cost), but on four shared cores. Three runs each. Messages are derived from the writes.

| Upload | Writes a second | Syncs a second | Messages a second | Cores | Upload to 201, p50 | p99 |
|---|---|---|---|---|---|---|
| Whole, 2 s | 75 | 75 | 50 | 0.27 to 0.31 | 11 to 17 ms | 53 to 69 ms |
| 400 ms | 356 | 221 to 228 | 237 | 0.44 to 0.47 | 11 to 14 ms | 51 to 57 ms |
