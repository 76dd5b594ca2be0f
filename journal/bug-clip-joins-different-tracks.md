# `clip.m3u8` joined broadcasts with different tracks

**Found by** reading the code. **Fixed.** The effect on players was measured only for recordings.

**Cause.** A clip began at the last change of container. A recording also begins at a change of tracks or a restart of MP4 timestamps, but a window's listing shows neither.

**Fix.** The server reads the clip's first segment, each that follows a discontinuity, and its predecessor. It applies the rules of recordings, which are now in `media`, and lists the last run of segments.

| Option | Why not |
|---|---|
| Start at the last discontinuity | Each loss and each restart of MPEG-TS would shorten a clip that plays well |
| Store the tracks with each segment | Every save would pay for it, and stored windows lack them |

**Cost.** None without a discontinuity. Otherwise a server reads each of those segments once in 5 minutes, eight at a time, within the limits of window fetches. The clip gets 503 while one is unreadable.
A clip across a restart of MP4 timestamps now omits the earlier broadcast, also for hls.js, which could play both.

**A regression**, found by an independent, model-run test. After an audio dropout in its first segment, a clip had 1 of 10 segments: the audio counted as added at the next, unrelated discontinuity.
The tracks of a clip now include those with samples before each discontinuity, which costs one more read for each in MPEG-TS. The predecessor alone would hide a removed track after a dropout.

**Tests.** `TestClipStartsAtTheLastChangeOfTracks`, and `join_test.go` in `internal/playback/clip`.
