# After one crash, a fetch got 503 until its segment had expired

**Found by** an independent, model-run test of the [fix that made fetches yield to a repair](bug-repair-of-a-full-link.md), which had caused it.

**How it showed.** Three streams of 1 Mbit/s had full windows on a link of 20 Mbit/s, and their backup crashed. A client fetched one stream 290 s behind, with 5% of the link.
Of 41 fetches, 6 or 7 got eight 503s and then 410, although the repair had 11 s to spare. 074a7c2 answered all.

**Cause.** New fetches get what the repair and the copies leave, and three things overstated those:

1. The required rate counts every missing segment. A sixth of a full window expires before the deadline, and needs no copy.
2. The lowest share applied until the repair ended, so one high estimate counted for a minute. The first estimate rests on the size of one segment.
3. Copies counted with their declared bitrates, also for streams that sent less or nothing.

**Fix.**

1. The source knows the ages, and subtracts the segments that expire before the deadline. Evictions of viewers still use the whole rate. A [later fix](bug-fetches-delay-repair-of-ended-streams.md) subtracts fewer.
2. The share may rise by 1% of the link in a second. That still covers the last 5 s of a late repair, in which the required rate falls. The debt of earlier fetches is repaid at the new share.
3. Copies count with their measured rate, averaged over 10 s.

On real processes all 41 fetches then got 200 without a 503, in one run with the first two changes and one with all. So did 36 of 36 at an age of 299 s, with the first two. The changes were not measured alone.

**Cost.** The repair took 50 to 51 s instead of 49 s.

**Still open.** A repair that needs nearly the whole link leaves fetches 1%, and one near the end of the window can still expire. The link cannot carry both, and the second copy of all segments outranks a fetch.
Exempting old segments would let any client delay a repair by 10%.

**Tests.** Each case of `TestWindowFetchesGetWhatARepairDoesNotNeed` fails without one of the changes. `TestOnlyAFullWindowHasAnExpiringRepairRate` and `TestWindowFetchesYieldToTheMeasuredCopiesDuringARepair` check the rates.
`TestRepairThatNeedsTheWholeLinkLetsNoFetchExpire` is the expected failure.
