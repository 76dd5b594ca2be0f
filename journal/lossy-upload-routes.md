# Parts behind a proxy that keeps choosing a paused node

**Problem.** If half of the requests hang, independently of each other, a publisher of parts dropped segments. Only the oldest part was hedged, after 1 s, and its hedge was
replaced after 2.5, 5 and 10 s. A part is due every 400 ms, so the window fell behind for good. The design had assumed that one hanging request means a failed node, which the next request avoids.

**Rule.** A route is lossy for 30 s after two requests that a hedge has answered while the first attempt was silent. A failover causes only one. On such a route each part gets another
attempt after 400 ms without progress: up to three while it waits for its predecessor, and eight as the oldest. A first attempt that is answered after over 1 s shows a slow cluster, and ends the state.

Virtual time, 300 parts, half of the requests hanging, saves of 20 and 300 ms, one and two URLs:

| Step | Runs with a drop |
|---|---|
| More attempts, with the adaptive hedge delay | Most of 40 |
| A part that was acknowledged with its predecessor no longer counts as a slow save. That had raised the hedge delay to 4 s | 16 of 40 |
| A fixed delay of 400 ms | 60 of 400 |
| The timeout of a hedge doubles once for all eight attempts, and not for each | 2 of 400 |

The two remaining runs have one seed, and drop one segment at the start. Any finite number of attempts can all hang. A run needs about 2.5 requests for a part, where 2 is the floor.

**Failed.** Raising the limit for whole segments as soon as a hedge stalls sent a slow owner ten copies of a segment (`TestUploadInProgressIsNeverAbandoned`). Only parts do that now; segments wait for the two losses.

**A second loss.** After an outage, a segment's first part could be saved just before its deadline, and the next be dropped just after its own. `TestOutageDropsOnlyTheSegmentsWithPartsOlderThanTheBacklog`
failed in 13 of 300 runs for that reason. Each acknowledged part now gives the rest of its segment 5 s, and it failed in none of 1,000.
