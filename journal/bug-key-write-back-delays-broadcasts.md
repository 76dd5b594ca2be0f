# Running broadcasts waited for a check of every retained key after a restore

**Found by** an independent, model-run test of the restore fixes at f640765. It is a regression of [cd673ca](bug-revoked-keys-save-after-restore.md).

**How it showed.** Three servers with a round trip of 200 ms had 10,000 takedowns and 10 broadcasts, and ran while etcd was fenced and restored. Publishers dropped uploads at their backlog limit of 15 s.

| Build | First save of each stream after the restore | Dropped uploads |
|---|---|---|
| d28f9c4, before the regression | 6.6 to 10.0 s | 0 |
| f640765, three runs | 14.6 to 26.1 s, 17.2 to 27.9 s, 13.5 to 26.1 s | 19, 12, 10 |
| With the fix, three runs on cores shared with other tests | 7.0 to 10.3 s, 9.9 to 13.4 s, 9.6 to 11.4 s | 0, 0, 0 |

**Cause.** A server reads no stream record until etcd has its keys. To check that, it listed all takedowns, and read the key orders in the batches of 18 that only the writes need.

**Fix.** It first reads the orders in batches of 125, which is 4,000 in each round trip instead of 576. It lists the takedowns only if it has one that no retained key covers. The condition for saving is unchanged.

**Cost.** A key that etcd lacks is read twice.

**Open.** The wait still grows with the retained keys, which are never pruned. With over eight servers, each also still lists the takedowns, 2,000 in each round trip.
Omitting the keys that a server wrote during the fence was considered and not built: the restore may run on another volume than the one that received them, and a revoked key would then save.

**Failed attempt.** Listing all orders instead of reading each removed the transactions that the test counts, but not the growth: 4,100 keys took six range requests, and the list also has the keys that were never replaced.

**Tests.** `TestWriteBackChecksThousandsOfKeysInOneRoundTrip`. `TestWriteBackTimeIsIndependentOfTheKeysThatEtcdHas` is the expected failure.
