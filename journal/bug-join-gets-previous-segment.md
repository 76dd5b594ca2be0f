# A join could get the previous segment

**Found by** an independent, model-run test: 7 of 50 joins at a third server, directly after the acknowledgement of a 1.5 MB segment, got its predecessor.
The newest segment followed in the next response, within the 6 s.

**Cause.** An acknowledgement does not wait for replicas, and a first body needed only a proof that was younger than 2.5 s.

**Fix.** A first body waits for the answer to a [query](../internal/replica/doc.go), and then for the segment that it names.

| Option | Verdict |
|---|---|
| Wait for the next periodic proof | It adds up to 0.5 s to the path. It remains the fallback for a lost query and for servers of 074a7c2 |
| One query at a time for each replica | Not built. A request would wait for the running query and then its own, which doubles at each hop. Queries overlap instead, 5 ms apart |
| Let the first origin answer alone | Not built. It saves the round trip between the holders, but a replaced origin would answer wrongly until its proof is 2.5 s old |
| Make the answer a proof | Not built. Proofs depend on the ownership protocol's checks, and an answer must not loosen the 6 s |

**Cost.** Measured with `raid-click` for 24 s at scale 0.002, plain transport, three servers in three regions, one run each:

| | Before | After |
|---|---|---|
| Raid join p50, p99 | 198, 203 ms | 330, 426 ms |
| Background join p50, p99 | 198, 207 ms | 342, 433 ms |
| Control traffic of a server | 16 kB/s | 22 kB/s |

Without TLS a response after 400 ms is overdue, so 282 attempts of that run timed out and were hedged. None was refused. While no holder answers and no proof arrives, as in a takeover,
joins and switches wait and may get 503 `stale-replica`. They had been served for the first 2.5 s. HLS joins start behind the newest segment, and send no query.

**Tests.** `TestJoinGetsTheNewestAcknowledgedSegment`, `TestQueryFindsASegmentThatIsInTransit`, `TestConcurrentRequestsShareQueries`, `TestReplacedOriginGivesNoOutdatedAnswer`.
