# Blocking reloads timed out at the end of a broadcast

**Found by** an independent, model-run test of the watch page.

**How it showed.** In the 15 s between Ctrl-C of ffmpeg and `EXT-X-ENDLIST`, a reload with `_HLS_msn` took up to 3.07 s. The watch page's timeout is 2.5 s.
In three runs, 6 to 8 of 10 pages left a healthy server. A page with three timeouts discarded its buffer. 074a7c2 has the slow reloads too.

**Cause.** An answer about an ended broadcast needs a proof from after the request. The session of a blocking reload opens after the hold of 2.1 s, and took that for the time of the request, so the two waits added up.

**Fix.** The proof counts from the arrival of the request, or from a later step of the wall clock. It can then be older than the response, and the broadcaster may have returned in between.
So the delays of `EXT-X-ENDLIST` now count up to the proof, and not up to the response.

**Measured,** one run each. Reloads over 2.5 s fell from 8 of 29 to 0 of 30, and the longest from 2.96 s to 2.11 s. None of 10 pages timed out.

**Cost.** A reload whose hold ends just after those delays can lack the tag. The next one has it, and does not block.

**Tests.** `TestBlockedReloadOfAnEndedBroadcastEndsWithTheHoldTime`, `TestBlockedReloadEndsThePlaylistOnlyWithAProofFromAfterTheDelay`.
