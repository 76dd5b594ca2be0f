# The watch page stayed behind after a segment of 24 s or more

**Found by** an independent, model-run test of the watch page.

**How it showed.** 180 s after one segment of 24, 26 or 30 s, a live page was 22, 24 or 28 s behind, and sought 21 to 27 times a minute.

**Cause.** hls.js keeps `liveSyncPosition` at least one target duration from the end, and that duration never falls. Each seek ended where the page was. The [earlier fix](bug-watch-page.md) was tested only with 10 s.

**Fix.** `ForwardSyncHls` keeps the position within `liveSyncDuration` of the end. Nothing changes while the target duration is below that.

**Test.** `TestWatchPageReturnsToTheNewestSegmentAfterAVeryLongOne`.

## Slow reloads

**How it showed.** With later segments of 2.4 to 4 s, the same test saw 3 of 5 pages stall. Pages also played taken-down video, or the source of a raid, for up to 12 s.

**Cause.** After a reload without a new segment, hls.js waits half a target duration. It has no setting for that.

**Fix.** While hls.js handles a loaded playlist, which is when it schedules the next reload, `ForwardSyncHls` shows it a target duration of at most 4 s. It then restores the value, which the page's stall timeout needs.
With ffmpeg, one segment of 30 s and later ones of 3 s, six pages played the old video for up to 11.0 s after a takedown or raid before the fix, and up to 2.0 s after it, in one run each.

The first fix had made this worse, because the old latency had covered the slow reloads. With it alone, another independent, model-run test saw 6 of 6 pages stall for 37 to 59 s of 90 s, and skip 36 to 54 s.
With both fixes, 7 pages stalled for at most 0.5 s, and skipped nothing.

**Cost.** A page of a stream with long segments now reloads about as often as one with segments of 2 s. Other pages that use hls.js keep that library's behavior.

**Test.** `TestWatchPageNoticesATakedownAfterALongSegment`. Without the fix, the page stops after 11.9 s.
