# A refused fetch pins its segment

**Problem.** During a repair, window fetches get as little as 1% of the link. A client near the end of the window got 503 until the segment had expired, after one crash.
[Three estimates](bug-fetches-expire-in-repair-of-many-streams.md) of what a repair really needs had each traded that loss against a late repair.

**Rule.** The node that fails a fetch tells the stream's servers, which keep that number and all later ones for 25 s, up to twice the retention.
One node reports a segment at most every 2 s, so a retry within 20 s finds it. The estimate (`computeExpiringRepairBps`) and its three tests are deleted: a wrong share now only costs time.

| Option | Verdict |
|---|---|
| The holder extends the retention when its own link refuses | Misses the link and the memory of the entry server, an HLS session without a slot, and a directory node at its limit. A refusing backup also follows its owner's expiry |
| Every fetch extends it | A client that polls a segment would never see it expire |
| Move `expiresAt` with `postponeExpiry` | Listings carry that time, so a segment would return to the rewind playlist |
| One pin for the lowest number of a stream | A client that asks for an expired number during a failover would keep a full disk from emptying |
| **Pins beside the expiry times, sent by whichever node answers the client** | Chosen |

Only the last was built. The others were rejected by reading.

**Simulated** in virtual time, with real services and links of 1 Mbit/s. Clients fetch 290 s behind for 30 s after the backup loses its disk, and repeat each 503.

| Windows | Fetches | Ended in 410 without pins | With pins |
|---|---|---|---|
| 54 s of the link | 60 | 28 | 0 |
| 47 s of the link | 78 | 22 | 0 |

Both columns give fetches what the whole required rate leaves, as the product now does. The two former expected failures checked a share of the link, or 15 s of refusals at the scheduler.
Their replacements, `TestRepairThatNeedsTheWholeLinkLetsNoFetchExpire` and `TestRepairOfManyFullWindowsLetsNoFetchExpire`, check the client's final status.

**Cost.** Fetches lose the share of the segments that expire during a repair, 6 to 17% of its rate by the deleted estimate, so more get 503 first. A stream whose fetches are refused for five minutes doubles its disk use,
and a repair copies pinned segments too, last. A client that cancels its request pins nothing. A node reports 8,192 distinct segments in 2 s at most.
A 503 of an access or takedown check pins nothing, since that request is not known to be permitted.
