# A member that was down across a compaction caused a cold start

**Found by** an independent, model-run test of the operator's tools. One of three members restarted beside a running quorum, and a new stream then started at a number of 16 digits. No number was reused.

**Cause.** `CheckContinued` read the peers at the revision of the member's volume, and got `ErrCompacted`. `checkRunningMembers` counts only a confirmed history as a quorum.

| Option, by reasoning | Result |
|---|---|
| Accept that error | It shows a quorum, but not that it has this member's history. The peers may run from an old copy, with a log that this member's can replace. A peer also finishes its own cold start only before a successful answer |
| **Compare the key of the volume's last writer** | Chosen. It is [the evidence of the fence](etcd-rollback.md), and outlasts a compaction. The generation must be the same too |

**Tests.** `TestMemberThatMissedACompactionCausesNoColdStart` was an expected failure. `TestCompactedRevisionIsAgreementOnlyWithItsLastWrite` replaces a test that required `ErrCompacted` for the member's own history.
It requires that error for two lost writes instead.

**Cost.** One more read at such a start. A member whose last writer's key has been pruned still causes a jump.
