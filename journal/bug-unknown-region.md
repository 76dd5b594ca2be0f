# An unknown region blocked a drain and passed the admission hold

**Found by** a model-run review. One viewer with `region=%FF` kept a drain from ending, and five got 81 of 200 other viewers dropped.

**Cause.** The slot kept the raw value. It is not UTF-8, so encoding failed for each batch of lookups that contained it. The admission hold was looked up under the raw name too.

**Fix.** A session uses the viewer's region only if the roster has it, and otherwise the server's. That covers the live endpoint and HLS. No other
string of a lookup comes from a client without validation or a signature.

**Test.** `TestUnknownRegionIsTheServersOwn`.
