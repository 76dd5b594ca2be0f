# An outage during a small segment got a fast link refused

**Found by** an independent, model-run test of delivery. After 0.5 s of packet loss during a 30 kB segment, the server predicted 22 s for the next one of 1.5 MB.

**Cause.** The estimate was the last body alone, multiplied by the ratio of the sizes. The Go viewer also extrapolated the bytes of its first read without a bound.

**Fix.** The time of a complete body grows with the size only as far as the measurement before it agrees. A slow link shows in both, and an outage in one.
Ignoring samples below a quarter of the next segment was rejected: an outage of 1.3 s at a ratio of 3.9 would still be refused. The Go viewer at most doubles its measured time.

A later test lost packets during two small segments in a row. So the earlier measurement now stays until a body of at least a quarter of its size replaces it.

**Cost.** A link that becomes slow during a small segment gets one more body, which is reset, before its refusal.

**Open.** A viewer without any large measurement is still refused after loss in two small segments. A slow link gives the same reports, and would get the large body late instead of its refusal, which is a 503 and so the safe answer:
`TestFastLinkWithOutagesInItsOnlyTwoBodiesIsNotRefused`.

**Test.** `TestOnlyTwoSmallBodiesShowASlowLink`, `TestOutagesInTwoSmallBodiesDoNotOutweighALargeOne`.
