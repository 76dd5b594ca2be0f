# The Go viewer exited at a broadcast without its rendition, and called `OnPart` between calls

**Found by** an independent, model-run test of media. **Fixed.**

**A later broadcast.** The end of a broadcast drops the token, so the next request was a join, which gets 404 for an absent rendition. A viewer that has joined before now repeats it
without the name, and asks for the rendition again with its token. That costs one request.

**`OnPart`.** After a timeout of `ReceiveSegment`, its request stays open in a goroutine, which called `OnPart` at any time. That goroutine now only collects the bytes, and the next caller passes them.
The first `OnPart` of a segment also has the discontinuity that the viewer itself derives, as its `Delivery` has.

**Tests.** `TestViewerJoinsALaterBroadcastThatLacksItsRendition` and `TestOnPartRunsOnlyDuringShortCallsOfReceiveSegment`.
