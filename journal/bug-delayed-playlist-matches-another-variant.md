# A delayed playlist gives a file to another variant (open)

**Found by** an independent, model-run test of restores at aaf2cf7c, on real processes.

## How it showed

ffmpeg sent the variants `cam1` and `cam11` with playlists, as MPEG-TS or fMP4. About 10 s into the run, all servers crashed and etcd was restored.
Then 4 of 18 runs got 400 "has arrived with two contents" for every file from about 11 on. At 5684432c, 6 of 18 did.
With `720p` beside `720p60`, 0 of 6 did, and the control without a fault lost nothing.

## Cause

By reading and from the logs: `cam111.ts` is both file 1 of `cam11` and file 11 of `cam1`, so only a run's first 40 s were exposed.
The delayed playlists reach a restarted server together and out of order. `findListing` measures an entry's age by its position and its arrival time.
So the old entry of `cam11` counts as recent, and the file of `cam1` takes it.

## What remains

No fix was tried. The media sequence number could measure an entry's age instead. Names of which none is another plus digits avoid the bug.

## Test

`TestOldEntryOfADelayedPlaylistMatchesNoFileOfAnotherVariant` is an expected failure. The same entries in order are its control.
