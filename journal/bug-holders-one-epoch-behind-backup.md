# After a restore, retries got 409 if the holders had crashed while ending the broadcast

**Found by** an independent, model-run record of requests, and then in 22 to 27 of 40 streams on separate processes.

**How it showed.** All servers were killed during the ends of broadcasts. A backup was taken, etcd was lost, and the servers started with intact disks. After the restore, retries of saved uploads got 409 `broadcast-ended`.

**Cause.** etcd had the epoch of the end, and `held-streams.json` only the one before. The backup called that epoch closed, so the restore discarded the only record that described the window.

**Fix.** The record directly before one that was active in the backup is kept, as it would be with a slightly older backup. The restore stores the stream's latest end beside it, as a server's write-back does, so that broadcast
saves nothing more. A retirement or a takedown still closes every earlier epoch. If an old copy of etcd has the successor itself, the holder republishes that.

A server that started after the restore could not write such a record back: each swap conflicted with the stored end, and it repeated the swap forever. Another server's write-back of the end could cause that too. It now adds the end to the record.

Marking the kept record as offline was rejected by reasoning: a jump from a record without a broadcast leaves no unresolved range.

**Cost.** One more field in a backup, and after a restore one more key for each stream that has ended a broadcast. Such a stream can count as live until its 90 s without uploads have passed.

**Tests.** `TestRestoreKeepsTheWindowAndTheEndIfTheHoldersAreOneEpochBehind`, `TestRecordIsWrittenBackAfterTheEndOfItsBroadcast`. One case of `TestRestoreKeepsNoRecordOfAClosedEpoch` had required the loss of that window, and is now two epochs ahead.
