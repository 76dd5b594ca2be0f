# A backup failed on a full external etcd

**Found by** an independent, model-run test of the operator's tools, with etcd 3.4.16: `database space exceeded`.

**Cause.** That etcd refuses also a transaction without writes when it is full, and the backup read the generation in one.

**Fix.** It uses a range request, like its other reads.

**Test.** `TestBackupReadsAFullEtcd`. With the real etcd the command failed before, and now saves the keys.
