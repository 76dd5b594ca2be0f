# A returning server's subscriptions starved other streams' viewers

**Found by** an independent, model-run test of the system's limits. A server with 80 copies paused for 6 s. On its return, viewers of other streams at a healthy holder got nothing for 4 to 5 s, and then a gap.

**Cause.** Each subscription was answered with every retained segment, about 420 MB in all. At 256 MiB the link discarded its queue and ended all subscriptions, which moved to the other holder and did the same there.
Every discarded byte had been charged to the egress scheduler, so an idle link started no delivery.

**Fix.** A payload is charged when it is written. The answer to a subscription depends on the link's unsent bytes: above 16 MiB it has only the newest segment, and above 128 MiB none. So subscriptions cannot overflow the queue.
That passed the reproduction once on eight cores, and an independent test then saw it fail 4 of 4 times on three: the source wrote 160 MB in 0.5 s, and no delivery started for 3 s.
So a peer that is 16 MiB ahead of half the server's capacity now waits for the link before each write. A first version chose those peers by their queue, which a path faster than the capacity keeps short. It left 2 to 4 gaps on busy cores.

Dropping the oldest queued messages was considered. It would also drop the newest segment of the first streams, and parts that a later message relies on.

**Cost.** Behind such a backlog, a viewer that needs an older segment waits one round trip for its fetch, and a new replica up to one segment's duration for its first.

**Tests.** `TestBacklogOfAPeerBuildsNoDeficitAheadOfViewers`, `TestSubscriptionsOfAReturningServerNeitherOverflowNorAreChargedUnsent`.
