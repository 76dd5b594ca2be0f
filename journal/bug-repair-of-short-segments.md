# The repair of short segments from a distant source took over 60 s

**Found by** a model that traced the repair times of `workloads/faults/kill.yaml`. They had been 9.5 to 10.5 s at 376866c, and 7.5 s at 074a7c2.

**That difference did not repeat.** With the same 300 streams and a sixth of the viewers, 074a7c2 and 6c1ed82 ran side by side on four cores. The slowest repair took 9.5 s in all three runs of each.
The full count of viewers was not run again.

**Cause.** The trace showed no failed or refused fetch in the slowest repairs. A server that repairs 64 streams or more had one fetch in flight for each, so the time was a window's
number of segments times the round trip: 55 segments at about 170 ms. The figure therefore depends on which server the lab kills. One stream alone had 16 fetches.
Both limits assumed segments of 2 s, but a window may have 32,000.

**Fix.** A stream may always have one fetch for each 160 segments of its window, so a repair needs at most 160 round trips. A source queues 8,192 fetches instead of 512.

On real processes, a backup lost 64 windows of 480 small segments of 0.5 s, with a round trip of 170 ms. The repair took 85 s before the fix and 22 s after it, in one run each.

**Not built.** A limit from the measured round trip and the time left. A congested path raises both inputs, so it would get more fetches, which lengthen its queue.

**Cost.** More fetches in flight for short segments, with about the bytes of one or two segments of 2 s for each stream. The 160 round trips fit into 55 s up to a round trip of 340 ms.

**Test.** `TestRepairOfShortSegmentsFromADistantSourceEndsInTime`.
