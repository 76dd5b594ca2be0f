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
