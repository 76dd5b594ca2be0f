# Ingest throughput

## Problem

A full-scale server writes 100 streams of 6 Mbit/s (50 segments of 1.5 MB a second), and should carry ten times that for 30 s.
`BenchmarkIngestLoad` publishes to two real servers with TLS between them, so each writes every stream. Both share one virtual disk.
All figures are measured on a 32-core AMD EPYC virtual machine, three runs each. Latency is from the scheduled start of an upload
to its acknowledgement, on loopback.

## Results

| Streams for each server | Storage | p50 ms | p99 ms | Cores for each server |
|---|---|---|---|---|
| 100 | Disk | 11.7, 9.0, 9.8 | 23, 18, 20 | 0.34, 0.26, 0.28 |
| 500 | Disk | 13, 16, 13 | 7,634, 10,974, 2,560 | 0.86, 0.93, 1.06 |
| 1,000 | Disk | 18,596, 9,917, 10,167 | 31,417, 20,273, 28,937 | 2.3, 1.6, 1.8 |
| 1,000 | tmpfs | 12,047, 8.6, 394 | 30,443, 6,833, 5,082 | 2.5, 2.0, 2.4 |

Full scale is met with room to spare. **Ten times full scale is missed.** Every upload was acknowledged in the end with the right
number, after up to 5,200 retries. One disk run made 134 extra epochs, probably because writes took more than 5 s.

## Where the limit is

- **The disk.** 1,000 streams on two servers need 1.5 GB/s. Six consecutive 3 GB writes with `dd conv=fdatasync`, on a machine of the
  same kind that other jobs shared, ran at 2.1, 0.73, 0.66, 1.8, 1.6 and 0.38 GB/s. An earlier figure of 2 GB/s was a burst.
- **First use of memory.** On tmpfs the disk is gone, yet two runs of three fell behind. In a profile at 100 streams, the kernel's
  clearing of new pages was the largest symbol, 17% of all samples, under the log's writes. One goroutine does those writes and has
  2 ms for each segment at this load. That this limits the tmpfs runs is an inference; it was not profiled there.
- **Not the CPU.** At 400 streams a stored segment cost 5.8 ms: 48% system calls, 12% SHA-256, 10% copying, 6% AES-GCM and 5% CRC. The
  ownership state machine is not among the top entries.

Memory is about 9 MB for each stream, because an origin keeps 6 s of segments for its replicas and the collector doubles that.

Not tried: direct I/O into preallocated files, several writers, and reusing body buffers.

## Evicting synced segments from the page cache

The guess was that recycled pages would remove the clearing cost. Alternating runs at 100 streams:

| | Cores for each server | p99 ms |
|---|---|---|
| Without eviction | 0.64, 0.27, 0.26 | 59, 23, 18 |
| With eviction | 0.34, 0.26, 0.28 | 23, 18, 20 |

Only the first run on a fresh machine differs, so no gain is claimed. The eviction stays because it keeps 22 GB of rarely read
segments out of the cache. Window fetches and repair read from the disk instead.

## Five and ten times the load

Measured three times at `008ef08`, on a busy 32-core machine. Every upload was acknowledged in the end, with the right number.

| Streams on each server | Storage, cores | p50, ms | p99, ms | Cores for each server | GB |
|---|---|---|---|---|---|
| 100, the full-scale load | Disk, 4 | 10, 13, 12 | 33, 45, 39 | 0.29-0.34 | 1.1 |
| 500 | tmpfs, 8 | **6,454**, 11, 8 | **11,634**, 43, 38 | 1.2-1.6 | 4.8-5.4 |
| 1,000, the target for 30 s | tmpfs, 8 | **13,683, 10,695, 5,091** | **33,897, 31,034, 31,703** | 2.0-2.2 | 5.7-6.7 |

The limit is probably the segment log's single writer. The runs with 1,000 streams also had 1, 169 and 89 takeovers without a fault.
