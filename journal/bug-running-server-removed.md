# `bitlark remove` removed a running server

**Found by** an independent, model-run test of the operator's tools, at 9a9aa73. An owner was cut off from etcd, and was therefore listed as `down`. After its removal,
a replacement of the key returned without that owner's confirmation, and the revoked key saved 57 more segments in 30 s.

**Cause.** The guard tested only the lease. A pair keeps saving without etcd, and revocations and jumps take a removed server for stopped.

**Fix.** The directory node also asks the process for its boot ID, as a starting node does for a duplicate `id`, and answers 409 if it responds.

**Considered, not built:** a backup that leaves an owner which its roster lacks. After a loss of etcd's data the roster lacks running nodes, and the seal would stop their broadcasts.
A server that is paused, or that the directory node cannot reach either, can still be removed. Only the operator knows that it has stopped for good, which is the purpose of the command.

**Cost.** The removal of a server whose host is silent takes 1.5 s longer.

**Test.** `TestRunningNodeWithoutALeaseIsNotRemoved`.
