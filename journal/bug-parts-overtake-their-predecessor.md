# A drain closed viewers of parts at other servers

**Found by** an independent, model-run check of recorded requests. **Fixed.**

**How it showed.** At a handover between distant regions, streamed responses ended without their last chunk, playlists withdrew listed parts, and viewers skipped a fresh segment.

**Cause.** A new holder has missed the first parts of the open segment, so it publishes the next number before that one is whole. Replicas took the higher number for an abandonment.
The fetch of the missing segment counted as a repeat, because the streamed response had claimed it.

**Fix.** Only a `PreviousNumber` below the open segment abandons it. Otherwise the replica fetches that segment, and exposes the later parts after it.
A streamed response whose segment a whole one has overtaken fetches its rest, and so does the next request, for up to 2 s.
A first fix kept the 0.4 s of other fetches, and still skipped the segment in 2 of 4 runs with regions 120 ms apart.

A later independent, model-run test found a remainder: the next request waited only if the later segment had parts too. With a whole upload behind the open segment,
its script had 4 and 2 skips in two runs. A viewer that has the first parts of the missing segment now waits whatever follows, and four runs had no skip in 47,332 deliveries.

**Cost.** The first parts after a handover wait for one read of the window.

**Tests.** `TestStreamedResponseOutlastsALaterNumberThatOvertakesItsSegment`, `TestViewerWaitsForASegmentThatALaterOneHasOvertaken`,
`TestViewerOfPartsGetsTheRestOfASegmentThatAWholeUploadHasOvertaken` and `TestPartsThatOvertakeTheOpenSegmentFollowItsEnd`.
