# A competitor replaced a broadcast when the owner paused

**Found by** an independent, model-run test of ingest.

**How it showed.** The publisher waited 3 s for its paused owner. A standby encoder was admitted in that time, in 5 or 6 of 8 streams, and the publisher got 409.

**Cause.** A backup that took over kept the time of its last append, so the owner's silence counted as the publisher's.

**Fix.** The new owner starts that time 6 s after the takeover. That is the longest time for which a node holds an upload.

**Cost.** An encoder that restarts under a new ID during a change of owner gets 503 for up to 6 s longer.

**Test.** `TestCompetitorDoesNotReplaceABroadcastThatWaitsForAPausedOwner`. The reproduction replaced 0 of 8 broadcasts.
