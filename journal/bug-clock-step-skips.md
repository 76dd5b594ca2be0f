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

A join now needs a round trip from after its request, whatever the clocks say (`TestMachineThatResumesWithUnchangedClocksGivesAJoinNoOutdatedSegment`). A poll or a resume can still get an outdated answer.

**No fix exists.** Take two executions that agree up to the server's last check before a write. In one the machine then stops for 20 s, clocks included. The process sees the same in both and makes the
same write, which is right in the first and outdated in the second. Answering 503 in both refuses every request. A query before each response would only narrow the interval, and add a round trip
between regions to every delivery.

**Test.** `TestMachineThatResumesWithUnchangedClocksSendsNoOutdatedSegment`, an expected failure.
