# A second start skipped the takedown recovery

**Found by** an independent, model-run test of the [takedown recovery](bug-missed-takedown-after-etcd-loss.md).

**How it showed.** A holder that had missed a takedown started alone after a restore, answered 503, and was restarted. It then served the segment: at once if the other servers had started in between, and otherwise after 30 s.

**Cause.** The unfinished recovery was only in memory, but the first process stored the new generation. The second one saw no loss of data, and forgot the stopped servers after 30 s.

**Fix.** `retained-history.json` has `recovery_pending` from the detection of the loss until the merged takedowns are on disk. While it is set, each start recovers, and no server is forgotten.

**Cost.** One optional field in that file. A restart no longer ends the wait.

**Tests.** The second starts of `TestHolderThatMissedARestrictionServesNoSegmentAfterALossOfEtcd`, of which the takedown failed before, and `TestPendingRecoveryOfAnEarlierProcessRetainsStoppedServers`.

## Open: a `data-dir` of 074a7c2

It names no servers, so a server that starts alone with it on an empty etcd is its own majority. `TestServerThatKnowsNoOtherServerServesNoMissedTakedown` is an expected failure that gives the recovery such a list.
No fix was built. A wait for any second host was rejected by reasoning: it would stop a cluster of one host, and two hosts need not be a majority.
