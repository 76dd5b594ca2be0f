# The jump of a restore froze the watch page

**Found by** an independent, model-run test of the operator's tools. 074a7c2 has it too.

**How it showed.** A page loaded one playlist before a restore of etcd, and its next one after the numbers had jumped. Its tab then stopped responding.

**Cause.** The media sequence number is the segment number, and a restore raises it by about 1.8 × 10^15. hls.js gives each omitted number a target duration. It then moves
the next timestamp towards that position in steps of 2^33 ticks, in one loop.

**Fix.** The page joins again whenever a playlist starts above the successor of the last number that it has seen. That covers every jump, and a playlist that a background tab has reloaded too late. It costs one join.

**Test.** `TestBrowserPlayersDoNotHangAtTheJumpOfARestore`. Without the fix, the tab answers no command.

## A page with plain hls.js: partly open

In the same test, hls.js with its default settings stayed at the last frame before the jump, and reported only `bufferStalledError`. With rewritten playlists it passed jumps of 100,000 and 2^24 by itself.

**Wrong guess:** that an error would stop hls.js too. It takes the next pathway of the steering manifest, and has no earlier playlist to compare with there.

**Fix.** A player in a web page gets 410 where its playlist would jump by over 2^24. On the initial pathway, `{first}` in the URL shows that. Otherwise the server needs its own record of the previous playlist,
and answers 410 once. Requests without `Origin` or with `Range` get the playlist as before, because those players have no other pathway.

**Cost.** hls.js keeps its time in the new playlist. In one run it skipped two of the new broadcast's seven segments, and six with `rewind.m3u8`. A player in a page that lacks content steering gets an error.
So does hls.js while a directory node of 074a7c2 writes its pathways, which then lack `?backup=1`.

**Tests.** `TestJumpOfARestoreEndsOnePathwayOfAScript`, and the plain player of the browser test.

**Open.** For `rewind.m3u8` or a backup pathway, a server without that record gets the same request from a player that has an earlier playlist and from one that has none. The first needs an error, and the second the playlist.
The browser test has this as an expected failure.

A later independent, model-run test showed that the fix often does not help in the documented restore, which restarts all servers at once. hls.js uses up its pathways on connection errors.
Of 8 players, 3 got a fatal error that way. The other 5 got the 410 on their last pathway, repeated its URL, and stalled at the jumped playlist without an error. In two other runs, 4 of 6 continued after 14 to 56 s.
The browser test holds the reloads during the restore, and so misses this. `TestLastPathwayOfAScriptContinuesAtTheJumpOfARestore` is an expected failure.

| Option | Why it lost |
|---|---|
| 410 if `_HLS_msn` is far below the playlist (built) | hls.js sent no `_HLS_msn` in the reload that met the jump, and stalled as before |
| Repeat the 410 for the same pathway's token (built) | At best the stall becomes an error, because no pathway is left. One run with 8 players did not reach the case, so it showed no gain: no player got a 410, 7 continued after about 20 to 25 s, and the rewinding one stalled |
| A second set of pathways that work only after a jump (reasoned) | Every player would try them too when its whole region is paused, with a timeout for each. They do not help `rewind.m3u8` |
| Number a session's segments without the jump (left to try) | In a prototype, plain hls.js passed the jump in two runs. But every server must compute the same numbers from the URL. Programs may rely on the documented equality of both numbers, as in `_HLS_msn`. The URL of a rewind session does not show which jumps it has passed |
