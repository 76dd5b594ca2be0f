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

At 2.4 Gbit/s a tenth of the joins was still refused, which had [another cause](#refused-joins-of-an-audience-with-short-watch-times).
The fix has not run at full size.

**Cost.** A failed region loses its share up to 0.5 s later, with the next summary of another. After a partition, the shares stay for up to 1.5 s.

**Tests.** `TestStandbySharesStayWhileSummariesStopAndResumeAtDifferentTimes` fails without the fix. `TestSilentRegionLosesItsStandbyShareWhileAnotherSendsSummaries` checks the opposite case.

## Refused joins of an audience with short watch times

**Cause.** During a surge of displaced viewers, a server keeps capacity for three times as many, and recent new viewers could have [only 1% of its link](failure-traces.md).
That constant assumed a mean watch time of 600 s. This workload has 60 s, so its ordinary joins exceeded it. With the shares fixed, the surge reaches all 11 regions, so none had room.
Without that fix, regions outside the shares stayed open, which probably explains the run with 6 refusals.

A temporary log line recorded 108 refusals at servers. 107 came 3 to 6 s after the cut. In the third of them that was read, no admission hold was set and the repair rate was negligible, so those guesses were wrong.
The answers `stale-replica` had the same cause: a full server gives that type to a viewer that a stale replica has redirected.

**Attempt (1a9cc554, undone).** The allowance followed the server's measured turnover: the rate that viewers have released, with a time constant of 4.5 s, which is three times the recent joins of a steady audience.
It stayed between 1 and 4% of the link. Each row is one run at 2.4 Gbit/s, without a violation.

| Build | Mean watch time | Refused joins | Join p99 |
|---|---|---|---|
| Constant 1% | 60 s | 97 of 935 | 5,584 ms |
| Constant 1% | 600 s | 2 of 82 | 3,523 ms |
| Constant 4% | 60 s | 2 of 935 | 1,434 ms |
| Measured turnover | 60 s | 2 of 935 | 1,366 ms |

A constant 4% was not kept, because it would give every raid four times as much of the capacity that displaced viewers need.

**Why it was undone.** A mass departure counted as turnover, so a raid could then take that larger share. Simulations of `peak-region-lost-in-raid` and `peak-region-cut-off` had shown no change.
An independent, model-run test of admission ran real processes: 12 full servers, a departure of 30% of the largest audience, and then a region's kill during a raid.
In five seeds, 138, 107, 77, 93 and 95 of 470 displaced viewers stayed unserved, against 94, 89, 74, 60 and 85 with the constant, and 6 without the raid. Admitted viewers precede joins, so the constant is back.
**A repetition did not confirm that difference.** On a busy machine, alternating, the attempt left 75, 129, 81, 71 and 93, and the constant 119, 93, 95, 98 and 94. Earlier runs of seeds 1 to 3 with the constant left 91, 118 and 54,
so the noise exceeds the effect. Simulated with seeds 1 to 10, the attempt left 1,069 in all and the constant 998, which was better in five seeds and worse in one.
So the gain is about 7% of the unserved viewers, and the cost is the refused joins above. A fifth of the displaced viewers stays unserved with either rule; why was not traced.
A cap by the rate of joins before the surge was not built: a raid that starts before the fault raises that rate too.

**Tests.** `TestSurgeOfDisplacedViewersKeepsARaidOutAfterAMassDeparture` fails with the attempt. `TestSurgeOfDisplacedViewersAdmitsTheJoinsOfASteadyAudience` is an expected failure.

## The offline answers of these runs were true

Each run had 4 to 12 answers 404 `stream-offline`, which were suspected to come from the partition. Three runs with full histories had 20. All came about 3 s into the warm-up, over 10 s before the cut,
and 0.3 to 1.0 s before the acknowledgement of the stream's first segment. That is the known effect of [a short warm-up](ownership-protocol.md#offline-answers-during-a-short-warm-up). [Those at full size](full-size-symptoms.md) were true too.

A further cost, from an independent, model-run test: while another region's link flaps, the shares do not change. An unreachable region stayed the first remote standby for all 20 s, instead of 8.9 s. No viewer failed.
