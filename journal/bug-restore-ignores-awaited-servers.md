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

## A restore on other addresses

**How it showed.** A later independent, model-run test rebuilt the site with etcd on new addresses, and blocked no link. The other site's pair kept saving. After 335 s the restored nodes answered 410 for its newest segment, and gave a retry a second number.

**Cause.** Only the node without etcd polled, and only at the addresses of its old roster. A peer that lacked etcd too counted as an answer, so it tried no other.

**Fix.** The restored side now knows [the former servers' addresses](bug-removal-of-running-awaited-server.md). During the wait, each directory node and one server send the number floor to every former server that is not live, every 2 s.
A receiver obeys only after 10 s without etcd, or a backup that is restored as a test would restart the servers of the real cluster. In the reproduction, the last save was about 5 s after the restore, when the first restored node had started.

**Cost.** A new internal protocol, which 074a7c2 ignores. A test restore with the real cluster secret stops the real servers that it reaches, if those lack etcd at that time.

**Tests.** `TestHoldersWithoutEtcdLearnOfARestoreOnOtherAddresses`, which failed before, and `TestRestoreNoticeStopsOnlyAnOutdatedNodeWithoutEtcd`.

## Holders that no message reaches

This is violation 36, and it is open. `TestRecordStaysProvisionalWhileItsHoldersMayBeCutOff` is its expected failure, and ends the wait by revoking its lease.
The two fixes above need one message between the sides within 315 s. Without one, no protocol keeps all promises.

Let P be a stream's holders, a quorum of its voters and its publisher. Let Q be the other nodes, with etcd.

| Run | What happens | What is promised |
|---|---|---|
| A | All of Q is killed | A loss of etcd excuses nothing for a running broadcast. P acknowledges upload i with number n, an hour later too |
| B | The servers of P are destroyed, etcd loses its data, and Q is restored | The 503 lasts for 315 s at most. Q then answers 410 for the unused number n, and saves upload i with a number above its floor |
| C | No packet passes between P and Q, and Q is restored as in B | A fetch of n gets no 410, and upload i has one number |

In C, P receives exactly what it does in A, and Q what it does in B, if the publisher repeats i there. Clocks run alike in all three, so no timeout separates them. P therefore acknowledges n, and Q answers 410 and assigns another number.
Q cannot compute n either: P's numbers depend on which indexes its publisher has lost. So a fix must break the promise of A or that of B.

| Option, compared by reasoning | What it breaks |
|---|---|
| A pair stops after 15 s without etcd, so that its window has expired when the wait ends | A: each longer outage of etcd stops every broadcast |
| A restore waits until each former server has started or is removed | B: one destroyed server blocks every new broadcast until its removal. The operator cannot tell B from C either, and a removal in C has the same result |
| The same, but only while two servers are awaited, since one cannot save | B, for every loss of a site with two servers, with the same removal |
| Q answers 503 instead of 410 below its floor for two days, until P's reserved numbers end | B, and the second number remains |

Only knowledge from outside helps, so the manual has the operator stop each server that does not reach the new etcd.
