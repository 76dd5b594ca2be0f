# The watch page stayed behind after a segment of 24 s or more

**Found by** an independent, model-run test of the watch page.

**How it showed.** 180 s after one segment of 24, 26 or 30 s, a live page was 22, 24 or 28 s behind, and sought 21 to 27 times a minute.

**Cause.** hls.js keeps `liveSyncPosition` at least one target duration from the end, and that duration never falls. Each seek ended where the page was. The [earlier fix](bug-watch-page.md) was tested only with 10 s.

**Fix.** `ForwardSyncHls` keeps the position within `liveSyncDuration` of the end. Nothing changes while the target duration is below that.

**Not changed.** After a reload without a new segment, hls.js waits half a target duration. With later segments of 2.4 to 4 s, the same test saw 3 of 5 pages stall for that reason. No fix was tried, and it has no test.

**Test.** `TestWatchPageReturnsToTheNewestSegmentAfterAVeryLongOne`.
