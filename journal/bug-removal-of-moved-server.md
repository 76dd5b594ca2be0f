# `bitlark remove` accepted a running server that had moved since the backup

**Found by** an independent, model-run test of the [earlier fix](bug-removal-of-running-awaited-server.md).

**How it showed.** Two holders changed their addresses after a backup, and later could not reach the restored etcd. Both removals succeeded, and the retry of the upload with number 2 got another number.
The other servers had the right addresses on disk.

**Cause.** A restore kept one address for each server, and the backup's came first. The notice of the restore went to the same address.

**Fix.** A restore keeps every address that the backup, etcd or a returned server knows. A removal probes all at once, also for a server that an old copy of etcd has registered, and the notice goes to all.
Preferring the servers' address would not do, because a data-dir can be older than the backup. The reproduction now gets 409 twice, and the retry 503.

**Cost.** The keys under `awaited-address/` have another form. They last 315 s, and 074a7c2 has none. An address that no running node knows is still not probed.

**Test.** `TestRunningServerThatHasChangedItsAddressIsNotRemoved`, whose case with an older backup failed before.
