# A rolling restart concentrated streams on one server

**Found by** an independent, model-run test of stream ownership. Twelve servers in two regions held 240 streams, and restarted one at a time. One server then held up to 111 streams, with a mean of 40, and another none. Without restarts, the maximum was 48. The disk rule allows twice the mean. Bytes were not measured.

**Causes.** `rankBackups` rotated a fixed list and ignored load, so all streams that skip a server chose its successor. The same gave one server most [repairs of a crash](bug-repair-outruns-its-receiver.md).
And a restarted server stayed suspected for 10 s, because nobody pings it. A model of the restarts lacked that cause; a test with real drains showed it.

**Fix.** A holder's `Prepared` says how many streams it shares with each server. The coordinator, which in a drain is not the next owner, sorts that owner's candidates by those counts.
Each of its own recent choices counts as four streams, so an empty server gets more of the next failure's streams, but not all. A new process in the roster ends a suspicion for this choice.
New broadcasts keep the hash, and a failover needs no further round trip.

| Version | Most streams on one server, of a mean of 40 | Repairs of 20 at five survivors |
|---|---|---|
| A hash of stream and server. **Not built:** an even division gives the last server of six 40 × 1.2⁵ | 100, computed | |
| Counts, with restarted servers suspected. **Failed** | 82 at the ninth restart | At most 5 |
| **Counts, and no such suspicion** | 72 | At most 5 |
| The same, without a rule for ties at a load of 0. **Failed** | | 3, 4, 6, 2, 5 |

Among equals, the region of the replaced server is last, because all of its partners have the same candidates there. That rule first applied to a single stream too, where it spreads nothing.
It then changed one backup in seed 19 of `TestOverloadStartsNoTakeoverStorm`, which had three failovers instead of at most two. So that limit depends on the pairs that a seed draws.

**Limits.** Each owner balances only its own partners, so owners with one or two affected streams each still choose independently. Counts ignore bitrates. Nothing moves streams to an empty server without a cause.

**Cost.** `Prepared` has one entry for each partner, and a server that answers one counts its streams at most once in each tick.

**Tests.** `TestRollingRestartLeavesNoServerAboveTwiceTheMeanStreamCount`, which now drains and restarts real services instead of a model, and `TestRepairsAfterACrashSpreadOverTheSurvivors`.
