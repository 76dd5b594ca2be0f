# After a restore, retries got 409 if the holders had crashed while ending the broadcast

**Found by** an independent, model-run record of requests, and then in 22 to 27 of 40 streams on separate processes.

**How it showed.** All servers were killed during the ends of broadcasts. A backup was taken, etcd was lost, and the servers started with intact disks. After the restore, retries of saved uploads got 409 `broadcast-ended`.

**Cause.** etcd had the epoch of the end, and `held-streams.json` only the one before. The backup called that epoch closed, so the restore discarded the only record that described the window.

**Fix.** The record directly before one that was active in the backup is kept, as it would be with a slightly older backup. The restore stores the stream's latest end beside it, as a server's write-back does, so that broadcast
saves nothing more. A retirement or a takedown still closes every earlier epoch. If an old copy of etcd has the successor itself, the holder republishes that.

A server that started after the restore could not write such a record back: each swap conflicted with the stored end, and it repeated the swap forever. Another server's write-back of the end could cause that too. It now adds the end to the record.

Marking the kept record as offline was rejected by reasoning: a jump from a record without a broadcast leaves no unresolved range.

**Cost.** One more field in a backup.

**Tests.** `TestRestoreKeepsTheWindowAndTheEndIfTheHoldersAreOneEpochBehind`, `TestRecordIsWrittenBackAfterTheEndOfItsBroadcast`. One case of `TestRestoreKeepsNoRecordOfAClosedEpoch` had required the loss of that window, and is now two epochs ahead.

## Two faults of that fix

Independent, model-run tests of the restore found both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a crash during an encoder's restart, retries got 409 in 1 or 2 of 80 streams | An end and a start both fit between two writes of `held-streams.json` | Only a segment forces its epoch to disk. So a restore keeps the record of any epoch that has segments in the backup's window | `TestRestoreKeepsTheRecordOfEachEpochWithSegmentsInTheWindow` |
| A broadcast whose end was in the backup was live for 100 s | The kept record was live, and nothing acted on the end beside it | All of the backup's ends are merged into a kept or written-back record, which is then offline. Its owner starts the epoch of the end at once | `TestRestoredBroadcastWithAKnownEndDoesNotStayLive` |

The record keeps its broadcast ID until that epoch, so a jump still leaves an unresolved range. A restore no longer writes a key for each stream's last end.
