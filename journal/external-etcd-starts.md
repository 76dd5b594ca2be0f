# Nodes detect the start of an external etcd

**Problem.** An embedded member raises the number floor at a cold start. An external etcd does not, so streams reused numbers after a rollback that no node could detect.

| Option, by reasoning | Result |
|---|---|
| Each node raises the floor at its start | Sound, but no cluster would start at number 1, and each restart of a node would make numbers jump |
| Raise it if no registered process answers | Misses a rollback while nodes run that were partitioned since before the copy |
| Compare the raft term and the cluster ID | A restored snapshot can have the same ID and term 2, like the first start |
| A heartbeat key, and a raise if it is old | A write every second, and it misses a short outage |
| **The expiry of a lease that nobody renews** | Chosen. The leader keeps it in memory, so each start postpones it |

A node compares that expiry with the stored one at each new connection, and before the swap of an epoch without a seal if a connection has changed. A steady state costs no request.
An absent key raises the floor, so an old copy without it is covered too; `etcd init` writes it.

**Cost.** An election looks like a start, so numbers also jump after it. So does a node whose clock differs by over a second. Embedded etcd keeps its own rule.

**Remainders.** etcd reports whole seconds, so a start within 2 s of the previous election is missed. So is a swap that is in flight across a copy, the use of numbers and the rollback, which must all fit into its 10 s.
The tests use an embedded member whose floor they delete; no separate etcd binary was run.

**Changed test.** `TestEmptyNodesDoNotTrustARolledBackExternalEtcd` now declares its etcd as external, and waits those 2 s. Its assertion is the same.

## Both remainders are closed

A review found that the fault model stated them as assumptions, without a proof. Neither has one, because a design avoids each.

| Remainder | Rule | Test, which fails without the rule |
|---|---|---|
| A start within 2 s of an election | An epoch without a seal waits until a new leader's expiry can no longer overlap the stored one. No number is used before a start is detectable. A measurement that is wider than 2 s counts as a start | `TestNoNumberIsAssignedUntilAStartOfAnExternalEtcdIsDetectable` |
| A swap in flight across a start | The check runs once gRPC has chosen the connection of the write, as its per-call credentials. The raise then precedes the swap, which conflicts | `TestSwapInFlightAcrossAStartOfAnExternalEtcdConflicts` |

The second needed no rare timing: a hedged swap waits for a member that is down, and reached it after its start. Canceling such calls at each dial was not built, because a paused process can pass the cancellation.

**Cost.** After an election of an external etcd, new broadcasts and forced failovers wait 2 s and etcd's election timeout, by calculation. After `etcd init` the wait was about 2 s. A takeover by a running holder does not wait.
A proxy that keeps a node's connection open [needed another rule](bug-external-etcd-behind-a-proxy.md).
