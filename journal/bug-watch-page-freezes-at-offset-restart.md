# The watch page froze for 3 s at some fMP4 restarts

**Found by** an independent, model-run test of the watch page.

**How it showed.** ffmpeg restarts with `-output_ts_offset`, `frag_discont`, `-tune zerolatency` and audio of 22.05 kHz. 10 of 11 pages froze for 3 s, and omitted that video.
With default timestamps, without `zerolatency`, or with 48 kHz, none of 5 each did.

**Cause.** The buffer has a gap of 46 ms at the discontinuity. The video stands until hls.js moves the position. hls.js does that at once only if audio and video have separate buffers.

**Fix.** When the position crosses a gap in a shared buffer, the page seeks to where it is. With ffmpeg and those options, 4 of 5 pages omitted 3 s before the fix, and none of 5 after it, in one run each.

**Cost.** The old frame can still stay until the next `timeupdate` event, about 0.25 s.

**Test.** `TestWatchPageContinuesAcrossAVideoGapAtAnFMP4Restart`. Without the fix, its first frame is that of 3.4 s.
