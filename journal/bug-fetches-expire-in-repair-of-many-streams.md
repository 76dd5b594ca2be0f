# Fetches expire during the repair of many live streams (open)

**Found by** an independent, model-run test of the [fix for ended streams](bug-fetches-delay-repair-of-ended-streams.md), which had caused it.

**How it showed.** On links of 20 Mbit/s, 24 live streams of 3.3 Mbit/s in all had full windows, which need 47 s of the link. Their backup crashed. Clients fetched 8 streams 290 s behind, with 5% of the link.
Some fetches got 503 until their segment expired. None did without the crash, with the same bytes in 3 streams, or with windows of 43 s.

**Cause**, by reading. The source cannot know which four streams the requester copies first, so it assumes that of each. Most segments that will expire without a copy then count as required, and fetches lose that share.

**Attempts**, measured with real processes. Each figure is one run. The test's own runs are marked; the others shared six cores with up to 17 more clusters and with tests.
The last two columns are the case of the ended streams, with windows of 50 s and six clients that fetch continuously.

| Estimate | Fetches that end in 410, of about 236 | End of the repair, s | Ended streams: fetches answered | End of that repair, s |
|---|---|---|---|---|
| Before that fix: all that expire before the deadline | 0, 0, 0 (the test's) | 58.3, 58.0, 57.3 | 14, 12 | 56.1, 57.6 |
| Current | 12, 17, 19 (the test's), 24, 13 | 57.7, 57.7, 54.9, 54.8, 55.0 | 4, 5, 5 | 54.6, 54.6, 54.2 |
| Streams end one after another at best | 21, 12, 24 | 59.2, 58.6, 57.5 | 6, 3, 3 | 52.6, 57.2, 56.8 |
| All streams advance by equal counts | 3, 6, 11 | 59.0, 56.5, 56.6 | 3, 10, 9 | 55.0, 53.8, 53.0 |

Neither attempt ends the expiries, so neither was kept. The second also gave fetches back much of the share that had made the repair of larger windows late. The earlier fix stays, because a timely second copy outranks a fetch.
A third attempt used the actual order: the source extrapolated each stream's progress since the loss, which the requester's missing ranges show. Three runs on shared cores had 0, 1 and 4 fetches that ended in 410, and repairs of
55.4, 55.9 and 56.0 s. A run of the current estimate beside them had 20, and 54.5 s. It was not kept: it does not end the expiries either, takes a second of the repair's margin, and was not measured with the ended streams.
Not tried: telling the requester the ages of the segments, so that it computes the required rate from its actual order.

**Test.** `TestRepairOfManyFullWindowsLeavesFetchesTheirShare` is the expected failure. It checks only the estimate at the start of the repair, so a fix also needs the measurement above.
