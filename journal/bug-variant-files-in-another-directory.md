# Variants whose files are in another directory than their playlists saved nothing (partly fixed)

**Found by** an independent, model-run test of ffmpeg's options at a5c38dce, on real processes. Release 03ac1ae5 has the bug too.

## How it showed

Two variants at `%v.m3u8` saved 0 of 16 files with `-hls_segment_filename URL/segments/%v_%d.ts`, also with `-hls_base_url segments/`, which makes the playlists
right for any web server. So did `URL/stream_%v/data%02d.ts`, and `-hls_base_url cdn_`. One variant saved all files.

## Cause

An entry was reduced to its last path element in the playlist's directory. No file had that name, and a run with several playlists saves no file that it cannot attribute.

## Fix

An entry also names the file at its URI, relative to the playlist. It keeps the reduced name, because `-hls_base_url` often names a CDN's directory to which nothing is uploaded.
The rejection now names that option.

The first attempt changed only the search for a file's entry. That saved all files in five of seven settings, but 2 of 16 with `-http_persistent 1`, whose files precede their playlists.
With `vod` it saved 15 instead of 16, because the final playlists added renditions. So the variant's file prefix has both readings too.

With `-hls_base_url segments/`, all seven settings now save 16 of 16 files and end the broadcast, whether the files are in that directory or beside the playlists:
the default, `vod`, `event`, `-start_number 7`, `-http_persistent 1`, `-hls_list_size 1` and `temp_file`. That holds for MPEG-TS from ffmpeg 5.1 and fMP4 from ffmpeg 9.
Earlier tables of namings, with 130, 37, 36 and 31 runs, have the same failures before and after. The cost is one more string in each entry.

## What remains

ffmpeg lists only `-hls_base_url` and the last element of a file's name. If that is not the upload's URI, the playlist is wrong at a web server too, and the variants still save nothing.
With `vod` and MPEG-TS they are saved, but their playlists do not end the broadcast.

Matching the last element alone was rejected, and not built. `stream_high/data00.ts` and `stream_low/data00.ts` have equal entries, so a file would go to the variant whose playlist arrives first.

## Tests

`TestEntryListsTheFileAtItsURIOrBesideItsPlaylist`, `TestUnlistedFileInTheDirectoryOfAnEntryIsMatched` and `TestFinalPlaylistsAddNoRenditionToThoseOfTheirFiles` fail without the fix.
`TestVariantFileIsListedByAnEntryWithAnotherURI` is an expected failure.
