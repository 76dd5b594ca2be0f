# `bitlark remove` accepted a running server after a restore

**Found by** an independent, model-run test of restores, as a lead. It was then reproduced on separate processes.

**How it showed.** Both holders ran but could not reach the restored etcd. `bitlark remove` succeeded for each, which ended the restore's wait. A join then got 404, and the retry of the upload with number 3 got 1799462009669586.

**Cause.** The restored etcd had only the ID of a server that had not registered, so nothing probed it. By reading, the probe of a registered node had a similar gap:
it required the registered boot ID, and a node that starts again without etcd has another.

**Fix.** The backup and each server's `retained-history.json` have the servers' peer addresses, and a restore keeps them under `awaited-address/`. A removal gets 409 while any process with that ID answers there, or holds a lease.
The reproduction now gets 409 twice, with a backup and without. With a backup, the retry gets number 3 once the holders reach etcd.

**Cost.** One optional field in each of the two files. The removal of an unreachable server takes up to 1.5 s longer. A server that is cut off from the directory node, or has [an address that nobody knows](bug-removal-of-moved-server.md), still counts as stopped.

**Tests.** `TestHoldersWithoutEtcdStopSavingAfterARestore`, whose new check failed before, and `TestRunningServerThatARestoreAwaitsIsNotRemoved`.
