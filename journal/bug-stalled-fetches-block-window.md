# One client that did not read its responses blocked every window fetch of a server

**Found by** an independent, model-run test of ingest. One address requested 260 segments of 400 kB at each server and read nothing. Every other fetch got 503.

**Cause.** Each segment kept 1/256 of the fetch memory, whatever its size, for up to the 60 s of its write timeout. Nothing was evicted.

**Fix.** A segment keeps only its real size. That alone would pass the reproduction, but 1,400 such segments fill the memory again. So the memory is also accounted by client
address. At the limit, the oldest fetch of an address that uses more than the requester is closed. Behind a proxy or a directory node, or against many
addresses, that rule finds nobody; then the oldest fetch yields if it has taken over 7.5 s.

**Cost.** While the memory is full, a slow client can lose its connection in the middle of a body. A client that shares the requester's address, and opens
enough stalled fetches to fill the memory within every 7.5 s, still competes with it for each free place.

**Tests.** `TestStalledFetchesBlockNoOtherFetch` in `internal/ingest`, and `TestAbortRequestEndsABlockedWrite` in `internal/httpserver`.
