# A repeated restore awaited the servers of the wrong backup

**Found by** an independent, model-run test of the operator's procedures. After a backup of another cluster, the restore with the right one never finished, and no broadcast could start.

**Cause.** A backup's servers were stored with those that nodes and etcd know, under keys that outlast a request.

**Fix.** They are stored under the ID of their request. They outlast it only if a node names one of them with the same address, which shows a backup of this cluster.

**A failed first attempt** let each node store all its servers under the lasting keys. One of 1,200 servers then sent 1,207 writes, which `TestWriteBackRepeatsNoServerThatTheRestoreKnows` found. Now it sends one for the whole backup.

**Test.** `TestRepeatedRestoreAwaitsNoServerOfAForeignBackup`. **Cost:** one more range in a read during a restore.
