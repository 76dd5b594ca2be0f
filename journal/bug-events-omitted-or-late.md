# Events were omitted, outdated or stuck at one sender

**Found by** independent, model-run tests of the site's API.

| How it showed | Cause | Fix |
|---|---|---|
| A takedown canceled a raid without `raid.canceled` | It only deleted the key | A nested transaction adds the event if the key exists |
| After a restore, a start of the previous feed followed `feed.reset` | A sender without etcd kept retrying | A request needs a read of the webhook's state from the last 3 s |
| No event arrived in 100 s while only the sender lacked a route to the receiver | A standby waited for a lost lease | The sender stores an event that has failed for 2 s. A standby tries it, and takes over if it is acknowledged |
| `bitlark streams --top` printed an unconfirmed empty list without a warning | It read the mark only from the elements | It reads those of the page too |
| `FollowEvents` waited for a paused first node on each page | Each call began at the first URL | It stays with a node until that fails |

**Rejected.** The sender could resign after failures. An event that the receiver always refuses would then move the webhook between nodes without end, and each move repeats up to 1,000 events.

**Cost.** A sender without etcd no longer finishes its page. A standby reads etcd every 2.5 s, and repeats a failing event up to once a minute. A takeover repeats the page.
A route that drops packets shows only after the request's timeout of 15 s.

**Tests.** `TestEachChangeOfAStreamHasItsEvents`, `TestSenderWithoutEtcdSendsNoEventAfterTheResetOfARestore`, `TestStandbyReplacesASenderWithoutARoute`,
`TestEventThatTheReceiverRefusesCausesNoTakeover`, `TestEmptyTopListWarnsThatItIsUnconfirmed`, `TestFollowEventsStaysWithTheNodeThatAnswers`.
