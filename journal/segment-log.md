# Segment log

## Problem

A full-scale server saves 50 segments/s of 1.5 MB (75 MB/s) for about 100 streams, keeps each for five minutes
(22.5 GB), and may acknowledge one only after a sync. Two syncs in a row are on the path of every upload. After a
torn write or a flipped bit it must neither serve wrong bytes nor lose the neighboring segments.

## Layout

Only the chosen layout was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| One file per segment | A file creation, a file sync and a directory sync for each segment, none of them shared |
| One log per stream | A stream writes every 2 s, so no sync is shared, and there are 100 open write positions |
| An embedded key-value store | Compaction rewrites bodies that expire in write order anyway |
| **Shared append-only files** | Chosen: one sync per batch, and expiry is one unlink. It costs up to 30 s of writes in extra disk |

The caller that finds no commit in progress writes the batch of all who wait. There is no batching timer, so an idle
log adds no delay.

Measured with `BenchmarkAppend` (1.5 MB, open loop, 10 cores of an AMD EPYC virtual machine, ext4 on a virtual disk that other
jobs shared), three runs each:

| Appends/s | Count | p50 ms | p99 ms |
|---|---|---|---|
| 50 (full scale) | 400 | 2.9, 3.1, 3.5 | 3.9, 4.4, 5.6 |
| 500 (750 MB/s) | 2,000 | 2.0, 2.4, 4.1 | 11.7, 23.0, 24.1 |

`dd conv=fdatasync` wrote 2.0 GB/s on that disk, which puts the floor at 0.75 ms per segment. The runs last 4 to 8 s,
and the host's cache may absorb the syncs, so a physical disk can be slower. Two syncs use about 2% of the 500 ms
allowed for an acknowledgement, so preallocation and direct I/O were not tried.

## Finding the next record after damage

- Stopping at the first bad record, as a write-ahead log does, would let one bit hide up to 256 MiB of confirmed segments.
- Searching for a fixed magic number is unsafe. Bodies come from broadcasters, so a body can contain a valid record of
  another stream, and recovery would accept it once the enclosing header is damaged.
- Chosen: a random 8-byte marker for each file. The first design kept it and the version in a file header, but then one
  bit in that header loses the whole file. Both are now in the file name, and there is no header.

A test flips every bit of a file in turn. Each flip costs exactly one entry, both in a running log and after recovery.

## Which bodies recovery verifies

Verifying all of them reads 22.5 GB, at least 11 s at 2 GB/s. Verifying none is wrong: a torn record with an intact
header would replace a confirmed record with the same key. Each batch therefore flags its first record, and recovery
verifies each file's last batch only.

## Failed syncs

Linux can mark the pages clean after a failed sync, so a retry that succeeds proves nothing. The log never writes
to that file again. That alone is not enough: after a process restart the page cache still returns the lost bytes with
valid checksums. So the file is also truncated to its confirmed size. For the same reason `Open` syncs every file: a
killed process can leave a complete batch that was never synced.

## Wrong guess

`Delete` first unlinked an emptied file in the caller's goroutine, so that the log needed none of its own. Ingest calls it
under its state lock, where unlinking 256 MiB would delay the heartbeats of every stream. The unlink now runs in the background.
