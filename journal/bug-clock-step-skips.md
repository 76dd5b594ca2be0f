# A forward clock step skipped segments or dropped a viewer (partly open)

**Found by** fault runs with steps of the wall clock.

## A step: fixed

**Cause.** A server took every forward jump of its wall clock for a suspension, so it aged every segment and proof ([suspended-machines.md](suspended-machines.md)).
A viewer that lacked two segments then skipped the first, with a marker. One whose server got no new proof within 0.9 s was refused.

**Fix.** Replicas count a jump only as far as `CLOCK_BOOTTIME` confirms it. That alone would miss a paused virtual machine whose wall clock is corrected afterwards. So an unconfirmed jump still counts
if a proof is dated in the future or a peer's session ends within 6 s, and until the next proof a new request needs the answer to a [query](bug-join-gets-previous-segment.md).
Leases still age by every jump, because one ping renews them. The backup dates an append by its lease, so the replica raises that date to the last proof without the segment.

Taking a future proof for a suspension without any jump was not built: a time daemon that slews by more than 0.1% would cause them too, and each would age the retained segments.

**Cost.** One round trip to the holders for the requests of the first 0.5 s after a step. A step together with a lost peer still counts as a suspension.

**Tests.** `TestClockStepSkipsNoSegment`, `TestClockStepDropsNoViewerWhoseProofIsLate`, `TestClockStepAgesNothingUnlessAPeerShowsAPause`,
`TestMachineWhoseWallClockIsCorrectedAfterAPauseGivesNoStaleAnswer`. Three older tests of a jump now report it as a suspension.

## A machine that resumes with unchanged clocks: open for polls

| What was outdated | Fix | Cost | Test |
|---|---|---|---|
| A join | It needs a round trip from after its request, whatever the clocks say | | `TestMachineThatResumesWithUnchangedClocksGivesAJoinNoOutdatedSegment` |
| A resume | The same, if its token was renewed at a time that this server has not reached | On a server whose wall clock is behind, each resume waits for that round trip, and can get `stale-replica` during a takeover | `TestMachineThatResumesWithUnchangedClocksGivesAResumeNoOutdatedAnswer` |
| Every later proof | A proof that is dated after its arrival makes the source replace its anchor | One field in a batch. A source of 074a7c2 ignores it | `TestProofsAgeAgainAfterTheSubscribersClockHasStopped` |

The last row was found by reading. A session outlasts a pause of up to 15 s, and the source kept its anchor, which loses only 0.1%. So after a pause of 10 s, a proof of 5 s had an age of 58 ms in the test, and by calculation
that lasts for hours. A source whose time daemon slews its clock forward has the same effect. Counting such a proof as a suspension was not built, because that slew would age the retained segments again and again.

**Open.** A poll of the paused server's own viewer, or a resume whose token is from before the pause, has no such evidence. Nearly all of those clients have outwaited their timeout of 2.9 s.

**Attempt.** Every live response waited for a query or a proof from after its request. That passed the expected failure. The lab ran an owner's crash and a backup's pause at scale 0.0006, twice for each version.

| | Unchanged | Attempt |
|---|---|---|
| Schedules of `TestViewersOnShapedLinksMeetEveryDeadline` that skip an owed segment, if an answer takes 150 ms | 0 of 20 | 18 of 20 |
| 503 `stale-replica` in the lab | 0, 0 | 36, 4 |
| CPU time of a server for a delivery | 538, 546 µs | 685, 703 µs |

A viewer that is behind pays the round trip before each body, with an idle link. The request cannot be told from one that waited out a pause, so this breaks `order/skipped` without any fault. It was not kept.

**No complete fix exists.** Take two executions that agree up to the server's last check before a write. In one the machine then stops for 20 s, clocks included. The process sees the same in both and makes the
same write, which is right in the first and outdated in the second. Answering 503 in both refuses every request.

**Test.** `TestMachineThatResumesWithUnchangedClocksSendsNoOutdatedSegment`, an expected failure.
