# The ingress dropped parameter sets

Found by an independent, model-run test of formats and encoders.

## Symptom

A PPS between keyframes was deleted, and a repeated PPS replaced the others, so 5 of 300 pictures decoded. Rising SPS IDs gave each segment a discontinuity. Start codes over RTMP gave segments without video.

## Cause

The parser kept the sets by type instead of by ID, removed them from every frame, and compared the bytes of an SPS including its ID.

## Fix

Sets stay where the encoder has put them. `ParameterSets` keeps the latest of each ID, for the ingress and for `bitlark publish`, and a keyframe gets those that it lacks.
Only an active SPS with other content changes the format. RTMP messages may have start codes.

Cost: a track's sets may have 32 KiB in all.

## Tests

`TestFramesHaveTheParameterSetsThatTheyUse` and `TestViewersGetThePicturesSoundAndTimingOfTheInput`.
