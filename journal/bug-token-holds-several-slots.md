# One token held several slots, and an expired one kept its rank

**Found by** independent, model-run tests of delivery. The case of a stopped server was already in [token-replay.md](token-replay.md).

| Trigger | Cause | Fix |
|---|---|---|
| The token returns to its own server with `hops=3` | The new slot deleted the forward, and nobody told its target | A forward stays until a slot is committed, and its target is told then |
| The token's server is down | Only that server arbitrated | Two arbiters, chosen by the viewer ID, hear of each resume |
| Refusals, lookups or steering manifests keep a copy of an old token valid | Forwards last 30 s, and the former arbiter depended on the token's server | Every slot is registered with the arbiters every 10 s, and the older of two ends |
| A token of 45 s at a server that has just restarted | Every start counted as an outage of 5 minutes | A server records every 5 s that it runs, and counts the outage from there |

Ending the assumed outage when the roster shows an older node was rejected. Leases outlast a fast restart of the whole cluster, and a viewer that backs off
may not reach a running directory node within 30 s. A directory node has no disk, so it still assumes 5 minutes.

**Rejected for the copy.** Bounding the renewals would cost real viewers their priority in a long shortage. Refreshing the forwards along the chain of former servers is incomplete: a
client that lets its newest slot expire still has two valid tokens. The arbiters must follow from the only thing that all tokens share, the viewer ID. Hashing it over the whole fleet would connect
every server with every other, so 12 bits of a new ID name the region of its join. Any other ID takes the region with the nearest hash. The token's format is unchanged.

**A regression of the first version.** Arbiters ended the older slot themselves, and dated each by the age in its message. An independent, model-run test paused an idle arbiter during a drain: queued
messages made ended slots look young, and 7 to 20 of 110 HLS players lost their only slot and were forwarded in a cycle for good. With two concurrent resumes, the token's server and the arbiters
disagreed, and 15 of 60 sessions looped. Now no third server's word ends a committed slot. It only makes the two servers compare ranks, which are wall-clock times that never change in transit.
A server that forwards a request also tells the target, which deletes a forward that leads back, or names its own target, so that any cycle shrinks. No request waits for an arbiter.

The reproduction of the copy counts slots once, a second after it, and so often counts the reservation of a planned move. A version that follows both links for eight requests each found one slot in 5 of 5 runs, and two at 9a9aa73.

**Cost.** Up to six messages for each resume or move, one for each forwarded request, about 60 bytes for each slot in 10 s, and two records for each viewer. One small synced write every 5 s on each server.
074a7c2 ignores the new file and messages, so its servers neither register nor arbitrate during an upgrade.

**Tests.** `TestTokenAtHopLimitLeavesOneSlot`, `TestTokenOfAStoppedServerIsOneSlot`, `TestRestartedNodeAcceptsOnlyTokensThatWereValidWhenItStopped`,
`TestTokenThatRefusalsKeepValidIsOneSlot`, `TestTokensThatNameDifferentServersAreOneSlot`, `TestOlderSlotEndsAfterArbitersHaveLostTheirRecords`,
`TestRegistrationOfAnEndedSlotDoesNotEndTheViewersOnlyOne`, `TestConcurrentResumesLeaveOneSlot`, `TestForwardsFormNoLastingCycle`.
