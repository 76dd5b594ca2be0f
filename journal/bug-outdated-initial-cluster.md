# Two of five etcd members started a cluster of their own

**Found by** an independent, model-run test of the operator's tools, at 074a7c2.

**How it showed.** After the deployment guide's growth from three members to five, the two original members lost their disks and elected a leader. The nodes took
that empty etcd for a loss, and fenced the real one too. When all five were emptied for a restore, only those two came up.

**Cause.** `initial-cluster` applies to every empty `data-dir`. The guide left the list of three on the original members, where two are a majority.

**Fix.** The guide and the restore procedure set the current list on every member, and `add-member` and `remove-member` print it. That first fix relied on the operator, because an empty member has nothing but its settings.

Its clients know more. Each request now states how many endpoints its client has, and an empty etcd refuses it if the other endpoints are a majority. Its `/healthz` then names `initial-cluster`.
That is safe only since [no node trusts an empty etcd](bug-late-fence.md), which therefore needs no fence. The rule of that fix alone did not suffice: nodes with a position still fenced.

| Option, compared by reasoning | Why it lost |
|---|---|
| An empty etcd waits for all of its listed members | Nodes could not fence, and so not restart, after a loss with one member down |
| Nodes refuse another cluster ID | The ID also changes when all members are emptied after a change of members |

**A regression of that fix.** A further test restored into one empty member while the nodes listed three. They were refused, so they wrote no keys back, and a running broadcast got 401.
A restore now fences an empty etcd itself, which admits them, and takes 5 s longer for it (`TestRestoreOfASmallerEtcdKeepsTheKeysInUse`).

**Cost.** One header in each request. If `etcd-endpoints` has more than twice as many entries as members run, an empty etcd refuses those nodes until the list is corrected or the members start.

**Tests.** `TestEmptyMinorityWithAnOutdatedListServesNoNode`. It replaces a test which required that such members elect no leader even without a client; they cannot be told from a new cluster then.
The reproduction passes without the guide's new step.
