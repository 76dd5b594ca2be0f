# The budget of redirects refused viewers on an idle network

**Found by** an independent, model-run test of the [budget](packet-queue-recovery.md), which caused it. A server with 600 viewers lost its path to both holders, but not to the directory nodes.

**Cause.** All viewers were due at the same age of the proof. A burst of 100 passed, and the others returned in bursts, because hints are whole seconds. The evacuation took about 5 s instead of 2.

**Fix.** If the replicas that hear from no source have more viewers than the burst, their release is spread from 2.75 to 4.5 s, as in an isolated region. That is the budget's rate.
The budget itself is unchanged, and the rule is off behind a queue and without CPU time.

| Real processes, two runs each | Refusals | Skipped segments |
|---|---|---|
| `03ac1ae5` | 0 | 450 |
| With the budget | About 700 | About 1,470 |
| **With the spread** | 0; 0 | 58; 59 |

| Not built | Why |
|---|---|
| Holding a request until its token is due | The last redirect would leave at a proof age of 6 s, and a request may be held for only 2.1 s |
| Spreading the release of every stale replica | In a slow takeover of a popular stream, all of its servers would exchange viewers. Their sources still answer, which tells the cases apart |

**Cost.** If such a replica finds a source between 2.75 and 4.5 s, some of its viewers have moved needlessly. If a source answers without a proof for 4.5 s, the viewers beyond the budget are still refused,
since the stream's other replicas are probably stale too. So are those of a holder that is cut off from its partner, but not from the directory nodes.

**Tests.** `TestServerWithoutSourcesRedirectsItsViewersOnAnIdleNetwork` and `TestOnlyAReplicaThatHearsNoSourceHasLostThem`. The former sent all requests after 4.5 s. Its viewers now poll throughout, as real ones do.

## A stall of both holders

An independent, model-run test of delivery paused both holders for 3.3 to 3.8 s. The spread then sent viewers to servers that had no source either, and many were refused. Before the spread they stayed.

| Cause | Fix |
|---|---|
| The target started a replica, got an outdated first proof as the holders resumed, and refused at once | A resume from a stale replica waits for the next proof, for its whole hold |
| If the directory had no target, the server refused a viewer whose proof was still valid | Before 4.5 s, a viewer without a target or a token of the budget stays |
| The budget followed the server's viewer count, so it shrank as viewers left, and refused the last ones. The test's viewers had never resumed | It stays constant during an early release |

| Real processes, one run for each figure | Refusals before | After |
|---|---|---|
| 250 viewers, five servers in one region, both holders paused for 3.5 s | 158 | 0. Also 0 for 3.8 s |
| The same in three regions of two servers | 51 | 0. Also 0 for 3.3 s |
| 600 viewers whose server is cut off from both holders | 35; 39 | 0; 0. With only the first two fixes 8; 13; 30 |

**Not built:** releasing early only if the directory knows a current replica. It has no such evidence for a region's only replica of a distant stream.

**Cost.** In such a stall, 50 to 90% of the viewers still change servers needlessly. In three regions, 7 and 29 of them skipped a segment, with a marker. A second stale replica refuses up to 2.1 s later than before.

**A regression.** That longer wait also applied after a stale standby, whose viewer had already spent 2.9 s on its silent server. An independent, model-run test of operations paused both holders and then a third server:
15 of 15 viewers got their refusal 5.41 s after the last byte, where 4 s are promised. A standby now sets `stale=2`, and its target waits only as for any resume, also for a starting replica's first proof, and deducts 1 s from `Prefer: wait`.
The refusal now comes after 3.31 s. With 750 viewers, stalls of 3.5 and 3.8 s still caused no refusal (one run each).
The cost: a target that needs over 0.6 s for that proof refuses once. Tests: `TestResumeAfterAStaleStandbyIsRefusedWithinItsAllowance`, `TestStartingReplicaWaitsForTheWholeHoldOnlyAfterTheViewersOwnServer`.

The count of viewers without sources also took each replica's lock under that of the slots, which every resume needs. It now takes them afterwards.

**Tests.** `TestStallOfBothHoldersRefusesNoViewer`, `TestBudgetDoesNotShrinkAsReleasedViewersLeave`, `TestViewersWithoutSourcesAreCountedOutsideTheLockOfTheSlots`.

HLS redirects always had `stale=1`, because two booleans held these three states. `delivery.StaleOrigin` now holds them for both protocols.
That changes no timing: the shorter wait applies only to a request with `after`, which an HLS player never has.
