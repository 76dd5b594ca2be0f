# Stored data is tested with archives of real clusters

**Problem.** Data of every release must open in every later one. The tests built old commits from the git history and ran mixed clusters. That
needs the history, and it stops working once old and new nodes refuse each other.

| Option | Result |
|---|---|
| Build the old commit in each test | Needs a full clone and that commit's dependencies. It was the only test of 074a7c2's state files |
| etcd's values as JSON, written into a new etcd | The earlier fixture of 1924d69. It loses revisions and leases, on which the detection of a rollback depends, and never opens etcd's own files |
| **An archive of all data directories, with a backup** | About 90 KB for each release, although etcd's files have 81 MB. Chosen |

`TestDataOfEveryReleaseOpens` starts each archive twice: with its etcd, and with an empty etcd and a restore of its backup.

**A wrong guess.** We expected the windows of 1924d69 to outlast the loss of etcd too. Its retries got new numbers instead. That release stores stream records only
in etcd, so that case checks the keys and that no number is reused.

Nodes of protocol versions 1 and 2 refuse each other at the handshake. The version is now checked after the signature, so that the error can name the other node.
