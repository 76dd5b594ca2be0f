# The crash of a host with an etcd member and a server abandoned a segment

[One rule](numbers-after-a-cold-start.md) has since replaced this fix, with its remainders and tests. `HandleResume` now counts a suspension as a pause (`TestOwnerOnAResumedMachineStartsNoEntryUntilItsBackupConfirms`).

**Found by** an independent, model-run test of failovers. The leader of an external etcd and one server were killed together. All 18 streams of that server jumped, and 6 of 9 RTMP streams had 15 of 16 segments.

**Cause.** The [fix for a paused holder](bug-paused-holder-reuses-numbers-after-a-rollback.md) made a takeover jump whenever the cold-start minimum had risen since the partner's last answer.
Each election of an external etcd raises that minimum, and a jump abandons the open segment.

**Fix.** The survivor now uses two observations since the partner's last answer: whether it was paused, and whether the new minimum came only over newer connections.
An older connection shows a member that has kept running, unless it leads to a proxy.

| Paused | Reconnected | Between segments | With an open segment |
|---|---|---|---|
| No | No | Continues | Continues |
| Yes | No | Jumps | Continues |
| No | Yes | Jumps | Continues |
| Yes | Yes | Jumps | Jumps, and abandons it |

| Option | Why not |
|---|---|
| Raise no minimum at an election | A node that starts later has no evidence of a running member |
| Close the open segment at the jump | The lost epoch may have closed it with more parts, so a number would have two contents |
| Finish the open segment, and jump after it | Not tried. It would end the remainders below, but needs a deferred minimum in the record, and renditions that close their numbers at different times |

**Result.** In one run of the crash, all 8 streams had 16 of 16 segments, and none jumped. The paused owner of the earlier entry still jumped.

**Remainders.**

- A partition looks like the crash of the other side. So a holder that is partitioned across an undetected rollback can reuse numbers if it has an open segment, or keeps its connection to a proxy. So can a paused one with both. The last release did so in all cases.
  `TestPartitionedHolderOfAnOpenSegmentReusesNoNumberAfterARollback` is an expected failure.
- A connection to a member in a minority proves nothing. An independent, model-run test of saves listed only each region's own member, partitioned the owner's region, and after the takeover returned one other member with an old disk.
  A number was reused between segments in 2 of 2 runs, as with the last release. With all members listed, it jumped. This case has no test of its own.
- By reading, `HandleResume` does not count a suspension of the machine as a pause.
- The last row loses the open segment also without a rollback. `TestPausedHolderKeepsItsOpenSegmentAcrossAColdStart` is an expected failure.
- A survivor whose only endpoint led to the crashed member jumps between segments, which loses nothing.

**Tests.** `TestCrashOfAHolderWithAnEtcdMemberCausesNoJump`, `TestHolderThatMayHaveMissedARollbackJumpsBetweenSegments` and `TestRecordShowsWhetherAConnectionHasOutlastedTheColdStart`.

**Cost.** No further request.
