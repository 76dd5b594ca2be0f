# A record whose sync had failed counted as a copy

**Found by** reading, and listed in `docs/storage.md` as not covered. An independent, model-run test then reproduced it on a FUSE model of
Linux: a backup's sync and the following truncation failed, the backup restarted, and the retried upload was acknowledged. After a reboot of
the backup and the loss of the owner, that segment got 503.

**Cause.** After a failed writeback Linux marks the pages as clean and keeps them readable. Recovery read the record, synced the file with
success, and took it for durable.

**Fix.** Recovery writes the last batch of each file again, in place, and syncs it. Only that batch can be affected, because a file is never
written after a failure. The bytes are the same, so a crash during the write harms nothing.

| Option | Why not |
|---|---|
| Evict the pages, and verify what the disk returns | `POSIX_FADV_DONTNEED` is only advice |
| Append the batch to a new file | A full disk must open |

A full copy-on-write file system also refuses a write in place. The log then opens and lists those entries as unsynced. Ingest serves them,
but does not count them as a copy until it has written them again.

**Cost.** One write and one sync for each log file at a start. The format is unchanged.

**Tests.** `internal/ingest/segmentlog/failedsync_test.go`. `TestConfirmedEntriesSurviveRandomCrashes` had left out failed truncations and kills before them, and now includes both.
`TestUnsyncedEntryIsWrittenAgainBeforeItCountsAsACopy` in `internal/ingest` covers the full disk.

The reproduction still failed after the fix. Its model took a lost range for written again only if a later write had the same offset and size, but the
kernel had split the first write at a page boundary and not the second. A copy that tracks single bytes passes with the fix, and fails at 074a7c2.
