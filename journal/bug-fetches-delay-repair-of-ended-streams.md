# Window fetches delayed a repair that included ended streams

**Found by** an independent, model-run test of the [fix for starved fetches](bug-fetch-starved-by-repair.md), which had caused it.

**How it showed.** On links of 20 Mbit/s, one live stream had 220 s of segments, and 12 broadcasts of 27 s had ended 263 s earlier. Six clients fetched from the owner. The backup lost its disk, and the owner
60 s later. The repair ended about 2 to 4 s later than before that fix. With the largest window, up to 3 segments then got only 503.

**Cause.** Fetches got the share of every segment that expires before the deadline, because a requester fetches those last. That order holds only within a stream. An ended stream has few segments, and is
copied early. The link then carried both those segments and the fetches.

**Fix.** The source counts a segment only if it expires before its earliest fetch, in a repair that ends at the deadline. The estimate lets the four longest backlogs advance by equal counts, because
a requester has 16 fetches for a stream and 64 in all. It ignores the extra fetches of a long path, and streams at other sources.

**Measured** with real processes without delay, eight or more clusters and some tests on eight shared cores, and samples every 2 s. Each figure is one run.

| Live stream, Mbit/s | Version | Fetches answered by 52 s | End of the repair, s |
|---|---|---|---|
| 2.8 | Before | 12 to 15 | 58, 58, 58, over 60 |
| 2.8 | After | 3 to 4 | 54, 56, 56, 60 |
| 3.0 | Before | 11 to 12 | Over 60 in 3 runs, with 1, 7 and 9 segments left |
| 3.0 | After | 4 | 60, 60, and over 60 in 2 runs, with 3 and 8 left |
| 3.0 | After, without clients | 0 | 58, and over 60 with 1 left |

The case of the earlier fix still got 200 for 41 of 41 fetches without a 503, in 2 runs. Its repair took 50 and 51 s.

**Cost.** Fetches get less during a repair of many streams. By the estimate, 12 full windows leave them 6% of the required rate instead of 17%, and three leave 15%.

**Still open.** At 3.0 Mbit/s the window needs 53 to 55 s of the link, and the copies of new segments take 14% of it. The fix holds fetches near their floor of 1%, and the repair can still be late: in the run with 8 segments left,
3 got only 503 after the second loss. A run without any fetch was late too. A window of 54 s needs 64 s of the 84% that pacing and the copies leave, unless segments expire meanwhile.
Not tried: delaying or refusing saves in favour of a repair.

**Tests.** `TestExpiringRepairRateOmitsSegmentsThatAreFetchedBeforeTheyExpire` checks the estimate. `TestRepairThatNeedsMostOfTheLinkEndsInTimeBesideNewSaves` is the expected failure; it lacks 102 of 1,890 segments at 60 s.
