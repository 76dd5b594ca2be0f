# The jump of a restore froze the watch page

**Found by** an independent, model-run test of the operator's tools. 074a7c2 has it too.

**How it showed.** A page loaded one playlist before a restore of etcd, and its next one after the numbers had jumped. Its tab then stopped responding.

**Cause.** The media sequence number is the segment number, and a restore raises it by about 1.8 × 10^15. hls.js gives each omitted number a target duration. It then moves
the next timestamp towards that position in steps of 2^33 ticks, in one loop.

**Fix.** The page joins again whenever a playlist starts above the successor of the last number that it has seen. That covers every jump, and a playlist that a background tab has reloaded too late. It costs one join.

**Test.** `TestBrowserPlayersDoNotHangAtTheJumpOfARestore`. Without the fix, the tab answers no command.

## Open: a page with plain hls.js

In the same test, hls.js with its default settings stays at the last frame before the jump, and reports only `bufferStalledError`. That part is an expected failure. No fix in the server was built:

| Option, compared by reasoning | Why it lost |
|---|---|
| End a session at a jump, with 410 or `EXT-X-ENDLIST` | hls.js stops then too, and so would every player that can pass a jump |
| Number a session's segments without the jump | Programs may rely on the documented equality of both numbers, as in `_HLS_msn`. Every server would also need the sum of a session's jumps after they have left the window |
