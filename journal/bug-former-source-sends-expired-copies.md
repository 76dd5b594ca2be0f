# A former source sent its whole queue

**Found by** a model's review of the design. It was not reproduced on real processes.

**Cause.** On a full link a segment is late, so its replica changes source, and the new one sends the missing segments. The former source's queue had no deadline.
It sent the same segments, however old, until the queue was empty or overflowed at 256 MiB, which ends all subscriptions of the pair.

**Fix.** A whole segment that has waited 6 s in the queue is dropped, if a later one is queued or the subscription has ended. No live viewer may get it by then, and a replica fetches one that it still needs.

| Option | Why not |
|---|---|
| Drop a subscription's queue when it ends | If all sources are 2 to 3.5 s late, each change would drop the segment that was about to arrive |
| Count arriving bytes as progress | A source whose own link is full would be replaced later, and that is the case in which a change helps |

**Left open.** A segment that was 1.5 to 6 s late was still sent by both sources, and parts never expired. [A later fix](bug-source-changes-sustain-full-link.md) replaced this rule.

**Cost.** One allocation for each copy.

**Test.** `TestQueueDropsOnlyExpiredSegmentsThatNoSubscriptionNeeds`.
