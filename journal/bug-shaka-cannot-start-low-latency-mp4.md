# Shaka Player could not start `low-latency.m3u8` with fMP4

**Found by** the runs for [jumps](bug-players-stop-at-a-jump.md). **Fixed.**

**How it showed.** In 6 of 6 joins, Shaka Player 5.3 requested the URL `undefined` and showed no frame. It played the same kind of playlist with three whole segments from a plain web server.

**Cause.** It searches three entries of MP4 for captions (`getClosedCaptionProbeSegments_`). A session's first playlist had one whole segment and the open one, which has no URI.

**Fix.** With MP4, that session starts like one of `index.m3u8`, with three segments. 4 of 4 joins played. `CLOSED-CAPTIONS=NONE` should stop the search too, but would hide a broadcaster's captions.

**Cost.** Such a join needs two more descriptions, and waits for the third segment of a young broadcast, for up to 8 s. After that wait, Shaka Player can still fail. The join time was not measured.

**Test.** `TestLowLatencySessionOfMP4StartsWithThreeSegments`.
