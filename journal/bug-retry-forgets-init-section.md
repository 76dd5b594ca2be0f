# A retried fMP4 file without a playlist lost its initialization section

**Found by** an independent, model-run test of ffmpeg runs at servers that refuse starts, on real processes.

## How it showed

With fMP4 variants and `-hls_playlist_type vod`, 5 of 10 runs got 400 "the initialization section has not arrived" for 10 of their 21 files.

## Cause

Each attempt of an unlisted file looks for its playlist entry again, which reset the name of the section. `assignRendition` set that name only in the first attempt.
So any retry before a rendition's first save failed. [Delegated starts](bug-first-files-split-between-servers.md) made such a retry common.

## Fix

An attempt keeps the name unless a playlist gives one.

## Test

`TestRetriedFileWithoutAPlaylistKeepsItsInitSection` saves 0 of 8 files without the fix.
