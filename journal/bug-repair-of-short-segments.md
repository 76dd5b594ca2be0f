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

**Cost.** More fetches in flight for short segments, with about the bytes of one or two segments of 2 s for each stream.

## Longer paths

A model's review noted that 160 round trips exceed 55 s above a round trip of 340 ms. In virtual time, 64 windows at 600 ms had 6,208 of 10,112 segments after 60 s.

The first fix used only as many round trips as fit into 48 s. That holds on an idle link.

**Behind large segments.** An independent, model-run test mixed 16 streams of large segments, for 40 s of the link, with 64 of small ones, at a round trip of 170 ms. Each small fetch waited behind the large ones, so
most of the 160 round trips followed the link's time. After 60 s, 2,381 of 10,080 segments had one copy, and a second disk loss lost the oldest segment of 64 streams.

**Fix.** A stream gets one more fetch for each answer that arrives within two round trips, up to an eighth of its window. That doubles its fetches in each round trip while the link is idle, and adds none once a queue has formed.
A refusal or a failure halves the addition. The round trip is that of pings, and the shortest since the repair began, so the repair's own queue cannot raise it. A holder now also pings a former holder from which it repairs.
This replaces the first fix.

On real processes that case then took 47 s and lost nothing, in one run. In virtual time, windows of 158 and 3,600 segments had two copies within 60 s at round trips of 0.3 and 2.9 s. No pair works above 3 s.

Windows that need 48 s of the link took 60 s, with and without this fix. That had [other causes](bug-repair-of-a-full-link.md).

**Cost.** A repair over a long path uses the link's spare rate sooner, and can queue a few round trips of it. A delay that rises during a repair adds no fetches.

**Tests.** `TestRepairOfMixedSegmentsFromADistantSourceEndsInTime` and `TestRepairOfShortSegmentsFromADistantSourceEndsInTime`. Their delay now applies to both directions of every connection; before, one side's pings had none.
