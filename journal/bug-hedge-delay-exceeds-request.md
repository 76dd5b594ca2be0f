# A publisher never left a silent owner after a late refusal

**Found by** an independent, model-run test of the [budgets for an overload](save-overload.md), which caused it. With both holders paused, 16 of 100 streams still saved nothing after 85 s, although they had failed over.

**Cause.** A late 503 raised the hedge delay to 6 s, and only an acknowledgement lowered it. With a full backlog each request ends after 5 s, so every one went only to the silent owner.

**Fix.** A delay above 4 s passes to the next request only from one that had a late refusal itself. That alone changed nothing in the reproduction: the hedge went to the silent backup, and the next request began again with both.
So a request that no node has answered also moves its silent nodes to the end of the order. That fixes an older bug too, in which a publisher never got past three silent nodes.

The same test found that two stalls of 1.8 s used up the budget of hedges, so that a later failover took 4 to 5 s. After a prompt upload, the delay without a budget is now 2 s.

**Cost.** One segment can still end before its hedge.

**Tests.** `TestPublisherLeavesASilentOwnerAfterALateRefusal`, `TestPublisherWithAFullBacklogGetsPastThreeSilentNodes`, `TestFailoverIsInTimeAfterTwoShortStalls`.
