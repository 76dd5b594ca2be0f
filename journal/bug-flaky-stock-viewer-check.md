# The check of stock viewers ignored a valid marker

**Found by** repeated runs of `TestStockViewersMeetEveryDeadline` with the race detector.

**How it showed.** Seed 28 failed in 5 of 43 runs at 557202e: segment 8 was "settled" at an age of 6.6 s. The servers' own random choices are not seeded, so the runs differ.

**Cause.** The check was wrong. After a restart of its server, a slow viewer began segment 7, lost that body, and got segment 9 in time with the marker `7-8`.
[That marker counts](../docs/promises.md#4-freshness). The check accepts one marker between two complete bodies, and took the first response after a fault for that marker even if it had none.

**Fix.** That response counts as the marker only if it has one, or answers a join. Limits, seeds and workload are unchanged.

**Test.** Seed 28 then passed 120 of 120 runs with the race detector.

**Cost.** None.
