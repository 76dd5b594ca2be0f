# `clip.m3u8` joins broadcasts with different tracks (open)

**Found by** reading the code. The effect on players has not been measured.

**Cause.** `selectLastContainer` ends a clip only at a change of container. A recording also ends at a change of tracks or a restart of MP4 timestamps, but a window's listing shows neither.

**Next step.** Read the segments on both sides of each discontinuity, and apply the rule of recordings. No fix has been tried.

**Test.** `TestClipJoinsNoBroadcastsWithDifferentTracks`, an expected failure. It covers the tracks, not the timestamps.
