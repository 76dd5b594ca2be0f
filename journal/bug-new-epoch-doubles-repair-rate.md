# A new epoch doubled the rate of a repair, which evicted viewers

**Found by** `TestFullServerRepairsInTimeAndKeepsItsViewers`, whose [one failure](writers-of-the-link.md#decisions) had been blamed on the reservation for forwarded uploads. At 5684432c it failed 2 of 34 runs on four busy cores.

**How it showed.** Repetitions with samples of the metrics failed 2 of 47 times. About 13 s after the owner's kill, the surviving holder evicted 3 or 4 of its 13 viewers, which a full cluster then refused.
Just then the receiver reported 22 missing segments instead of 11, and the source reserved 2.4 Mbit/s instead of 1.2. Passing runs had such a peak too, in one sample each.

**Cause.** At a new epoch, `advanceRepair` fills its queue with all missing segments, also those whose fetch is in flight. `countMissing` counts these twice until the queue reaches them, and so does the rate that a fetch requires.
If the source's check of 4 s ends at that moment, it finds the repair late, and keeps the doubled rate until the end. That an epoch begins at 13 s is inferred: nothing else fills the queue without a damaged entry.

**Fix.** The queue omits the fetches in flight. In a scratch build, the receiver's count stayed within the window's 14 segments in 44 of 44 runs, without an eviction. Beside them, the unchanged build exceeded it in 7 of 12, also without one.
An omitted fetch that fails returns to the queue or the retries, as before. The comparison includes the epoch, so a fetch of another entry at that position omits nothing.

**Test.** `TestNewEpochDuringARepairCountsNoSegmentTwice` fails without the fix.
