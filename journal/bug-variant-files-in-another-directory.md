# Variants whose files are in another directory than their playlists save nothing (open)

**Found by** an independent, model-run test of ffmpeg's options at a5c38dce, on real processes. Release 03ac1ae5 has the bug too.

## How it showed

Two variants at `%v.m3u8` saved 0 of 16 files with `-hls_segment_filename URL/segments/%v_%d.ts`, also with `-hls_base_url segments/`, which makes the playlists
right for any web server. So did `URL/stream_%v/data%02d.ts`, and `-hls_base_url cdn_`. One variant saved all files.

## Cause

An entry was reduced to its last path element in the playlist's directory. No file had that name, and a run with several playlists saves no file that it cannot attribute.

## A fix that was undone

In 1ff483f6, an entry also named the file at its URI, relative to the playlist. It kept the reduced name, because `-hls_base_url` often names a CDN's directory to which nothing is uploaded.

The first attempt changed only the search for a file's entry. That saved all files in five of seven settings, but 2 of 16 with `-http_persistent 1`, whose files precede their playlists.
With `vod` it saved 15 instead of 16, because the final playlists added renditions. So the variant's file prefix got both readings too.

With `-hls_base_url segments/`, all seven settings then saved 16 of 16 files and ended the broadcast, whether the files were in that directory or beside the playlists:
the default, `vod`, `event`, `-start_number 7`, `-http_persistent 1`, `-hls_list_size 1` and `temp_file`. That held for MPEG-TS from ffmpeg 5.1 and fMP4 from ffmpeg 9.
Earlier tables of namings, with 130, 37, 36 and 31 runs, had the same failures before and after.

An independent, model-run test then found two regressions, so the change is undone:

- A single fMP4 variant with its files and its initialization section in `segments/` saved 0 of 8 files instead of 8. Its entries now matched, but the URI of `EXT-X-MAP` was still reduced.
- Two `vod` variants with `-strftime` in that directory got four renditions, and lost 2 to 4 of 16 files.

It also did not cover an absolute `-hls_base_url`. A next attempt must resolve `EXT-X-MAP` too.

## Entries that name another URI

ffmpeg lists only `-hls_base_url` and the last element of a file's name. If that is not the upload's URI, the playlist is wrong at a web server too, and the variants saved nothing with that change either.
With `vod` and MPEG-TS they are saved, but their playlists do not end the broadcast.

Matching the last element alone was rejected, and not built. `stream_high/data00.ts` and `stream_low/data00.ts` have equal entries, so a file would go to the variant whose playlist arrives first.

## Test

`TestVariantFileInAnotherDirectoryIsListed` is an expected failure.
