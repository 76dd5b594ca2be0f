# Unanswered fetches on links of 2 Mbit/s

**Found by** an independent, model-run check of the history: 327 fetches ended without a 200. Traced to the load, and not changed.

The same load generator ran for 300 s against nine servers of 2 Mbit/s, with seed 1007 and single faults. Viewers filled the fleet.

| Build | Fetches a second | Their share of all links, at one hop | Without a 200 |
|---|---|---|---|
| 074a7c2 | 23 | 16% | 508 |
| 376866c | 23 | 16% | 553 |
| 2f5f8cd | 6 | 4% | 0 |

Admission keeps [at most 10% of a link](../docs/design/capacity.md#repair-time) for fetches, and most fetches cross two links. The excess got 503 with `Retry-After`.

At 376866c, 39 of 22,517 answers took over 2.8 s, and none over 3.6 s. Each was at a paused server, or at a directory node while a server paused or died.
