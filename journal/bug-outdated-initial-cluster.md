# Two of five etcd members started a cluster of their own

**Found by** an independent, model-run test of the operator's tools, at 074a7c2.

**How it showed.** After the deployment guide's growth from three members to five, the two original members lost their disks and elected a leader, which the nodes fenced.
When all five were emptied for a restore, only those two came up.

**Cause.** `initial-cluster` applies to every empty `data-dir`. The guide left the list of three on the original members, where two are a majority.

**Fix.** The guide and the restore procedure set the current list on every member, and `add-member` and `remove-member` print it.
An empty member has nothing but its settings, so no code can tell that they are outdated. An operator who skips the step gets a fence;
[the comparison of members](bug-diverged-etcd-members.md) keeps the two histories from serving as one.

**Test.** `test/deployment/run.sh` runs the guide's commands. The reproduction's control, which has the new step, passes.
`TestEmptyMinorityWithAnOutdatedListStartsNoCluster` is the expected failure without that step. An empty etcd could wait for all of its listed members, which I did not try:
it would also keep nodes from fencing an etcd with one member down.
