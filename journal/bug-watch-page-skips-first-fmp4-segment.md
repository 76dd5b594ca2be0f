# The watch page omitted the first segment of a restarted fMP4 broadcast

**Found by** an independent, model-run test of the players, at d28f9c4. 074a7c2 has it too.

**How it showed.** ffmpeg restarted while a page waited at the end of its buffer. The old frame then stayed for 2 s, and the video resumed with the second segment (20 of 20 pages). The playlist was correct, and MPEG-TS was not affected.

**Cause.** hls.js places the new broadcast at the end of the old audio, about 0.1 s before the end of the old video. We infer that Chromium has decoded those frames already, and so waits for the next keyframe.

**Fix.** If such a segment arrives within 1 s of the position, the page seeks to where it is, which makes the browser decode again. Other pages that use hls.js keep that library's behavior.

**Test.** `TestWaitingWatchPageShowsTheFirstSegmentOfARestartedFMP4Broadcast`. Without the fix, its first frame is that of 2.1 s.
