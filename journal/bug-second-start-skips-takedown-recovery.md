# A second start skipped the takedown recovery

**Found by** an independent, model-run test of the [takedown recovery](bug-missed-takedown-after-etcd-loss.md).

**How it showed.** A holder that had missed a takedown started alone after a restore, answered 503, and was restarted. It then served the segment: at once if the other servers had started in between, and otherwise after 30 s.

**Cause.** The unfinished recovery was only in memory, but the first process stored the new generation. The second one saw no loss of data, and forgot the stopped servers after 30 s.

**Fix.** `retained-history.json` has `recovery_pending` from the detection of the loss until the merged takedowns are on disk. While it is set, each start recovers, and no server is forgotten.

**Cost.** One optional field in that file. A restart no longer ends the wait.

**Tests.** The second starts of `TestHolderThatMissedARestrictionServesNoSegmentAfterALossOfEtcd`, of which the takedown failed before, and `TestPendingRecoveryOfAnEarlierProcessRetainsStoppedServers`.

## Open: a `data-dir` of 074a7c2

It names no servers. In a fence, its server now [waits for the restore](bug-missed-takedown-after-etcd-loss.md#a-majority-was-not-sufficient), and then for every server that the backup or another disk names.
If the backup is of 074a7c2 too, nothing lists the servers, and one that starts alone serves its window. `TestServerThatKnowsNoOtherServerServesNoMissedTakedown` is an expected failure that gives the recovery such a list.
No count of servers can end that wait safely, because the same disks and backup fit a cluster with one more server. A wait for the whole 315 s was not built: it would stop all playback in every such upgrade.
