# A restore merged the backup of another cluster

**Found by** an independent, model-run test of the operator's tools. The backup of a second cluster with the same server IDs was merged without a warning. A private stream then played unsigned,
a current key got 401, and an acknowledged segment got 410. A further restore with the right file changed none of that.

**Cause.** The orders of keys, takedowns and access are counters that are comparable only within one cluster, and a backup did not name its cluster.

**Fix.** The cluster ID is the ID of the first generation. A restored generation has the ID `CLUSTER.REQUEST`, so every node's position has the cluster ID, and a backup stores it as `cluster_id`.
A node writes its cluster ID back before it reports. No merge starts if the nodes have cluster IDs and none is the backup's. The command fails at once if they have reported, and otherwise
`--continue`, the nodes' logs and their 503 name the cause. One matching node suffices, because a foreign `data-dir` can be the cause of the fence.

| Option, compared by reasoning | Verdict |
|---|---|
| A MAC with the cluster secret | Refuses the right backup after a rotation, accepts a cluster that shares the secret, and a command for an external etcd has no secret |
| A further field of the generation | Nodes compare its encoding, so an earlier release would fence etcd after a downgrade |
| A check only in the command | Servers may start after it has exited |

**Limits.** A backup of an earlier release has no `cluster_id`, and nothing else in it identifies a cluster, so it is merged as before. So is any backup if no node has a position.
`TestRestoreMergesNoForeignBackupWithoutAClusterID` is the expected failure. A refusal would also stop the restore of the cluster's own earlier backups.
An import into a newly initialized cluster whose servers have run looks like the mistake, and needs `cluster_id` deleted from the file.

**Tests.** `TestRestoreMergesNoBackupOfAnotherCluster`, `TestRestorePreservesTheClusterID`. On real processes the wrong file was refused, and the right one gave 403, 201 and 200.
**Cost:** one more range in a read of the status during a fence, and at most one write for each node and round.
