# A member that was down across a compaction causes a cold start (open)

**Found by** an independent, model-run test of the operator's tools. One of three members restarted beside a running quorum, and a new stream then started at a number of 16 digits. No number is reused.

**Cause.** `CheckContinued` reads the peers at the revision of the member's volume, and gets `ErrCompacted`. `checkRunningMembers` counts only a confirmed history as a quorum.

**Why it is open.** That error shows a quorum, but not that it has this member's history. The peers may run from an old copy, with a log that this member's can replace. A peer also finishes its own cold start only before a successful answer. Without a proof for these cases, accepting the error could reuse numbers, which is worse than a jump. A fix needs evidence of the history that outlasts a compaction.

**Test.** `TestMemberThatMissedACompactionCausesNoColdStart`, an expected failure.
