# A viewer could join the bytes of two renditions

**Found by** an independent, model-run test of renditions. **Fixed.**

**How it showed.** A full server streamed 360p to a request for 1080p. The continuation had the same `rendition` and a raised `offset`, the rise now fitted, and the rest was 1080p.

**Cause.** Nothing in a request said which rendition its `offset` counted.

**Fix.** The token has the rendition of its response, in four unused bits, and any server ignores an offset of another. The slot's memory would have covered only one server.

**Cost.** Such a segment is sent again from its first byte. Earlier tokens stay valid.

**Tests.** `TestOffsetCountsOnlyInTheRenditionOfTheToken`. `TestLargestAfterGetsAResponse` covers a panic in the same function, where `after` + 1 wrapped to the number of no open segment.
The upload index 2^64-1, whose successor wraps likewise, gets 400 (`TestLargestIndexIsRejected`).
