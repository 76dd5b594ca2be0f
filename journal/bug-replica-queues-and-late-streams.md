# Three errors in the handling of slow sources

**Found by** a model-run reading of 89eafb0f. Each was reproduced in virtual time, and none on real processes.

| Error | Cause | Fix | Test |
|---|---|---|---|
| After a suspension, a subscriber lost its queued segments. Behind a backlog it got only the newest again, or none | It repeats its subscription to get a proof, and the source ended the first one | A repeated subscription continues the running one | `TestRepeatedSubscriptionKeepsItsQueue` |
| One late stream made its source late for all. With two such sources, the server took its own link to be full | Any overdue segment counted | It does not count if a later save of another stream has arrived in time on the same connection | `TestOneLateStreamDoesNotMakeItsSourceLateForOthers` |
| A fetch waited its whole 4 s for a source that was on time, and never read the window | It asked only whether most sources were late | It waits only for a source that is not on time | `TestFetchReadsTheWindowIfItsSourceIsOnTimeAmongLateOnes` |

A fetch from a late source still waits its whole timeout while most sources are late, because the window's copy would cross the same link.

**Failed:** letting any recent timely segment outweigh a late one. As a full link recovered, its sources became timely one after another, and eight replicas made 12 to 23 source changes, where the test allows 8.
