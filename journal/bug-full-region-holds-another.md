# One full server stopped the joins of an idle region

**Found by** an independent, model-run test of delivery. One request a second with a token, `hops=3` and `region=b` at a full server of region a got 30 of 30 joins in b refused.

**Cause.** The guard against this tested the server's region, but the hold went to the region that the client had named.

**Fix.** Such a refusal holds the viewer's region only if its summary offers no server with ample capacity. The server's own region is held as before.

**Test.** `TestRefusalInFullRegionHoldsNoRegionWithRoom`.
