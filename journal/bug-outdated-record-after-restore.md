# After a restore, a crashed former owner's record won

**Found by** an independent, model-run test of the restore.

**How it showed.** An owner crashed, and the stream continued on other holders. Those were down when etcd lost its data. The former owner started first after the restore. Once the real
holders were back, the retry of a saved upload got 409 or a second number, and their segments were never repaired.

**Cause.** Only an absent or retired record waited for the former servers. The former owner wrote its old record back, and jumped from it to an epoch of the new generation, which outranked the real one.

**Fix.** Every record of an earlier generation is provisional while a server is awaited. The exception is a record that is provably the last: no epoch starts during a fence, so a
holder whose epoch was confirmed after it saw the fence marks it as final in `held-streams.json`, and continues at once. While a record is provisional, its window is
[kept on two servers](bug-drain-leaves-only-copy.md#later-finds) without it.

Waiting only for the record's other holder is not enough: both may have crashed, and others may have jumped. Merging a late holder's ranges would not help a retry that arrives before it.

**Cost.** A stream whose pair did not run during the fence gets 503 until every former server has started or is removed, for 315 s at most. Before, it continued once one holder had run.

**Tests.** Those of `internal/ingest/ownership/provisional_test.go`. The reproduction's three variants kept the number and all eight segments, in one run each.

## The mark outlasted its fence

**Found by** a model's reading of the fix, and then reproduced on real processes.

**How it showed.** etcd started on a wrong volume and was fenced, and the owner crashed with a final mark. The right volume returned, and the stream continued on other holders.
etcd then lost its data. After that restore the former owner started first, and the retry of saved number 86,405 got a second number.

**Cause.** The mark proves that no epoch started before the end of its fence. Only its age tied it to the restore.

**Fix.** The mark is the ID of the fence, and a restore stores the ID of the fence that it ends. The record is final only if they are equal. That replaces the limit of age.

**Cost.** A restore that is repeated after an interruption does not know the ID, so all streams then wait for the former servers.

**Tests.** `TestHolderThatRanOnlyDuringAnEarlierFenceAwaitsServers` and `TestProvisionalRecordNamesItsRestore`. The reproduction kept its number, in one run.

## The same wrong volume twice

**Found by** an independent, model-run test of that fix.

**How it showed.** The sequence was the same, but the restore ran on the volume of the first fence. The retry again got a second number.

**Cause.** A fence is stored on its volume, so its ID returns with it, although another volume has started epochs in between.

**Fix.** A restore announces its own random ID in the fenced etcd before it waits for the running servers. The mark is that ID, so it shows that the epoch was current during this restore.

**Rejected.** Only a node that has seen the other volume could give the fence a new ID, and all of those may be down. Without any mark, one dead server would stop every broadcast after a restore.

**Cost.** A pair that ran during the fence but stopped before the restore now waits for the former servers. So does one that misses the restore's wait of at least 4 s. Each node reads one more key every 2 s during a fence.

**Tests.** `TestRestoreOnTheVolumeOfAnEarlierFenceKeepsTheNumberOfARetry` and `TestBroadcastThatRunsDuringTheRestoreAwaitsNoStoppedServer`, on real processes.
