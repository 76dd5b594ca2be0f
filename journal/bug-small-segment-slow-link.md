# An outage during a small segment got a fast link refused (partly open)

**Found by** an independent, model-run test of delivery. After 0.5 s of packet loss during a 30 kB segment, the server predicted 22 s for the next one of 1.5 MB.

**Cause.** The estimate was the last body alone, multiplied by the ratio of the sizes. The Go viewer also extrapolated the bytes of its first read without a bound.

**Fix.** The time of a complete body grows with the size only as far as the measurement before it agrees. A slow link shows in both, and an outage in one.
Ignoring samples below a quarter of the next segment was rejected: an outage of 1.3 s at a ratio of 3.9 would still be refused. The Go viewer at most doubles its measured time.

A later test lost packets during two small segments in a row. So the earlier measurement now stays until a body of at least a quarter of its size replaces it.

A viewer without any large measurement was still refused after loss in two small segments, and a viewer that changed its server after loss in one, because a token has only the latest measurement.
**Wrong guess:** that this had to stay, since a slow link gives the same reports and would get the large body late. It gets a reset and then its refusal, like any unmeasured link.
So a small body that took under 2 s now predicts at most 2 s, and the next body gets the early reset even if its client reports measurements. The first version compared the size only with the next segment's.
A body of the declared size then said nothing about one of four times that, which `TestSwitchThatWasRefusedForItsLinkMeasuresAgain` showed.

**Cost.** A slow link whose latest bodies were small gets one more body, which is reset, before its refusal.

**Tests.** `TestFastLinkWithOutagesInItsOnlyTwoBodiesIsNotRefused`, `TestOutageInOneSmallBodyShowsNoSlowLink`, `TestOutagesInTwoSmallBodiesDoNotOutweighALargeOne`. The second had also required the false refusal.
`TestSlowLinkThatHasHadOnlySmallBodiesIsRefusedInTime` replaces that part: it checks the 6 s on a slow link, for each kind of client.

## That limit made a body late: fixed

**Found by** an independent, model-run test of the fix. On a link of a third of the bitrate, a backlog of 180, 180 and 520 kB ended 7.3 s after its save, without a marker or a refusal.

**Cause.** The prediction of 2 s made the link count as adequate, and an adequate link gets an old segment with the deadline of a first body. The body met that deadline, so it was not reset.

**Fix.** The limit extends no deadline. It applies only while the chosen body's own deadline is over 2.4 s away, which leaves time for the early reset. Later, the measurements decide.

**Test.** `TestSlowLinkGetsNoLateBodyAfterABacklogOfSmallOnes`.

## Open: an old segment after outages

That fix has a cost. A fast link that has had only small bodies, with outages in the last two, is again refused a large segment that is already 2.6 s old, or skips it.
A slow link gives the same reports. If both get the body, the slow one learns of its reset after 4.6 s at the earliest, and a new connection of 1.5 s makes its refusal late. So the answer is 503.
An earlier reset or a probe would only move the age: from 4.5 s on, any reset makes the refusal late, and close to 6 s no time remains for a measurement.

**Test.** The case "with an old segment" of `TestFastLinkWithOutagesInItsOnlyTwoBodiesIsNotRefused`, an expected failure.
