# Part durations with B-frames froze Shaka Player

**Found by** an independent, model-run test of players at a5c38dce, on real processes. Release 03ac1ae5 has the bug too.

## How it showed

With the manual's command for `bitlark publish`, Shaka Player was frozen on `low-latency.m3u8` for 23 to 25 s of 30 s in all 15 sessions, without an error.
It played with `-bf 0`, over SRT and on `index.m3u8`, and so did hls.js.

## Cause

The cutter cuts parts in decode order, but measured them by the highest presentation time. Five parts of 10 frames at 25 frames/s were listed with 0.44, 0.48, 0.40, 0.40 and 0.28 s.

## Fix

A part ends at the lower of the elapsed decode time and the elapsed presentation time. Decode times alone were not taken: they
[once added up to 56 s](parts-delivery.md#what-failed) for 33 s of a still picture. The bound keeps the sum of the parts at the segment's duration.

| 10 s from libx264 | Longest part before | After |
|---|---|---|
| 3 B-frames | 0.52 s | 0.40 s |
| 3 B-frames, open GOPs | 0.48 s | 0.40 s |
| 3 B-frames, 2 frames/s | 2.00 s | 0.50 s |
| 3 B-frames, three variable frame rates | 3.08, 1.60 and 0.72 s | 1.28, 0.48 and 0.68 s |
| No B-frames | 0.40 s | 0.40 s, the same parts |

Each input kept its total duration and its bytes. In sessions of 30 s, Shaka Player (25, 30 and 60 frames/s), hls.js and the watch page (25 and 30) paused for at most 0.2 s.
The differential test passed 200 seeds. The report's freeze across a timestamp wrap was not repeated in a player; that input's parts now last 0.4 s too.

**Cost.** In an independent, model-run test, a fall from 30 frames/s to 1 with B-frames gave a part of 2.0 s instead of 1.17 s, which raises `PART-TARGET`.

## Fractional frame rates

That test also saw Shaka Player frozen for 6 to 13 s of 30 at 23.976 and 29.97 frames/s, as before the fix, and also over SRT and without B-frames. A playlist listed parts of 0.4004 s as 0.400, and the error added up within a segment.
Durations now have microseconds, and `PART-TARGET` is rounded up. One session at each rate then stalled for under 0.05 s. Each listed part costs three more bytes.

With variable frame rates, Shaka Player was frozen for 6 to 17 s of 28 before this second change, and 23 to 26 s before both. That is not traced, and has no test.

## Tests

`TestPartsWithBFramesLastAsLongAsTheirFrames` fails without the fix. `TestStillPictureKeepsItsDuration` checks the sum, and `TestPartDurationsAddUpAtFractionalFrameRates` the listed digits.
