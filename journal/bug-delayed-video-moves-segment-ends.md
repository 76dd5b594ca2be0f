# Delayed video and low frame rates got wrong segment durations

Found by an independent, model-run test of the media fixes.

## Symptom

| Measured, seconds | Before | After |
|---|---|---|
| Video delayed once by 3.5 s | 4.3 and 3.7 for four intervals of 2 | All 2.0 |
| 1 frame/s from ffmpeg with `-muxdelay 3` | 2.0, 2.4, 4.0, 4.0 | Six of 2.0 |
| The last segment at 0.5 frames/s, with 4 s of video | 5.1 | 4.0 |

## Cause

After 1 s of audio without a picture, the audio ended the parts. Delayed video looks like a pause until it arrives, and the emitted parts had then passed its keyframes.
At the end of the input, audio counted from the last picture's decode time, although that picture is presented later.

## Fix

That audio is queued for up to 10 s. The next picture releases the frames that precede it, so a pause gets the same parts as before, and delayed video is interleaved with its audio.
At the end of the input, the duration is limited to the end of the audio minus the video's composition offset.

Cost: during a real pause, parts are up to 9 s late, as at 03ac1ae5, and a stream queues up to a quarter of the segment size limit.

## Several renditions

At first they had no such queue, so that a pause of all video delayed no part by over 0.5 s. A delay of 3.5 s then listed 4.3, 0.0 and 1.7 s for three intervals of 2 s.
No rule gives both, because the inputs are equal until the video arrives.

The queue was then tried for them too, and undone after an independent, model-run test of renditions measured its cost:

| | Without the queue | With it |
|---|---|---|
| Video durations after a delay of 3.5 s | 4.3, 0.0 and 1.7 s | 2.0 s each |
| Longest time without audio in a pause of 5 s, for a viewer of video | 1.2 s | 5.2 s |
| Stall of hls.js with parts after a delay of 3.5 s | 0 s | 2.8 s |
| Playlist of an audio-only rendition, for 32 s with a delay of 8 s | 32.02 s | 38.02 s |

So they queue audio only up to the pause threshold, which keeps parts short where an encoder drops video. `TestRenditionsShareTheirCuts` bounds the delay of a part by 0.5 s again.

Both attempts assumed that each keyframe must end a segment. That is impossible with this bound: before the video arrives, the input equals a pause, whose parts must pass the keyframe's time in the open segment.
But the durations can be true. **A keyframe now ends no segment if audio has ended a part over 100 ms after it**, so the segment ends at the next one, as after a pause.
With video delayed from 5 to 8.8 s, the durations were 4.5, 0.0 and 1.5 s for three intervals of 2 s. They are now one segment of 6 s. No part is later than before. Measured on generated frames only.

Cost: that segment is longer, which can raise the target duration as a pause does. The part that gets the delayed pictures has more video than its duration.

The expected failure demanded segments of 2 s. `TestDelayOfAllRenditionsKeepsSegmentDurations` now demands, for many delays, that each segment of each rendition lasts as long as its pictures,
and that only keyframes within the delay are passed. `TestDelayedKeyframeEndsNoSegmentThatHasPassedIt` has the exact durations.

### A delay before each keyframe

An independent, model-run test found a regression of that rule: with two video tracks that stall for 1.1 s before each keyframe, no keyframe ended a segment.
Now a segment skips only the keyframes of one delay: those that the parts had passed when the last track delivered the first of them.

| Segments of a real ingress, 40 s with keyframes every 2 s | Before | After |
|---|---|---|
| A stall of 1.1 s before each keyframe | 2, 30 and 8 s | At most 4.6 s |
| A stall of 1.5 s | 2, 30 and 8 s | At most 4.9 s |
| A stall of 0.8 s, or of 1.5 s before each second keyframe | 2 s, or 4 s | The same |

A first attempt fixed the end of the delay when the first track had the keyframe. That was too early if another track lagged, and gave 6.12 s for 6 s of video.
Cost: a segment that ends at a second delayed keyframe lists up to the delay more than its pictures last, and the next one less.

### A second delay

Another independent, model-run test found that cost too high. After two stalls of 2.5 s, 2 s of media were listed as 0.1 s, and Shaka Player skipped them.
Now a keyframe of a later delay ends the segment only if the parts have passed it by at most a quarter of the segment's media. The next segment then lists at least half a target.

| Listed/real seconds at a real ingress, with keyframes every 2 s | Before | After |
|---|---|---|
| Stalls of 2.5 s every 3 s | 5.9/4, 0.1/2 | 6/6. Shaka Player, hls.js and video.js decode all audio |
| Stalls of 5.5 s every 6 s | 8.8/4, 1.3/6 | 8.8/8, 11.7/12 |
| A stall of 1.9 s before each keyframe | Not measured | 7.1/6, 6.3/6, and 2.7/4 at the end. Shaka Player still skips 10% of the audio, and the other two none |

A first attempt limited the error relative to that of the previous cut. The errors then added up, to a last segment of 1.3/6.

Cost: segments are longer during repeated stalls. If no keyframe arrives in time, no rule gives both exact durations and a limit, because the parts are already published. `TestRepeatedStallsKeepExactDurations` is the expected failure.
`TestRepeatedVideoStallsLimitSegmentDurationsAndTheirErrors` replaces a test that allowed 4 s plus the delay and any error. It allows 6 s of media for that input, limits the errors, and adds two periods.
`TestSecondVideoStallEndsItsSegmentAtAKeyframeThatIsInTime` has the reported case.

## Open

With open GOPs in H.264, the still picture after 10 s is a recovery point, and Chromium reports a decode error. At 03ac1ae5, hls.js stalled at the same pause and did not resume.
No fix was tried: the latest IDR picture can be as old as the broadcast. `TestStillPictureOfAnOpenGOPIsAnIDRPicture` is an expected failure.

## Tests

`TestSingleDelayOfVideoKeepsSegmentDurations` and `TestLowFrameRateKeepsSegmentDurations`.
