# A full backup never expired its window

**Found by** an independent, model-run test of ingest.

**How it showed.** After the backup's disk filled, a cluster of two servers saved nothing again.

**Cause.** A backup expired entries only on the pong of an unsealed owner, or in a new epoch. That epoch needed the segment in flight on the full disk.

**Fix.** A sealed owner reports its expiry too. A backup also uses its own clock: at once if the owner has restarted, and otherwise 315 s later, because a
silent owner may have acknowledged a retry.

**Tests.** `TestBackupOfASealedOwnerExpiresItsWindow`, `TestFullBackupExpiresItsWindowWithoutANewEpoch`.
