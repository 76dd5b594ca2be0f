# Tracks that did not start or run together lost their frames

Found by an independent, model-run test of encoders.

## Symptom

Clocks 12 s apart left 9 of 300 pictures. B-frames without decode times lost their order. A pause of the video put 12 s into a segment of 2 s. Late video made the stream unplayable.

## Cause

The segmenter compared the absolute clocks of the tracks, corrected presentation times together with decode times, and counted only the video in durations. It started without declared video after 1.8 s.

## Fix

One clock removes jumps and aligns origins over 10 s apart. A track's silence is measured by the other's progress. Decode times are derived from presentation times.
Audio counts in durations while video pauses, and after 10 s the last keyframe is repeated. Audio waits 10 s for declared video. See [the ingress's media model](ingress-media-model.md).

Cost: audio over 0.9 s before the first picture is dropped, with a warning. A stream that declares video and sends none starts after 10 s.

## Tests

`TestIrregularTrackCostsNoFrameOfTheOther`, `TestTracksThatReachOneClockAreSynchronous` and `TestViewersGetThePicturesSoundAndTimingOfTheInput`.
