# What the fixes after 0.7.0 cost in a raid

Measured with `scripts/measure-figures.sh . raid-click` (scale 0.02, seed 1) on 32 cores, alternating. `54bf7e76` has the fixes of both collapses, the media and the renditions, but not their later corrections.

| Commit | Raid join p99, ms | p99.9 | Background p99 | A server's cores | Violations |
|---|---|---|---|---|---|
| `03ac1ae5` | 216, 215, 216 | 221, 223, 224 | 280, 279, 277 | 0.30, 0.29, 0.28 | 0 |
| `54bf7e76` | 217, 216, 215 | 228, 276, 219 | 279, 278, 279 | 0.30, 0.30, 0.27 | 0 |

All six runs are valid. The hypervisor took 1.6 cores in the first run of `03ac1ae5`, and at most 0.2 in the others. Only the 276 ms of one p99.9 lies outside the spread, and it was not traced.

## Resumes from a region that is cut off

Simulated with `bitlark-lab sim workloads/peak-region-cut-off.yaml --scale 0.1`. The resume's median and p99 were 3,488 and 3,949 ms at `03ac1ae5`, and are 4,147 and 5,389 at `29b35bf1` and `21efe650`, against a target of 4,000. No viewer is dropped.
The gradual release of a partitioned region's viewers is the probable cause; it was not bisected. `peak-region-lost` is unchanged. At scale 0.02, all three builds drop about 10,000 viewers in `peak-region-cut-off`, which was not traced.
