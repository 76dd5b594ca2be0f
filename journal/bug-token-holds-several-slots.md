# One token held several slots, and an expired one kept its rank (partly open)

**Found by** independent, model-run tests of delivery. The case of a stopped server was already in [token-replay.md](token-replay.md).

| Trigger | Cause | Fix |
|---|---|---|
| The token returns to its own server with `hops=3` | The new slot deleted the forward, and nobody told its target | A forward stays until a slot is committed, and its target is told then |
| The token's server is down | Only that server arbitrated | A second server, chosen by the viewer ID, hears of each resume too |
| A token of 45 s at a server that has just restarted | Every start counted as an outage of 5 minutes | A server records every 5 s that it runs, and counts the outage from there |

Ending the assumed outage when the roster shows an older node was rejected. Leases outlast a fast restart of the whole cluster, and a viewer that backs off
may not reach a running directory node within 30 s. A directory node has no disk, so it still assumes 5 minutes.

**Cost.** One more message for each resume, and one small synced write every 5 s on each server. 074a7c2 ignores the new file.

**Open.** Refusals renew a copy of an old token without end, while its forward lasts 30 s. The copy can then take one more slot, as a displaced viewer.
Bounding the renewals would cost real viewers their priority in a long shortage. Refreshing each forward for as long as the slot lives needs a periodic message
for every viewer that has changed servers, along the whole chain of its former ones. That was not built, because it is incomplete: a client that lets its newest slot expire ends the refreshes,
and still has two valid tokens. Only one authority for each viewer, with state on the path of every resume, would close that.

**Tests.** `TestTokenAtHopLimitLeavesOneSlot`, `TestTokenOfAStoppedServerIsOneSlot`, `TestRestartedNodeAcceptsOnlyTokensThatWereValidWhenItStopped`.
`TestTokenThatRefusalsKeepValidIsOneSlot` is an expected failure.
