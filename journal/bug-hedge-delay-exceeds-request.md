# A publisher never left a silent owner after a late refusal

**Found by** an independent, model-run test of the [budgets for an overload](save-overload.md), which caused it. With both holders paused, 16 of 100 streams still saved nothing after 85 s, although they had failed over.

**Cause.** A late 503 raised the hedge delay to 6 s, and only an acknowledgement lowered it. With a full backlog each request ends after 5 s, so every one went only to the silent owner.

**Fix.** A delay above 4 s passes to the next request only from one that had a late refusal itself.

**Cost.** One segment can still end before its hedge.

**Test.** `TestPublisherLeavesASilentOwnerAfterALateRefusal`.
