# Keys were wrong at first if servers started over 315 s after a restore

**Found by** an independent, model-run test of the restore fixes. d28f9c4 has it too.

**How it showed.** 40 keys were replaced after the backup. All nodes stopped, an empty etcd was restored, and the nodes started 325 s later. In different orders of starts, 1 to 6 of 10 current keys got 401.
When 2 of 12 servers started 10 s before the others, 1 of 30 revoked keys got 201, in both runs. Controls that started 5 s after the restore had neither.

**Cause.** The awaited servers shared a lease of `WriteBackTime`, which started at the restore even if no server ran. After it, nodes take the backup's key as final until a server writes a later one back.

**Fix.** That lease now lasts ten years. The first server to register starts a timer key of 315 s, and any node revokes the lease once the timer has expired. So the wait still ends in one step, and outlasts a crash of that server.

| Run on real processes | Result |
|---|---|
| Two servers first, before the fix | 1 revoked key got 201, and 2 current keys 401 |
| Two servers first, and one region first, with the fix | Neither; 503 until the others ran |
| One server never returns, and the first one crashes and restarts | 503 at 300 s, and the first save 316.5 s after the first start |

**Cost.** If a server is missing, the 315 s of 503 begin with the first server, however late that is. Each node reads three keys every 2 s during the wait. A restore that another one follows during its wait leaves up to a few keys for each server in etcd.

**Tests.** `TestKeyOfTheBackupIsNotFinalIfServersStartAfterTheWriteBackTime`. It used to revoke the lease of the awaited servers to simulate 315 s, and now revokes every lease with that TTL.

## A backup during the wait

**Found by** reading, at d28f9c4. Two of three servers started with empty disks after a restore, and a backup was made and restored. Until the third started, 5 of 5 revoked keys got 201, and 5 of 5 current keys 401.
The backup named only the registered servers. It now also names the awaited ones, and the same run got 503 until the third server started. The test is `TestBackupNamesTheAwaitedServers`.

## Open: a server that starts over 315 s after the first

The running nodes have the same state whether the absent server has a replacement, or has none and never returns. In the second case, the promise of 503 for at most 315 s requires that the backup's key saves.
So it also saves in the first, and any fix breaks that promise. `TestKeyOfTheBackupIsNotFinalIfAServerStartsLongAfterTheFirst` is the expected failure.
