# Replicas, slots and playlists for renditions

## Problem

A viewer on 3 Mbit/s could not watch a stream of 6. Once the [log](renditions-log.md) had several renditions, a server had to copy only those in use, and a viewer had to
switch within one slot, without a cost to streams with one rendition.

## Replicas and placement

| Option | Result |
|---|---|
| One replica with a set of renditions | Not built. Sources, proofs, probes, drains and the planner would each need a set, and a source can lack what its subscriber adds |
| A replica for each rank by bitrate | Not built. A name changes its rank between broadcasts, so a playlist's past would change |
| **A replica for each name, under a key** | `placement` did not change, and a stream without renditions has the key that it had |

The default rendition has the stream's name as its key, so a join needs no list of renditions, and a viewer that names it causes no second copy. The price is a name that
changes its role in a new broadcast. The first version served such a reader the default replica's segments and gaps of the *earlier* broadcast. I had judged that a race of milliseconds, but
a directed test showed a skipped segment and an `EXT-X-GAP` that moved. Those few segments now come from the window, and the name gets its own playlist index.

An HLS entry needs each rendition's peak and codecs. Copying all would break the rule, and asking a holder costs a round trip between regions. The origins have every rendition, so they measure and send the result with the default one's status.

## The slot

A channel switch replaces the slot, restarts its history and costs credit. HLS players overlap requests for two variants, so a slot instead moves between audiences and stays the same object.
A rise gets the budget of a new viewer, not that of a displaced one, which would spend the reserve for failures.

| Status of a denied rise, in hls.js on a full server | Frozen in 25 s |
|---|---|
| 503, in the low-latency player, which tried to rise | 2.1 s: hls.js repeats a 5xx instead of leaving the variant |
| **403**, in that and the plain player | 0 s. Neither tried the variant again within 35 s of free capacity |

Wrong guess: that a switch never needs a discontinuity. The owner marks a segment that it closed short only in that rendition, and the independent check found 4 unmarked losses in 7 minutes.
The `Link` of a streamed response leaves before that is known, so it names the rendition, and the slot remembers the short number. A new slot assumes a loss.

## Measurements

All are from a shared 32-core host with a load average of 30 to 120.

Streams with one rendition, before and after `705f3513`, alternating on 6 cores. The workload is `raid-click` cut to 14 s, at scale 0.003 (4 servers, 9,000 viewers), with seeds 71 to 73:

| | Before | After |
|---|---|---|
| Raid join p50, ms | 210, 211, 211 | 211, 212, 211 |
| Raid join p99, ms | 233, 237, 219 | 269, 227, 222 |
| Server CPU for a delivery, µs | 264, 283, 262 | 261, 283, 267 |

The second run before the change had 181 delayed saves, and no other run had a violation.

`TestMeasureAdaptation` with hls.js 1.7.5 and its defaults, one run each:

| Link | Entry | Frozen in 5 minutes at 3 Mbit/s | Highest rendition after a rise to 12 | Fall to 3 |
|---|---|---|---|---|
| Rate limiter | `index.m3u8` | 0 s | After 70 s | After 3.8 s, frozen for 0 s |
| Rate limiter | `low-latency.m3u8` | 0 s | After 50 s | After 4.4 s, frozen for 0 s |
| Real TCP, 50 ms | `index.m3u8` | 0 s, in the lowest | Not in 90 s; the middle after 32 s | After 30 s, frozen for 0 s |
| Real TCP, 50 ms | `low-latency.m3u8` | 0.72 s, in the lowest | Not in 90 s; the middle after 36 s | After 60 s, frozen for 0 s |

The rise is slow because hls.js weights its estimate by download time, of which a fast link has little. I first blamed the limiter's socket buffer, which changed nothing. An earlier run of 40 s froze for 0.5 s at the fall with parts.

ffmpeg, GStreamer, VLC, Chromium's own player, Shaka Player, video.js and hls.js each played two variants, and continued into a broadcast with another default rendition.

`workloads/faults/renditions.yaml` with `--warm-up 20s`:

| Scale and flags | Cores; data | Violations |
|---|---|---|
| 0.003 | 6; disk | 0, in 361,083 deliveries |
| 0.002, `--parts --hls-share 0.1 --seed 5` | 6; disk | 1,187, in a run that was invalid for lack of CPU time |
| The same | 12; disk | 669: saves on the two surviving servers took over 2 s, so uploads were dropped |
| The same without renditions | 6; disk | 202 delayed saves |
| 0.003, `--hls-share 0.1 --seed 11` | 6; disk | 4 drops during a resume storm. The checker also misread `after_rendition`, and reported 183,092 conflicts |
| The same, with the checker fixed | 12; tmpfs | 0, in 356,938 deliveries |
| 0.002, `--parts --hls-share 0.1 --seed 5` | 12; tmpfs | 934, of the same kinds as on disk. The load generator was 67 ms late at p99 |

**Open:** with parts, the second kill leaves two of three servers, and their saves stay above 2 s for the remaining 25 s, in all three runs. Neither the disk nor the number of cores explains it, and the fullest server had under 70% of its
link reserved in the run on 12 cores and disk. The cause is not traced. The run without renditions had 88% reserved, so it may have another.
