# The watch page replayed video at the end of a broadcast

**Found by** an independent, model-run test of the players, at d28f9c4.

**How it showed.** A viewer paused for 1 s, and later played to the end of an fMP4 broadcast. Six of ten pages then jumped back by over 20 s. At 074a7c2, four of ten made a shorter backward seek.

**Cause.** The last frames can lie after the end that hls.js computes for the playlist. At the next reload, hls.js takes the position for lost and seeks to its live position.
Since 8fac1f8, that is the oldest segment for a page that is not live, which made the jump longer.

**Fix.** The page gives hls.js no live position while it is past the playlist's end, whether it is live or not. Other pages that use hls.js keep that library's behavior.

**Test.** `TestWatchPageDoesNotSeekBackFromTheEndOfThePlaylist` shortens the last segment in hls.js's copy of the playlist, because the real excess depends on where the decoder stops.
