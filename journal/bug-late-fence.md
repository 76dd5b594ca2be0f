# Nodes with empty disks trusted a wiped etcd, and reused number 1

**Found by** an independent, model-run test of the operator's tools at 074a7c2. [etcd-rollback.md](etcd-rollback.md) had admitted it.

**How it showed.** Both holders were paused. etcd and all other nodes returned with empty disks. A new key and a new broadcast got number 1 a second time.
The holders fenced etcd only when they resumed.

**Cause.** A node without a position cannot tell a new cluster from a wiped one. It waited 1 s for a fence, and then created a generation with the floor 0.

**Fix.** No node creates a generation. `bitlark etcd init` creates the first, and `bitlark etcd restore` every other. Until then a node without a position logs both
commands, and answers every request with a 503 that names them. A node with a position, or only a segment's checkpoint, fences the empty etcd as before. The command waits 3 s
for that, and writes only if etcd has no key of Bitlark. That condition becomes true again at the next loss, so the write also names a lease that the command has just obtained: a late copy fails in any other etcd.
`bitlark dev` initializes its cluster unless one of its servers has a position.

| Option, compared by reasoning | Why it lost |
|---|---|
| A setting | It survives the wipe |
| A floor from the clock | Numbers would not start at 1 |
| A marker key that the command writes first, as the condition | A late copy of the marker makes a late copy of the write valid |

**Cost.** One more command in a new installation. A cluster of 074a7c2 has a generation, and upgrades without it. The reproductions' harnesses now run the command once, at a cluster's first start.

**Tests.** `TestEmptyNodesDoNotTrustAWipedEtcd`, `TestInitializationIsRefusedIfANodeHasAHistory`, `TestLateInitializationDoesNotStartAWipedEtcd` and, on processes, `TestEmptyNodesNameTheMissingCommand`.

## Open: the same after a rollback

An old copy of etcd has a valid generation, so the command does not cover it. The 1 s in which nodes with evidence can fence etcd therefore stays. If all of them are away for longer,
the others reuse numbers (`TestEmptyNodesDoNotTrustARolledBackEtcd`, an expected failure).

No rule can prevent that. In one execution, the whole cluster loses power at time T and returns. In another, all disks are copied at T, two new servers join and save a new stream, and then the copies return while those two
are paused. Every running node has the same disk and receives the same messages in both, and no record names the two servers. Number 1 of that stream is right in the first, and reused in the second.
A 503 in both would last until an operator's command, after every restart of all etcd members, because no finite wait excludes a longer pause. A cluster must recover from a power failure by itself.
Waiting for every server that the copy names would not cover those two, and one dead host would then stop all broadcasts after each restart of etcd, although a cluster must survive the loss of a host.
A jump of all numbers to the wall clock at each restart of etcd would need no witness. But a running broadcast of the two servers would still get a second owner, their saved segments a false 404, and a revoked key would return.
An operator who puts a copy back can exclude the case: run `bitlark etcd restore` before any server starts.
