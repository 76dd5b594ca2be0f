# One timestamp that was too high desynchronized the tracks

Found by an independent, model-run test of the media fixes.

## Symptom

One frame 1.5 to 9 s too high left audio and video up to 10 s apart, without a warning.

## Cause

The next frame looked like a fall and got a new offset, while the other track kept the old one.

## Fix

A frame that falls by over 1 s, but not below the frame before the outlier, shifts the offsets of all tracks equally, with a warning. The offset between the tracks was then 0 in all 12 cases, and no frame was lost.

Cost: a gap as long as the error, and a discontinuity. Omitting the gap would require holding each frame until the next.

## Tests

`TestTracksThatReachOneClockAreSynchronous`.
