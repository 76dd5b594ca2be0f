# A drain waited for a holder that a restore had removed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `restore --remove-stopped`, a drain of the surviving owner took 310 s.

**Cause.** The owner stored an upload that its backup had never confirmed. Its report of that epoch counts only after the backup's, which never comes, and a drain waited for the unresolved range.

**Fix.** A drain ignores a range that no report of this server can change: the other holder is removed, and every entry is of an earlier generation and not known to be saved.
The range stays unresolved until it expires, because the backup may have exposed that segment.

**Test.** `TestDrainAfterARestoreWaitsForTheBackupUnlessItIsRemoved`.

**Cost.** None is known. No recovery could use the entry that leaves with the server.
