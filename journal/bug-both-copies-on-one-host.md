# Both copies stayed on one host

**Found by** two independent, model-run tests, of ingest and of the operator's tools.

**How it showed.** After a planned restart of one of two hosts, both holders stayed on the other. Its loss then lost acknowledged segments.

**Cause.** The rule for hosts applied only to the choice of a backup. Nothing started an epoch when another host returned or was added.

**Fix.** The owner starts a `rebalance` epoch as soon as its roster has a running server on another host, and saves nothing until the backup has moved.

**Cost.** If that server cannot become the backup, or etcd fails at that moment, uploads get 503.

**Test.** `TestBackupLeavesTheOwnersHostWhenAnotherHostReturns`. Both reproductions pass.
