# The demultiplexer took each PES packet for one picture

Found by an independent, model-run test of formats and encoders.

## Symptom

With a PES packet for each slice, as GStreamer can send, no picture was intact. A PES packet without a timestamp closed the connection.

## Cause

MPEG-TS aligns neither pictures nor NAL units with PES packets, and needs a timestamp only every 0.7 s.

## Fix

The demultiplexer passes bytes, and the parser finds the access units by their NAL units. Missing timestamps are interpolated, unless the track reorders pictures; those stay without one.
Over RTMP a later slice continues its picture. `bitlark publish` follows a frame's first units across PES packets, where it missed keyframes and stored truncated parameter sets.

Cost: a picture in a PES packet with a length now waits for the start of the next, as one without a length always did.

## Tests

`TestViewersGetThePicturesSoundAndTimingOfTheInput` and `TestPictureTakesTheTimestampOfItsSliceIfThatOfItsSetsIsArbitrary`.
