# Restoring etcd without reusing a number

## Problem

etcd's stream record is the only durable memory of a stream's numbers: segments leave the disks after
5 minutes. Any copy of etcd is older than the last segment. After a naive restore, a stream that
advanced since the backup, or that was first created after it, gives old numbers new bytes. That
breaks the one-content promise, and poisons every cache that holds an immutable window URL.

## Options

| Option | Why it lost |
|---|---|
| Restore the records as they are | A ceiling covers about an hour. Later streams have no record at all |
| Add a margin to each ceiling | Does nothing for streams that the backup lacks |
| A global floor: the highest ceiling in the backup, plus a margin | Restoring one backup twice gives the same floor twice. With a margin that grows with the backup's age, an older backup that is restored after a newer one can still give a lower floor |
| A restore counter in the high bits of the number | The counter is in the backup, so it has the same flaw |
| Ask the servers for their highest numbers | They forget after 5 minutes, and their disks may be lost in the same incident |
| **A floor from the clock: Unix time in microseconds** | Chosen |

The clock is the one value that does not roll back with the data. A stream uses far fewer than a
million numbers a second: each save waits for two disks, and a takeover without a seal skips at most
100,000. So a floor taken now is above all numbers of all earlier generations, with no knowledge of
any. It is about 1.8e15, which stays below JavaScript's 2^53 until the year 2255. A restore refuses a
clock that is behind the backup's creation or the previous restore, where it can see one.

The floor made the stream records useless in a backup. A stream without a record now reads as one
that has ended at the floor, and `ingest` needed no change. A backup is therefore only the key
digests, as JSON, and works with an external etcd too. The cost is the window: a restore discards up
to 5 minutes of segments. Keeping them would need the lost records, to tell saved entries from orphans.

## Do players accept such numbers?

They become the HLS media sequence. ffmpeg 5.1, both GStreamer demuxers, VLC and hls.js play past the
first playlist (`TestRestoreNeverReusesANumber`). Chromium's own player failed in the first run, and
I blamed the number. That was a wrong guess. Against a static playlist it failed 9 of 16 loads on a
loaded machine, with sequence 1 as well, and it played 1799219000000000 in others. The test leaves it out.

## Operators who do not use the command

An empty etcd or a disk image would bypass the floor without any symptom. Two guards catch that:

- A running node remembers the highest revision of its linearizable requests, and a random generation
  ID that it reads with every stream record. On a mismatch all of its etcd requests fail from then on.
  Exiting was the first design, but that turns a metadata incident into an outage for all viewers.
  Behaving as during an etcd outage keeps broadcasts running (`TestRolledBackEtcdIsRefused`).
- A server saves both values in its data directory every 10 s, and refuses to start against an etcd
  that is behind them, unless that has a higher floor.

The guards are not a proof. A rolled-back etcd that has passed a node's revision before that node's
next request goes unnoticed, and so does the loss of etcd together with every server's disk.

Both guards failed in practice. [A fence](etcd-rollback.md) has replaced them, and a restore now keeps the window.
