# Repairs outran the disk and the link of their receiver

**Found by** an independent, model-run test of the core.

**How it showed.** With disks of 5 MB/s, one SIGKILL lost 126 uploads and caused 37 handovers. With links of 100 Mbit/s, repairs from several sources to one server lost 4 uploads.

**Cause.** Only the source's link paced a repair. Its writes shared one unbounded batch with the saves, and the wait counted as a stall of the disk. Each handover started more repairs.

**Fix.** Saves precede repairs at the receiver too.

- Fetched entries wait in a queue. The log gets the bytes that it commits in about 150 ms, and no fetch starts while the queue is long.
- Fetches spend what the saves leave of a rate. It starts at `capacity-mbps`, and grows while some ping of each half second shows no queue.

| Option | Result |
|---|---|
| A fixed number of writes in flight | By reasoning, too many for a slow disk, or too few for one with slow syncs |
| Double the bytes after each timely commit | Simulated: a queue of 1,049 ms on a disk of 5 MB/s |
| **Double them after a fast commit, and otherwise add a quarter** | 599 ms, and the disk is never idle |
| Only the declared capacity | By reasoning, it slows a server whose incoming direction is faster |
| Limit only after a queue appears | By reasoning too late: the first 64 fetches are already seconds of the link |

**Test.** `TestRepairFillsTheReceiversDiskOrLinkAndDelaysNoSave`. Without the fix, both slow disks are "stalled", and the link queues 3.8 s instead of 0.3 s.
On processes with the slow disks and a draft that always doubled, all 960 uploads were saved, the slowest in 2.1 s, with no handover.
With the links of 100 Mbit/s, no upload was lost, and 17 acknowledgements instead of 62 took over 2 s. 52 segments still had one copy after 62 s, and none after 75 s: one server received four windows beside the saves of six streams.
An earlier run with a slower delay line in the harness lost uploads long before its fault, and is not counted.

**Cost.** The simulated repair on the link takes 25.2 s instead of 24.1 s. A simulated link of 100 Mbit/s that declares 30 stayed near 30, and its repair took 76 s instead of 24 s. The last section has the fix.

**Remainders.** Placement ignored load, so one receiver could need over 60 s. That is [fixed](bug-rolling-restart-concentrates-streams.md). A link whose queue is under 25 ms shows no congestion, and the rate then grows until the sources limit it.

## A link that declares too little

**Cause.** A tick sent its fetches before its pings. Each pong then waited behind that tick's segments, which looked like a standing queue. **Fix.** During a repair, a tick sends its pings first.

Simulated, with 300 MB in segments of 750 kB. Each cell has the repair's time in seconds, and the longest queue in milliseconds.

| Link, and declared share | Link time | Before | Allow the delay of one segment | **Pings first** | Both |
|---|---|---|---|---|---|
| 100 Mbit/s, 30% | 24 | 76, 240 | 53, 240 | 31, 340 | 31, 460 |
| 100 Mbit/s, 90% | 24 | 25, 320 | 24, 440 | 24, 340 | 24, 760 |
| 48 Mbit/s, 30% | 50 | 129, 500 | 76, 625 | 72, 625 | 65, 725 |
| 240 Mbit/s, 10% | 10 | 75, 100 | 28, 125 | 18, 225 | 18, 225 |
| 24 Mbit/s, 90% | 100 | 110, 1,190 | 100, 1,250 | 100, 1,440 | 100, 1,440 |

**Cost.** The longest queue grows by up to 250 ms. A link of 24 Mbit/s that declares 30% or less still needs over 180 s, because one segment there takes 250 ms. No real link was measured.
At 30% the repair takes 199 s for 100 s of link time. `TestRepairFillsAVerySlowLinkThatDeclaresTooLittleCapacity` is the expected failure.

**Test.** `TestRepairFillsASlowLinkThatDeclaresTooLittleCapacity`.
