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

**A regression that remains.** An independent, model-run test of delivery paused both holders for 3.3 to 3.8 s. The viewers then leave for servers that have no source either: up to 158 of 250 got 503 and skipped, with refusals in 3 of 5 runs.
Before, they stayed and got no refusal. The fix stays, because this needs two faults and the earlier bug only one. It has no test.
