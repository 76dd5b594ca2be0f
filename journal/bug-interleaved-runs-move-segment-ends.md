# Tracks that arrived in runs got wrong segment durations

Found by an independent, model-run test of the media fixes.

## Symptom

With one track in runs of 1.1 to 1.5 s, segments of 2 s were listed with up to 4.5 s.

## Cause

Over 1 s of audio without a picture counted as a pause of the video, even if that audio only caught up.

## Fix

The limit grows by the duration of the preceding run of pictures, up to 5 s.

Cost: a real pause directly after such a run is noticed that much later.

Video that is delayed once has [its own entry](bug-delayed-video-moves-segment-ends.md).

Open: undeclared audio in runs of 2 s misses the probe of 1.8 s, and each segment gets a discontinuity.

## Tests

`TestInterleavingInRunsKeepsSegmentDurations`.
