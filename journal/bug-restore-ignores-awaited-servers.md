# A restore's wait for its servers ended too early or was ignored

**Found by** an independent, model-run test of restores on separate processes. The first two reproductions now get 503 until the holders start.

## An old removal

**How it showed.** Two servers were removed, etcd's disk was copied, and both IDs returned and held a stream. After a power failure and a restore onto that copy, a join got 404 before they started, and the retry of a saved upload got a second number.

**Cause.** The restore omitted each server with a key under `removals/`, although the backup or a returning server named it. Such a key stays when its ID returns, and has no order relative to either list.

**Fix.** Only a removal after the restore counts.

| Option, compared by reasoning | Why it lost |
|---|---|
| Compare the removal's time with the backup's | A returning server's list has no time, and the clocks are those of two hosts |
| Keep the removals that were made during the fence | A fence returns with its volume, and so do they |

**Cost.** A server that was removed after the backup, in the 30 s before the loss or during the fence must be removed again. Streams without a record otherwise get 503 for 315 s.

**Tests.** `TestRestoreWaitsForAServerThatHasReturnedAfterItsRemoval`, which failed before, and `TestServerThatIsRemovedAfterARestoreIsNotAwaitedAgain`.

## A server without a directory node

**How it showed.** After a restore, a server that started before the holders and before any directory node answered joins, resumes and playlists with 404. The broadcast then continued.

**Cause.** Its own read of etcd ignored that the record was provisional. So did the listing of a window, which playlists and the ffmpeg endpoint use.

**Fix.** Neither concludes from a provisional record that a stream is offline or has no window. The cost is a 503 for streams that are in fact offline, as at a directory node.

**Tests.** `TestAgentWithoutDirectoriesCallsNoStreamOfflineWhileARestoreAwaitsServers` and `TestWindowIsNotListedAsEmptyWhileARestoreAwaitsServers`, which failed before.

## Holders that could not reach the restored etcd

**How it showed.** Only the holders' link to etcd was blocked. They kept acknowledging uploads after the restore. From 315 s later, the other nodes answered 404 for joins, and 410 for a segment that had been saved under 1 s before.

**Cause.** The wait assumes that an absent server is stopped, so that its window expires. A pair saves without etcd, and only etcd told it of a restore.

**Fix.** A node without etcd already polls its peers for private streams. The answer now has the peer's number floor in a header, which earlier releases ignore. A higher floor makes the node start again, as after any restore, and so wait for etcd.
In the reproduction, the last save was 2 s after the restore. Its fetch got 503 after 283 s, and 410 after 328 s.

**Cost.** That broadcast and its window are unavailable until the holders reach etcd.

**Test.** `TestHoldersWithoutEtcdStopSavingAfterARestore`, which failed before.

**Open.** No message reaches a pair that is cut off completely, with a quorum of its voters (`TestRecordStaysProvisionalWhileItsHoldersMayBeCutOff`, an expected failure that ends the wait by revoking its lease). The restored side cannot tell it from a stopped one.
A wait without an end would be safe, but one dead server would then block every new broadcast until its removal, against the documented 315 s. That was not built.
