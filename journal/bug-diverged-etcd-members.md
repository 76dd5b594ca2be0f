# etcd members with different histories served as one cluster

**Found by** an independent, model-run test of the operator's tools, at 074a7c2.

**How it showed.** Two members returned empty and the third with its data. All three were healthy at revisions 39, 238 and 39, and numbers were reused after
the restore. After a rollback of one member, another never replicated again, and its `/healthz` stayed 200.

**Cause.** Raft assumes that no majority loses data. It takes entries of equal index and term for equal, so it appends one history to another, or
waits for ever. `/healthz` asked only for a leader, and the restore checked one member.

**Fix.** Once a second, each member compares itself with each other one. It reads two keys from one side, and requires the same values, revisions and
versions at that revision in a linearizable read of the other side, in both directions. A result ends with its connection, because only a restart replaces data.
A member holds all requests and responses, and is unhealthy, unless a majority agrees with it. If a majority differs, it exits and leaves a file that stops its next start.
A restore refuses endpoints that differ.

| Option, compared by reasoning | Why it lost |
|---|---|
| A new cluster token for each bootstrap | A disk image keeps its token |
| etcd's corruption check | It scans the whole store, so it runs rarely, and its alarm stops all members |
| A restore that needs every member | One dead host would block it. The absent member compares itself when it returns |

**Cost.** Members must reach each other's `client-url`, which the deployment guide already opens. A restore waits 2 s for a member that is down. An external etcd has only the restore's check.

**Tests.** `TestMemberWithAnotherHistoryLeavesTheCluster`, `TestQuorumOfTwoHistoriesServesNobody` and `TestRestoreRefusesEndpointsWithDifferentHistories`.
They write into one member's store, because etcd's leader may panic on a real splice. The two reproductions, on separate processes, pass.

## A compacted revision is no agreement

A member that was down for over 10 minutes gets `ErrCompacted` from its peers in the check of its start. A review by a model asked whether that should count as agreement. It does not: a peer with another history of the same generation gives the same answer
(`TestCompactedRevisionIsNeitherAgreementNorDivergence`). By the code, the member starts all the same, unless a further member runs with another history. It then waits until that one stops, as its error advises.
