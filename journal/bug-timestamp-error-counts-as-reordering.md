# One early timestamp counted as a B-frame

Found by an independent, model-run test of the media fixes.

## Symptom

Video without B-frames had one timestamp 50 ms too low, and a later pause. Segments of 2, 6 and 2 s were listed with 1.9, 5.7 and 2.3 s, and ffmpeg ended the video 134 ms before the audio.

## Cause

Any short fall of the timestamps counted as reordering, after which all decode times were four pictures early.

## Fix

The first reordered picture must lie in a gap of at least 1.5 times the median distance of the recent pictures. The same input now has exact durations and no offset.

Cost: if the frame rate rises just where B-frames first appear, they are detected up to 16 pictures later. One timestamp that is over a frame too high leaves such a gap, and still counts as reordering.

## Test

`TestTimestampBetweenConsecutivePicturesIsNoReordering`.
