# What the fixes after 0.7.0 cost in a raid

Measured with `scripts/measure-figures.sh . raid-click` (scale 0.02, seed 1) on 32 cores, alternating. `54bf7e76` has the fixes of both collapses, the media and the renditions, but not their later corrections.

| Commit | Raid join p99, ms | p99.9 | Background p99 | A server's cores | Violations |
|---|---|---|---|---|---|
| `03ac1ae5` | 216, 215, 216 | 221, 223, 224 | 280, 279, 277 | 0.30, 0.29, 0.28 | 0 |
| `54bf7e76` | 217, 216, 215 | 228, 276, 219 | 279, 278, 279 | 0.30, 0.30, 0.27 | 0 |

All six runs are valid. The hypervisor took 1.6 cores in the first run of `03ac1ae5`, and at most 0.2 in the others. Only the 276 ms of one p99.9 lies outside the spread, and it was not traced.

## Resumes from a region that is cut off

Simulated with `bitlark-lab sim workloads/peak-region-cut-off.yaml --scale 0.1`. The resume's median and p99 were 3,488 and 3,949 ms at `03ac1ae5`, and are 4,147 and 5,389 at `29b35bf1` and `21efe650`, against a target of 4,000. No viewer is dropped.
`peak-region-lost` is unchanged. At scale 0.02, all three builds drop about 10,000 viewers in `peak-region-cut-off`, which was not traced.

**Cause.** `37d92860` [spread the release](bug-region-release.md) of a partitioned server's viewers over proof ages from `MaxFirstProofAge` (2.5 s) to `MaxProofAge` (4.5 s). Before, all left at 2.5 s.
The simulator's `loseServer` draws the same age as the product's `getReleaseAge`. Restoring only that line restores the former figures exactly, so no other change contributes.

| Build | Release age, s | Scale 0.1: resume p50; p99, ms | Scale 0.05 | Scale 1 |
|---|---|---|---|---|
| `2c2c605b`, the parent | 2.5 | 3,488; 3,949 | | |
| `37d92860` | 2.5 to 4.5 | 4,147; 5,389 | | |
| `946ef3c6` | 2.5 to 4.5 | 4,147; 5,389 | 4,304; 5,645 | 4,163; 5,354 |
| The same, with the former `loseServer` | 2.5 | 3,488; 3,949 | 3,546; 4,534 | |
| The same, with a narrow spread | 2.5 to 2.75 | 3,472; 4,026 | | |

Scale 0.1 is the smallest of these at which the former build meets the target. At scale 1, `bc558e89` had a p99 of 3,898. The spread also lowers the p99 from a save to a viewer at scale 0.1, from 920 to 813 ms.

**Not changed.** A spread of 0.25 s already misses the target, and the narrowest that has [recovered behind a packet queue](packet-queue-recovery.md#a-regions-partition) is 1.75 s. The simulator models no such queue.
Two designs were not tried: a release that starts before 2.5 s, which would evacuate a region after a shorter interruption, and one that is fast until the server measures a queue, although a queue shows only after the handshakes have begun.

**This is a missed target, and shows no violation of [promise 4](../docs/promises.md#4-freshness).** Its 4 s apply if the viewer's server crashes or pauses, and run from the last byte to the next headers.
A server that is cut off keeps answering, and owes a redirect within 6 s of a save. The simulated figure runs from the fault to the last byte of a segment, and takes the last proof as new.
The simulator checks no promise in a workload with faults.
