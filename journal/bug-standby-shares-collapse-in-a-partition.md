# A partitioned region sent its viewers to one or two distant regions

**Found by** the [second run at full size](full-size-time-table.md). London was cut off for 25 s. 12,314 joins were refused, and its admitted viewers got 96,394 refusals, although 13 regions had room.
The hosts that gained the most viewers were those of Sydney, and then some of Madrid.

**Cause.** A partitioned server redirects by its [standby shares](shared-standbys.md), which a directory node plans every 200 ms from the offers that have not expired. In a partition, the last summaries
have arrived at different times within 500 ms, so the offers expire in different rounds. The last round with an offer divided all viewers among the few regions that were left, and those shares then stayed.
The test of that case stopped all summaries at one instant. The release budget was suspected first, and is unchanged.

**Fix.** An expired offer changes the shares only once the summaries of other regions have continued for 1.5 s without it. That also covers the end of a partition, when the summaries return one by one.

Real processes on four cores of a busy machine: 18 servers in 12 regions, 3,200 viewers and 80 streams. One region has a third of the viewers, and is cut off for 11 s. Each of the others has about one server.
Each row is one run with 935 joins. A temporary log line counted the regions in the shares, which were 11 before the cut.

| Server capacity | Build | Regions in the shares | Refused joins | Refusals of admitted viewers | Skipped segments | Busiest server |
|---|---|---|---|---|---|---|
| 2.4 Gbit/s | Before | 2 | 214 | 53 | 527 | 91% |
| | Before, beside other tests | 7 | 6 | 0 | 260 | 88% |
| | After | 11 | 92 | 0 | 243 | 78% |
| | After, possibly beside other tests | 11 | 104 | 0 | 233 | 80% |
| 3 Gbit/s | Before | 3 | 1 | 0 | 411 | 86% |
| | After | 11 | 3 | 0 | 194 | 68% |

**Not explained.** At 2.4 Gbit/s a tenth of the joins is still refused, with a p99 of 5.3 to 5.6 s, and one run without the fix refused fewer. Capacity reserved for repair, and a hold of admissions, were not examined.
The fix has not run at full size.

**Cost.** A failed region loses its share up to 0.5 s later, with the next summary of another. After a partition, the shares stay for up to 1.5 s.

**Tests.** `TestStandbySharesStayWhileSummariesStopAndResumeAtDifferentTimes` fails without the fix. `TestSilentRegionLosesItsStandbyShareWhileAnotherSendsSummaries` checks the opposite case.
