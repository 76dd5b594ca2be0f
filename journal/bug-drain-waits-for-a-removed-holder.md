# A drain waited for a holder that a restore had removed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `restore --remove-stopped`, a drain of the surviving owner took 310 s.

**Cause.** The owner stored an upload that its backup had never confirmed. Its report of that epoch counts only after the backup's, which never comes, and a drain waited for the unresolved range.

**Fix.** A drain ignores a range that no report of this server can change: the other holder is removed, and every entry is of an earlier generation and not known to be saved.
The range stays unresolved until it expires, because the backup may have exposed that segment.

**Test.** `TestDrainAfterARestoreWaitsForTheBackupUnlessItIsRemoved`.

**Cost.** None is known. No recovery could use the entry that leaves with the server.

## A holder with an empty disk

**Found by** another independent, model-run test of restores. The backup lost its disk while etcd was empty, and returned. After the restore, a drain of either former holder timed out with "add capacity", in 3 of 3 runs.

**Cause.** The owner's unconfirmed upload makes its report count as an empty disk, and two empty disks prove nothing. So both stayed unreported until the range expired. The rule above covered only a removed holder, and only a server that has such an upload.

**Fix.** A draining server that waits for a range sends the owner's tail query to the unreported holders, itself included. An answer that cannot change the range counts like a removal. Silence does not.
An entry that a recovery could use still blocks the drain, and both holders must still list every saved one. The alternative, to store the answers in the record, would have changed its format for a fact that only a drain needs.

**Test.** `TestDrainAfterARestoreIgnoresARangeThatNoReportCanChange`. On processes, the former owner drained in 0.6 s in two runs, the emptied server in 0.5 s, and both together in a fourth run. Every acknowledged segment was served without them. At 5684432c the drain timed out after 20 s.

**Cost.** Two queries a second for each stream that blocks a drain in this way. If the emptied server is down and still registered, the drain waits as before.
