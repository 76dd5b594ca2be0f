# A damaged copy counted as a copy until it was read

**Found by** an independent, model-run reading of the code at c0ef4fe, and then reproduced with real processes.

**How it showed.** 16 bytes of a segment were overwritten in the backup's log. The owner lost its disk 60 s later, and the segment then got 503. Without the damage it got 200.

**Cause.** Only a fetch or a repair verified a checksum. Most segments are never read, so the first read came when the other copy was gone.

**Fix.** Each server reads its whole log every 25 s, and reports each result like any other read. The existing repair replaces the entry. The same case now gets 200, with either holder damaged.

| Option | Why not |
|---|---|
| Read without a limit | A window holds 315 s of writes, so the reads are 12 times the write rate: 950 MB/s for 100 streams of 6 Mbit/s, by calculation. On a slower disk they would compete with every save. So the scrub takes at most a tenth of the time |
| Evict the file that still gets appends | An append would read its last page again, and could store a wrong read over confirmed bytes. That file is at most 30 s old |
| Hand streams over if a read of the scrub stalls | A pause of the process during such a read would look the same |

**Cost.** Up to a tenth of one core's and of the disk's time. `BenchmarkIngestLoad/streams=100`, lengthened to 60 s so that the scrub ran for 35 s, was measured twice each way, alternately, on four cores of a shared machine:

| | Cores of a server | Save p50, ms | Save p99, ms |
|---|---|---|---|
| Without the scrub | 0.25, 0.23 | 11.3, 10.1 | 55, 47 |
| With it | 0.30, 0.31 | 10.6, 11.8 | 56, 54 |

A slow or throttled disk was not measured.

**Still open.** A log that takes over 6 s to read needs over 60 s for one pass. `TestScrubFindsDamageInTimeInALogOfAnySize` is the expected failure. No limit removes it: a disk that only just carries the writes cannot read five times as much.

**Tests.** `TestDamagedCopyThatNoClientReadsIsReplaced`, `TestScrubReportsOnlyTheDamagedEntry`.
