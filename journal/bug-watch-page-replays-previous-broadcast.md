# The watch page replayed the previous broadcast's last segment

**Found by** an independent, model-run test of the watch page.

**How it showed.** With segments of 10 s, 6 of 11 pages that had played a broadcast to its end went back by 9 to 10 s when the next one started. With 2 s, none of 10 did.

**Cause.** `waitForStart` gives up after 8 s, and starts the session in the previous broadcast. The page had forgotten its position by then, and took the last segment but one.

**Fix.** The page remembers the last number of a broadcast that it has played to the end, and starts after it. With ffmpeg and segments of 10 s, 2 of 5 pages went back before the fix, and none of 5 after it, in one run each.

The server is unchanged. It cannot tell this page from a new viewer, for whom `index.m3u8` starts three segments from the end: with fewer, Chromium's own player fails.

**Test.** `TestWatchPageDoesNotReplayThePreviousBroadcast`, which fails without the fix. It replaces an expected failure that required the shorter playlist from the server.
