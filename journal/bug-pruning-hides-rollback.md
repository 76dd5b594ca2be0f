# Pruning the writer keys could hide a rollback of etcd

**Found by** the reasoning in [etcd-rollback.md](etcd-rollback.md), which left it as a limit.

**How it showed.** Only in a package test at 074a7c2, with one retained key in place of 10,000. A server that the old etcd did not list returned after every member had restarted,
and took its lost checkpoint for a pruned one.

**Cause.** Every checkpoint below the horizon counted as present, and a rolled-back etcd raises its horizon too.

**Fix.** Nothing prunes any more. I considered accepting a pruned checkpoint only from a node that etcd lists or has removed. That still fails for a node that
is removed from the old etcd, or whose ID is reused. A horizon that 074a7c2 has written stays valid, and lies below every checkpoint that a later copy of that etcd can lack.

**Cost.** etcd keeps one empty key for each process that registers, until a restore: 450,000 a year if 1,242 nodes restart daily. No node lists or watches them.

**Test.** `TestOnlyAnEarlierHorizonExcusesAMissingWriter`. At 074a7c2, with a call of the pruning after each restart, it fails.
