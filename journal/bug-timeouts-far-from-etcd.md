# Takedowns and joins of offline streams kept getting 503 far from etcd

**Found by** a model's review of every timeout that covers a request to etcd, with runs on separate processes.

**How it showed.** Four regions were 250 ms apart. The fourth had no member, and its first endpoint was a follower, so each request took three round trips. [An earlier review](bug-write-back-never-ends.md) had measured shorter calls.

| Operation | Cause | Fix |
|---|---|---|
| A takedown, a new key | 5 s covered the commit and the holders' confirmation. A repeated call started from the beginning | The commit has 5 s, and the call 8.5 s. Clients wait 10 s |
| A join of an offline stream at a server | The confirmation takes four round trips, and had 0.8 s so that an ended stream could be answered without etcd | An unknown stream has no such answer, and gets the directory node's usual 1.5 s |
| The comparison of members before a restore (shown in the package's test) | Up to nine round trips had 2 s, after which a member counted as down and the restore went ahead | It has 3.6 s |

| One run each | 074a7c2 | Before | After |
|---|---|---|---|
| Three concurrent takedowns, twice | 204 in 2.1 to 2.5 s, unconfirmed | Two of six got 503 | 204 in 5.2 to 5.5 s |
| Six takedowns after a kill of both holders | 204, unconfirmed | All got 503 | 503 while the leases lasted, then 204 in 6 s |
| Five joins of an offline stream at a server | 503 | 503 | 404 in 1.0 to 1.3 s |

The other operations succeeded there: a first save in up to 5.9 s, a raid in 3.9 s, its cancellation in 2.0 s, a drain in 3.2 s, a removal in 1.9 s, a stream's status in 1.1 s and a fetch's 404 in 2.1 s.

**Cost.** A takedown or a new key that no holder confirms gets its 503 after 8.5 s instead of 5. A restore waits 1.6 s longer for a member that is down.

**Limit.** A takedown that was sent as its owner went silent got 503 after the 5 s of its commit, and its repetition succeeded.

**Tests.** `TestTakedownSucceedsFarFromEtcdWithASilentBackup`, `TestServerFarFromEtcdLearnsThatAStreamIsOffline`, `TestRestoreRefusesEndpointsWithDifferentHistories`.

## Concurrent joins

**How it showed.** With three clients that joined an offline stream continuously at that distance, about two thirds of the requests got 503; 074a7c2 refused 13 of 15.

**Cause.** A confirmation needs a read that starts after the join, and that read waited for the one in progress.

**Fix.** It waits for 100 ms at most, so reads overlap (`TestBarrierDoesNotWaitForTheReadOfAnEarlierCaller`). A proxy delayed each request of one directory node to etcd, while three clients joined for 20 s, in three runs each:

| Delay | Before | After |
|---|---|---|
| 1.0 s, as for four round trips of 250 ms | 64 of 117 got 503 | 0 of 157 |
| 1.6 s, as for 400 ms | All | All |

**Cost.** A slow etcd gets up to ten such reads a second from each directory node, instead of one at a time.

**Open.** The second row (`TestServerAtTheLongestDistanceFromEtcdLearnsThatAStreamIsOffline`, an expected failure). The 503 is retryable and no wrong answer. A longer timeout was not tried: a server's own wait for the lookup must leave time for its headers.
