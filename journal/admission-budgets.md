# Admission budgets

## Problem

Under overload viewers should get at least 85% of the link, no admitted viewer may starve, and viewers
of a failed server need room that new viewers cannot take. Copying uses the same link, and is uneven: the
owner of many streams sends far more than a leaf.

## Options

These were compared by arithmetic, with copying at 6% of delivered bytes, as the lab measured under
overload.

| Rule for new viewers | Consequence |
|---|---|
| Viewers + copying ≤ 88% | Goodput of 83%: below the target |
| Viewers ≤ 88%, copying not counted | A server that copies 15% is overcommitted, and its viewers fall behind |
| **Viewers ≤ 88% and viewers + copying ≤ 93%** | Chosen: an average server reaches 88%, and a busy source admits fewer |

Displaced viewers go to 97% in total, so their reserve is at least 4% on every server: 26 full servers
absorb the viewers of one. The scheduler paces at 98%, which leaves 1% for window fetches and repair on
the fullest server.

A planned move from a draining replica uses the budget for new viewers. It is optional, and should not
spend the reserve.

Copying is not refused, because a replica without a source drops its own viewers. If it grows after
admission, the server moves viewers away until it is within 97%.

## Measured

| Run at 150% demand | Peak goodput | Dropped | Skipped on an adequate link |
|---|---|---|---|
| `overload`, scale 0.003 (4 servers), copying 2% | 89.0% | 0 | 0 |
| `overload-slow-viewers`, scale 0.02 (24 servers at a tenth of their capacity), copying 6%, 5% slow viewers | 85.4% | 0 | 0 |

## A broadcaster above its declared bitrate

Ingest accepts a sustained 125% of the declared bitrate, and admission reserved 100%. The black-box check raided a
stream at 121% on a full fleet: other streams skipped 21 segments in 120 s. Reserving 125% for everyone would waste a
fifth of the fleet. A slot now reserves the measured rate when that is higher. With the same seed, skips fell to 2, both on
the offending stream, and window fetches that failed for 15 s from 57 to 1. If the rate rises only after every
server is full, nobody can move, and the server [slows the broadcaster](save-backpressure.md) instead.

## Cost

A slot reserves the declared peak bitrate. A broadcast that declares none reserves the cluster maximum,
and wastes the difference.

## A refusal on an empty cluster

`blackbox contract` on separate machines twice saw a join refused on nine nearly empty servers of 20 Mbit/s. Its five ffmpeg probes declare no bitrate, so each reserves
10 Mbit/s of its owner for the copy to the backup. `bitlark status` showed two of the region's three servers at 109%, and the other regions at 0%.

That explains two full servers, not a refusal. A refusal was reported within 50 ms, but a viewer beside the servers followed all three redirects in 5 ms, back and forth
between the two. With two holders filled just before a join, 9 of 20 trials on one machine ended so. A server now reports the first refusal of a series at once: 0 of 20.
