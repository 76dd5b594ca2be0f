# The lab counted true 404s as errors, and false ones as no violation

**Found by** an independent, model-run test of the lab: "watch a running broadcast: 404" occurred 88 times in the full-size run, and twice with random faults.

**Cause.** The load generator took a broadcast as running from its scheduled start. The product starts it with its first save. Repeated at scale 0.005
with a recorded history, both 404s arrived in the warm-up, 0.67 and 0.50 s before their stream's first acknowledgement. The error was also no violation,
and the checker ignored the 404 of a join, so a false one would have passed.

The full-size run kept no exchanges, so its 88 cannot be decided singly. Its summaries show no 404 for an admitted viewer.
Its progress lines have the error only in the warm-up and within 6 s of the partition's end, and some first saves never succeeded.

**Fix.** The history keeps every 404 of a viewer. One that lies between two saves of one broadcast violates `order/false-end`, which no fault excuses.
The load generator counts a retry. A 404 after the last acknowledged save is taken as true, even if the publisher has only stalled.

A run with broadcasts of 40 s, viewers of 20 s, 30% HLS players and random faults every 4 s had 355 404s: 4 before the first save, 351 after the last, and none between.
It showed a second mistake: a player that had lost its server, and opened the entry again after the end, counted as dropped by that 404.
An entry has no position, so only the new rule applies to it.

**Tests.** `TestOfflineAnswerIsFalseOnlyBetweenSavesOfOneBroadcast`, `TestPlayerThatJoinsAgainAfterTheEndIsNotDropped`.

**Cost.** One record in the summary for each 404.

## A false 410 for a join or an HLS entry

An independent, model-run [review](fourth-review-of-changed-tests.md) scripted both between two saves of one broadcast, and got no violation: the history checked a 410 only against an admitted viewer's position.
The rule for a 404 now also covers a 410 for an HLS entry, or for a request without a position. A viewer with a position may come from an earlier broadcast, so its rule is unchanged.
A run with a partition, a kill, broadcasts of 40 s and 30% HLS players had no violation. The report now counts these answers, and those before their stream's first save.

**Tests.** The cases with 410 of `TestOfflineAnswerIsFalseOnlyBetweenSavesOfOneBroadcast`, `TestGoneIsCheckedForTheEntryOfAnAdmittedPlayer`, `TestGoneAfterAnEarlierBroadcastIsTrue` and `TestOfflineAnswersBeforeTheFirstSaveAreCounted`.
