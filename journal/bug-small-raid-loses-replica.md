# A small raid loses a replica while it grows

**Found by** the simulator, in [`hosting-rule.md`](hosting-rule.md). **Fixed.**

**Cause.** An entry server served a viewer from a replica that drained from its start, unless the audience was known to grow. In the traced runs, the region had 2 to 6 viewers then, 2 to 5 s into the raid.

**Fix.** Only the planner drains such a replica, after `ShrinkDelay`. No threshold could do, because a raid's first viewer looks like any other. The detector of slow growth is gone, with its test.

| Simulated | Before | After |
|---|---|---|
| Runs of `raid-regional` with a reversal, at scales 0.005 and 0.01, seeds 1 to 12 | 8 of 24 | 0 of 24 |
| `raid-click` at 0.25: background join p50; p99, ms | 217; 370 | 220; 371 |
| Its raid join p99; p99.9, ms | 217; 232 | 217; 279 |
| Its moved viewers | 18,889 | 5,650 |

**Cost.** Each such replica now takes the 8 credits of a lasting one instead of 1, so more joins of small streams are redirected. The full scale was not run.

**Tests.** `TestSmallRaidRemovesNoReplicaWhileItGrows`. `TestSlowlyGrowingAudienceLosesNoReplica` no longer exempts its first ten viewers. Three tests described the old rule, and now wait for the new one:

- `TestViewerOfASmallStreamIsServedAtItsEntryAndThenMoved` and `TestEntryServersPackSingleViewersAndHostARaid` required the packing before `ShrinkDelay`, which was the bug. They still require one server afterwards.
- `TestEntryServerWithoutMoveCreditsRedirects` waits 11 minutes instead of 2, since its server earns one credit in 80 s. Its lookups are now further apart than an unused replica lasts.
