# Nodes with empty disks trust a wiped etcd, and reuse number 1

**Open.** Admitted in [etcd-rollback.md](etcd-rollback.md), and reproduced by an independent, model-run test of the operator's tools at 074a7c2.

**How it shows.** Both holders are paused. etcd and all other nodes return with empty disks. A new key and a new broadcast get number 1 a second time.
The holders fence etcd only when they resume.

**Cause.** A node without a position cannot tell a new cluster from a wiped one. It waits 1 s for a fence, and then creates a generation with the floor 0.

**Planned fix.** Only a one-time command creates the first generation; a setting would survive the wipe. A floor from the clock would need no command, but numbers would no longer start at 1.

**Test.** `TestEmptyNodesDoNotTrustAWipedEtcd`, an expected failure.
