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

**hls.js failed on a clip that starts in an audio dropout**, also at 03ac1ae5. An independent, model-run test found it. hls.js creates its buffers from the first MPEG-TS segment, and audio in a later one is a fatal `bufferAppendError`.
The playlist now has `EXT-X-START` 0.1 s inside the segment after the one in which the audio returns. It lists the same segments, so ffmpeg saves the same pictures.

| Option, with four dropouts of 2.3 to 8.2 s | Result |
|---|---|
| No change | hls.js and video.js each played 0 of 4 to the end |
| Begin the clip before the dropout | hls.js stalled inside 3 of 4, as the manual says of a track that pauses |
| Omit the segments without audio | Not built. ffmpeg would lose pictures that it saves today |
| Start at the segment in which the audio returns | hls.js stalled before the audio in 3 of 4 |
| Start exactly at the next one | hls.js stalled in 1 of 4 |
| **Start 0.1 s later** | hls.js played 4 of 4 to the end, with sound. Offsets of 0.5 and 1 s did the same, and 0.04 s stalled in 1 |

Cost: each MPEG-TS clip of three or more segments reads its first one, and those of up to 10 s of a dropout. A failed read only omits the tag. Shaka Player skips the dropout too, which it played before.
video.js still fails, and now usually at once instead of after the dropout: it played 4 of 4, 1 of 4 and 0 of 24 such clips in three runs.
Shaka Player still plays them without sound, and ffmpeg found no audio in the two longer cases.

A longer dropout gets no tag, because players would skip too much. An ingress removes the track by then, which begins a new clip. Nor does a clip whose audio returns in its last segment.

**Tests.** `TestClipStartsAtTheLastChangeOfTracks`, and `join_test.go` in `internal/playback/clip`.
