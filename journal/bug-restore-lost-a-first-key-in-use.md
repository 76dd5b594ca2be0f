# A restore lost a first key that was in use

**Found by** an independent, model-run test of the operator's tools. All nodes crashed and etcd returned empty. After the restore, a running broadcast whose first key was newer than the backup got 401.

**Cause.** The [key table](key-table.md) omits first keys, and nodes had those in use only in memory.

**Fix.** A server stores the first keys that it uses in `retained-history.json`, and its next process writes them back too. They verify no upload before the merge, in which any replacement or takedown has a higher order.
A process discards the inherited keys at the first eviction, once a minute, that finds etcd intact. In the key table they would stay forever, and make the servers' tables differ, which a write-back shares.

**Limits.** The file is written every 500 ms, so a crash within that time of a key's first use can still lose it. An unused first key is only in etcd and its backups.

**Tests.** Three cases of `TestNewestKeyOutlastsALoss`. On real processes the next upload got 201. **Cost:** the first broadcast of a key rewrites that file, as each end does, outside the save path.
