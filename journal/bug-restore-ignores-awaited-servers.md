# Two ways past a restore's wait for its servers

**Found by** an independent, model-run test of restores on separate processes. Both reproductions now get 503 until the holders start.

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
