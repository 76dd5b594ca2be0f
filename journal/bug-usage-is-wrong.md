# Usage counted viewers twice, and called lossy minutes final

**Found by** an independent, model-run test of the site's API. The viewers of a paused or partitioned server were counted there and at their standby. A viewer of `rewind.m3u8` counted nothing after the broadcast's end.
After a crash, a minute had 0 of the delivered bytes, and no flag.

**Causes.** Viewer-seconds were the time of a slot, which outlasts its viewer by 10 s. An ended broadcast counted none, to hide that. And no process recorded that it had stopped without a last save.

**Fix.** Only the time between two signs of a viewer counts: the end of a request, or after the broadcast's end a body of video. A pause of the server and a redirect by a stale replica restart the count at the next video.
So does a position that the slot has not served. A second independent test found that case: viewers that returned across a cut link had 308 s for 219.
A part that is confirmed after its minute has settled counts in the current minute, so a final minute never grows.

A server stores when it last saved, and whether it has stopped cleanly. etcd has the time of each removal and of each start with an empty disk. The minutes that these touch are `incomplete`, and name `lost_servers`.

| Option | Why not |
|---|---|
| Subtract the time after a resume elsewhere | The notice does not cross a partition, and the minute may be final by then |
| Sync each count | A disk write for each delivery, and a lost disk still loses it |
| End the loss 10 s after the last save | A disk may have refused writes for longer, so it lasts until the next start |

**Cost.** Up to one segment's time is omitted where a viewer arrives and leaves. A minute settles after 5 s instead of 2. A crash leaves every minute of the server's absence incomplete. An idle server writes one more file in 10 s.

[Restores and unwritten crashes](bug-usage-forgets-losses.md) were fixed later.

**Still open.** A disk that is cloned under a new ID is not detected.
A viewer that moves while its broadcaster is silent is not counted until the next video: 0 of 21 s in `TestViewerThatMovesWhileItsBroadcasterIsSilentIsCounted`, an expected failure.
A count from the first request was not tried, because a resuming viewer can have requests at two servers, which would both count it.

**Tests.** `TestViewerSecondsEndWithTheViewersLastRequest`, `TestOnlyMinutesFromTheLastSaveBeforeACrashAreLossy`, `TestSettledMinuteDoesNotGrow`, `TestUsageNamesEachServerWhoseShareMayBeLost`.
