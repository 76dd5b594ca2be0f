# Independent review of the checkers and the changed fault tests

## Problem

Both checkers were rewritten for the corrected promises, and many fault tests of 1924d69 were changed or deleted with their mechanisms.
A reviewer who wrote none of that compared them with [the promises](../docs/promises.md). Each checker finding has a violating history that
passed before its fix. Deleted viewer tests were run against the new client.

## Violations that the checkers accepted

| Checker | History that passed | Cause |
|---|---|---|
| Lab | A redirect, a 204, and then a segment at the age of 6.9 s | The 6 s after a redirect or refusal continued after the next response |
| Lab | A server redirects to a silent one again and again | Each redirect restarted the 6 s |
| Lab | Running servers send incomplete bodies in turn, with 13.7 s between deliveries | Another server's incomplete body covered its number, also without a fault |
| Lab | A server sends a slow viewer a stale segment after its pause | The resume bound replaced the rule for the instant of a 200 |
| Lab | A save waits while a replica that is no holder is paused | Any touched stream had its saves excused. That is what promise 6 forbids |
| Black box | A Go viewer that keeps the 6 s loses its resumed body, and has it at 7.9 s | The incomplete body covered its number |
| Black box | A marker, a reset, a 204 or a redirect to the same server, and another marker | Any status but 200 validated the lost marker |
| Black box | A server withholds a segment for 2.4 s, and skips the next | The allowance for a slow link's overhead (69bcc3e) included the server's delay |
| Black box | A save is delayed by a 503 or a timeout | Only the last attempt was timed, and only a 201 |

On seven recorded histories with 209 violations, the black-box checker now reports two more, both `order/skipped`.
Five of the lab's fault tests were run with its stricter checker, and pass. The corrections fb57063 and a0d3544 gave no passing violation.

**Still weaker than specified,** by reading:

- The lab times each upload attempt by itself, so a retry hides a delayed save. The lag from the encoder shows it.
- The lab subtracts a viewer's idle time even if that preceded the save.
- A shortage upstream excuses a stale first response in a load process that saw that segment late, because such a wait records no server.
- A stream that the snapshot lacks counts as touched. A fault injected from outside the lab has no snapshot.

## Changed and deleted tests

| Test | Verdict |
|---|---|
| `TestRefusedViewerKeepsAskingTheOnlyLiveRegion` | Its deletion hid a livelock: the policy avoided the last responding node until another answered. Fixed and restored. The bound is 8.4 s, not 2 s, because of the backoff |
| Refusal tokens, refused connections, two crashed regions, a publisher's full queue | Deleted though they still apply. Restored in `client/outage_test.go`, with the 4 s of the backoff and of the resume bound |
| Two paused regions; the last region names a dead server, or redirects to failed regions | **They fail, and are not restored.** Without standbys the resume takes 9.5 s and 9.8 s. The third needs `hops=3`, which the client no longer sends |
| `TestStockViewersMeetEveryDeadline` | **Its replacement is weaker.** `TestViewersOnShapedLinksMeetEveryDeadline` lacks the links of 0.1 and 0.02 times the bitrate, moves, queues, and segments of 1 s and 4 s. With those links it fails, at up to 8.3 s: the next server sends a body instead of a refusal. The likely cause is `maxResetNoticeRate` |
| `TestBacklogOnFullServersIsDeliveredOrMarked` | It accepted any marked skip. Four segments are owed. It now requires three; **with four, one viewer of 16 failed** |
| `TestRegionMapProxiesAndLimits` | It accepted four slots on one server, or none. It now checks each join |
| `TestViewerLimitsItsRequestRate` | The minimum was halved for five cases, and two need that. Restored for the others |
| `TestViewerJoinsOverloadedCluster`, `TestRestoreNeverReusesANumber`, the successors of `TestRolledBackEtcdIsRefused` | As strict or stricter |
| `TestPausedOwnerCannotGiveANumberTwoContents`, existing workloads, the seed and faults of `scripts/test.sh` | Unchanged |
| `TestViewersOutliveTheSourceOfTheirReplica` | Only its setup changed |
| `TestServerDistinguishesSlowStockViewerFromPausedOne` | Rightly deleted: it read slowly from a receive buffer |
| The saturation monitor's thresholds, save pacing, deadline headers and link inference | They test mechanisms that were changed or removed. The deleted ones were judged by name only |
| The `-violation` filter of the ownership scenarios (271c51a) | As strict: the default matches every violation, and each mutant must still show its own |
