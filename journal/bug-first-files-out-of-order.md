# `vod` variants that started in an etcd outage lost files for the whole run

**Found by** an independent, model-run test of restores at aaf2cf7c, on real processes.

## How it showed

ffmpeg started the variants `high` and `low` with `-hls_playlist_type vod` and an unverified key, 7 s before etcd returned.
MPEG-TS runs lost 15 or 16 of 32 files, and fMP4 runs 30 to 32. Runs with playlists lost none. 5684432c had the bug too.

## Cause

Files that have waited for their key check continue together, in any order. The first one with other timestamps completed `firstFiles`,
usually before the other variant's file 0 was added, so the run counted as one variant.

## Fix

No unlisted file is saved for `listingTimeout` after the first one arrives. In that time, the files with the earliest timestamps count as the first ones, in any order.
The limit keeps a much later file with wrapped or reset timestamps from counting as a variant. The fix adds no wait and no call.

| Runs with `vod` that lose files, of 12 | Before | After, one trial each |
|---|---|---|
| etcd is stopped | 12 | 0 |
| etcd is emptied and restored | 11 | 0 |
| etcd runs | 0 | 0 |

In the restore's trial, the servers logged one 400 "is in no playlist", although every run had its 32 files. It was not traced.
By reading, a variant is still missed if its first file continues over 0.8 s after the run's first, and behind a later file.

**The fix had a regression,** which an independent, model-run test of it found. It compared starts without the wrap of MPEG-TS timestamps, so with segments of 0.5 s and a wrap inside file 0, a run lost 1 of 32 files, in 3 of 3 trials.
With `media.IsLaterStart`, that test's 36 runs saved all 576 files, and the runs that start without etcd still lost none (one trial each). This change follows [the final check](independent-check-of-0.8.0.md).

## Test

`TestFirstFilesShowTheirVariantsInAnyOrder`, and `TestFirstFilesPrecedeAWrapOfTheirTimestamps` for the regression.
