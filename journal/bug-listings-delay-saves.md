# Window listings without a key delayed the saves of other streams

**Found by** an independent, model-run test of hostile input. One stream had 7,500 segments in eight renditions, and 30 clients each listed it once a second
with an invented rendition name. 15 of 25 uploads of other streams took over 2 s, and up to 3.4 s.

**Cause.** A server shared listings only among equal names, and each listing scanned the window as one event of the holder's node, without any budget.
Eight valid names, or enough servers, had the same effect, so a fix of the names alone would not do.

**Fix.**

- A holder gives listings a quarter of its node's time, in equal shares for the streams that ask for more. It skips a listing whose request has ended.
- The requests that wait for one rendition share a listing. Without that, the budget would serve the servers of a raid one by one.
- A server makes listings for at most eight names of a stream at once. A further name gets the listing of the default rendition, unless that shows the name.
  Such a listing is not `complete`, because the name may belong to a broadcast whose default rendition has no whole segment yet.
- A listing repeats no list of renditions, which had up to 1.5 kB for each segment.

One queue for all listings was rejected by calculation: a short listing would wait for several long ones and their pauses, beyond its timeout of 1 s.

**Result, two runs.** The slowest of 96 uploads took 0.06 and 0.19 s. 18 of 240 and 21 of 224 listings got 503.

**Limits.** One listing is still one event, and a flood of a stream with a huge window competes with that stream's own recorders and HLS joins.

**Tests.** `TestLongListingsLeaveTimeToSavesAndOtherListings`, `TestWaitingRequestsShareAListingThatBeginsAfterThem`, `TestHolderListsNothingForAnEndedRequest`, `TestInventedSelectorsCauseABoundedNumberOfListings`.
