# A takedown around a restore forgot an ended broadcast

**Found by** an independent, model-run test. Its report was not kept, so the four forms below come from reading the code.

**How it showed.** After a restore, a takedown and a new key, an upload with the ID of an ended broadcast was saved instead of getting 409.

| Order of events | Cause | Fix |
|---|---|---|
| End, restore, takedown | The ends that servers write back counted only for records from before the restore, and a takedown starts a later epoch | They count for every record. A swap that names such a broadcast fails, even if its caller has read the record earlier |
| Backup, takedown, restore | A server kept only the ends of its own swaps, and a takedown is no swap | A server also keeps the end that it reads in a takedown's record |
| The holders stop, takedown, restore | The holders never read that record, and their own is not written back over a takedown | A holder writes back the broadcasts of its record as ended if a takedown has a later epoch |
| The holders stop, restore, takedown | The takedown saw no broadcast, because its record was not written back yet | The same. The stream also starts no broadcast while the restore awaits a server |

**Rejected.** Reading all written-back ends in each swap needs a key range, which excludes the swap from etcd's group commit. The swap compares one key instead, and only after a restore.
Treating any later epoch as the end of a held broadcast is wrong, because a failover continues it.

**Cost.** A stream that is taken down just after a restore and gets a new key now waits like all others: until every former server is back or removed, for 315 s at most. No format changes.

**Tests.** `TestBroadcastStaysEndedAcrossATakedownAndARestore` on real processes, whose four cases failed before the fix, and `internal/metadata/ended_test.go`.
