# A moving viewer made an audience look as if it grew

**Found by** a failed CI run of `TestEntryServersPackSingleViewersAndHostARaid`: four viewers stayed on two servers. The first guess, that moves pause
while a server is congested, was wrong. A model-run review traced it with instrumented runs.

**Cause.** The target of a move counted the reserved slot while the source still counted the viewer. Three viewers and one reservation passed the threshold of
a growing audience, so the fourth viewer's replica was kept for `ShrinkDelay`.

**Fix.** A reserved slot counts only from its first response. Two servers report at different instants, so the directory node also raises its count of the
audience only by admissions, which exclude moves.

**Tests.** `TestMovingViewerCountsOnOneServer`. [A later fix](bug-small-raid-loses-replica.md) removed the threshold and its test, so the end-to-end test now always waits for `ShrinkDelay`.

## Two other tests that could fail by chance

`TestBurstOfJoinsOnStaleReports` once counted 104 viewers on a server with 100 slots for new ones. Resumes may use 10 more, so the limit was wrong; that this run had any is inferred. It now allows one
of those for each resume that the server has counted, and none otherwise. `TestAddressLimit` ran several hubs in one `synctest` bubble without the `GOMAXPROCS` of 1 that
[the race detector needs](proof-clocks.md#a-test-problem), and now has it.
