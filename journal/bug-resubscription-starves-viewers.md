# A returning server's subscriptions starved other streams' viewers

**Found by** an independent, model-run test of the system's limits. A server with 80 copies paused for 6 s. On its return, viewers of other streams at a healthy holder got nothing for 4 to 5 s, and then a gap.

**Cause.** Each subscription was answered with every retained segment, about 420 MB in all. At 256 MiB the link discarded its queue and ended all subscriptions, which moved to the other holder and did the same there.
Every discarded byte had been charged to the egress scheduler, so an idle link started no delivery.

**Fix.** A payload is charged when it is written. The answer to a subscription depends on the link's unsent bytes: above 16 MiB it has only the newest segment, and above 128 MiB none. So subscriptions cannot overflow the queue.
That passed the reproduction once on eight cores, and an independent test then saw it fail 4 of 4 times on three: the source wrote 160 MB in 0.5 s, and no delivery started for 3 s.
So a peer with over 16 MiB in its queue now waits for the link before each write. That passed on eight idle cores, and left 2 and 4 gaps in two runs on busy ones.

**A path that is faster than the capacity** keeps the queue short, so that wait never began. Commit 53eb3ce3 paced a peer by its rate instead, and was undone:
about 20 of 80 joins of cold streams then timed out, because their first segments waited behind other streams' older ones.

On such a path the deficit is not real: the socket has accepted each write, so all but a send buffer of them have left. A peer's charges that the capacity has not yet carried are now limited to 16 MiB and one payload, and no copy is delayed.
For 150 MB at 1 Gbit/s, the deficit falls from 1.2 s to under 150 ms in `TestCatchUpOnAFastPathBuildsNoDeficitAheadOfViewers`. Copies within the capacity are charged in full (`TestCopiesWithinTheCapacityAreChargedInFull`).
During such a burst, a server sends more than its declared capacity.

Dropping the oldest queued messages was considered. It would also drop the newest segment of the first streams, and parts that a later message relies on.

**Cost.** Behind such a backlog, a viewer that needs an older segment waits one round trip for its fetch, and a new replica up to one segment's duration for its first.

**Tests.** `TestBacklogOfAPeerBuildsNoDeficitAheadOfViewers`, `TestSubscriptionsOfAReturningServerNeitherOverflowNorAreChargedUnsent`.
