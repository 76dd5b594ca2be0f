# The watch page freezes for 3 s at some fMP4 restarts (open)

**Found by** an independent, model-run test of the watch page.

**How it shows.** ffmpeg restarts with `-output_ts_offset`, `frag_discont`, `-tune zerolatency` and audio of 22.05 kHz. 10 of 11 pages froze for 3 s, and omitted that video.
With default timestamps, without `zerolatency`, or with 48 kHz, none of 5 each did.

**Cause.** The buffer has a gap of 46 ms at the discontinuity. The video stands until hls.js moves the position.

No fix was tried, and it has no test.
