# A restore cut off the write-back of keys and takedowns

**Found by** an independent, model-run test of the operator's tools at d28f9c4.

**How it showed.** Eight servers retained 20,000 takedowns, and the restore ran as soon as etcd was fenced. 16 of 20 running broadcasts with keys from after the backup got 401 for good, and etcd lacked 4 of 20 new takedowns.

**Cause.** The restore waited only for stream records. Nodes wrote the keys in use, which may be only in memory, at random positions among the retained ones.

**Fix.** Keys in use are written first. The restore starts once no record, key or takedown has arrived for 2 s.

**Cost.** In one run each, with all nodes on six cores, a restore took 16 s instead of 10 s with 20,000 takedowns, and 27 s instead of 13 s with 60,000 replaced keys.

**Tests.** `TestKeysInUseAreWrittenBackBeforeRetainedKeys`, `TestRestoreWaitsWhileKeysOrTakedownsAreWrittenBack`.

## A server that stalls for longer

**Found by** reading, at f640765. All nodes were paused while etcd was emptied and restored. 10 of 10 running broadcasts with first keys from after the backup then got 401.

**Fix.** When a restore restarts a server, it adds its keys in use to `replaced-keys.json`, and writes them back like the others. In the same run, all ten got 201.

**Cost.** Those keys stay in that file.

**Test.** `TestKeyInUseOutlastsARestoreDuringAPauseOfAllNodes`.
