# An owner whose large packets were dropped kept its stream

**Found by** an independent, model-run test of ingest, as a lead.

**How it showed.** With packets of over 1,200 bytes to the owner dropped for 35 s, a stream saved nothing for that time.

**Cause.** The owner answered every ping, and got no upload. Only the servers that forwarded uploads could see the fault.

**Fix.** An owner answers each request within 4.5 s. A server that has waited longer tells the backup, which starts a failover if its next segment is that late too, at most once a minute.
That condition keeps an owner that gets long segments slowly. A server that lacks CPU time reports nothing.

Measured on nine servers on one machine, as the longest time between two segments, in one run each:

| Dropped | `bitlark publish` | ffmpeg | A client that only repeats |
|---|---|---|---|
| To the owner, before the fix | 36.4 s | 36.5 s | 35.4 s |
| To the owner | 10.9 s | 17.8 s | 15.3 s |
| From the owner | 10.3 s | 14.6 s | 10.8 s |

**Cost.** A link on which an upload suddenly takes 4.5 s longer than the one before causes a failover. A backup of 074a7c2 ignores the report.

**Tests.** `TestOwnerThatGetsNoLargePacketsIsReplaced` and `TestOwnerThatGetsLongSegmentsSlowlyKeepsItsStream`.

## A region that cannot reach a running owner

This was a further lead. Four regions each had a server and a directory node. One region lost its packets to the holders for 30 s, and a client repeated its uploads at that region's directory node, in one run each.

| Unreachable | Result |
|---|---|
| The owner | One 503, and saves again after 10.7 s |
| Both holders | Every upload got 503 after 6 s |

The second case is not changed. No node relays an upload through a third region, so the client must try another node, such as one of its `upload_urls`.
