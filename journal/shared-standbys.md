# Standbys that can take a whole region

## Problem

In `peak-region-lost`, Frankfurt is killed while the fleet is 61% full, and 158,861 admitted viewers were refused. There were two causes:

- Every viewer's first standby outside its region was in the nearest region. London has room for about 120,000 of Frankfurt's 360,000.
- The server was chosen by the viewer's ID, and hosts whatever resumes there. A stream of 30 viewers got up to 30 replicas, whose copies took the viewers' capacity.

Figures are simulated with seed 1 unless they say otherwise, and times are in milliseconds. "Copies" and "replicas" are the copy bytes and the busiest
server's replicas 30 s after the fault, over those before.

## The simulator's correction

The simulator lacked two things that the product does: a replica leaves a source whose copy is 1.5 s late, and a server whose copies have grown moves viewers
away. Adding them changed no policy, so it is no gain. Full scale, initial window 32:

| | Refused | Resume p99 | Save to viewer p99 | Background join p99.9 | Moved | Copies | Replicas |
|---|---|---|---|---|---|---|---|
| Before | 158,861 | 3,000 | 6,323 | 3,638 | 157,973 | | 2.3 |
| Corrected, `b4031123` | 153,132 | 3,315 | 1,797 | 4,192 | 527,955 | 1.08 | 2.11 |

Most of the reported lag was the simulator's, and the refusals were real. The product paid for the lag with 370,000 more moves.
