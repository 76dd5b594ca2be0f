# A takedown started its raid, and the Go viewer followed canceled raids

**Found by** independent, model-run tests of access control and of the clients. In 43 of 50 takedowns, viewers got a 410 that told them to follow the raid at once.

| Cause | Fix |
|---|---|
| The takedown and the raid's deletion reach a server through two watches, and the end of a source ends the countdown | A replica that a takedown has ended announces no raid |
| The Go viewer kept a raid after a 404, 410 or 403 without the headers, and started it early | It follows early only if that 404 or 410 names the raid |
| After a refusal it ignored the target's name for as long as any raid named it | `Bitlark-Raid-Id` identifies the announcement. A positive delay could not: the default delay is 0 |

A target that answered only `stale-replica` also kept followers from their source. They now return to the source after each refusal.

**Tests.** `TestTakedownStartsNoRaid`, `TestEndWithoutNoticeCancelsRaid`, `TestViewerFollowsNewAnnouncementOfRefusedTarget`, `TestFollowerWatchesSourceWhileTargetIsStale`.
One case of `TestViewerFollowsRaid` ended its source without the headers, which no server does for a raid that still holds. It now has them.
