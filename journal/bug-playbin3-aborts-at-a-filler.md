# `playbin3` aborted at a jump that lost no time

**Found by** `TestPlayersContinueAtTheJumpAfterARestartOfBothHolders`, in a run of all tests. Ten processes of it at once then failed 10 of 80 runs. **Fixed.**

**How it showed.** After a restart of both holders, GStreamer 1.22 ended with `assertion failed: (stream->pending_cb_id == 0)`.

**Wrong guess:** a race within GStreamer that no playlist could affect. Its debug log showed that the failing player had requested the first [filler](bug-players-stop-at-a-jump.md) 168 times, and 55 passing ones never.

**Cause.** If the holders restart between two uploads, the segment after the jump continues the date of its predecessor. The first filler's date was then 2 ms before that predecessor's end.
`playbin3` takes an entry within 20 ms of that end for the next segment (`find_segment_in_playlist` in its `m3u8.c`). It repeats the filler's 404 every 10 ms, and aborts if a reload falls between two requests.
With a later date it finds no match, and seeks to the newest segment.

**Fix.** For GStreamer, a filler's date is at least 30 ms after the end of the previous segment. By GStreamer's source, an earlier date would match too. Omitting the fillers within 20 ms was not tried: they begin 2 ms earlier, so a narrow range would remain.

**Measured** with the holders killed 0.1 s after a save. `playbin3` stopped in 8 of 8 runs before, and in 0 of 24 after, with a pause of 2.2 s at most. `playbin`, VLC, ffmpeg, hls.js, Shaka Player and video.js continued in all.

**Failed:** those dates for every player, in 215867b5, which the runs above used. In an independent, model-run test, Shaka Player then stopped in 4 of 4 sessions with MPEG-TS, and paused for 5.5 s or more in 4 of 4 with fMP4, against none before.
Why it had continued in the 24 runs is not traced. With the dates moved only for GStreamer, 6 of 6 continued, and all seven players in 8 of 8 further runs.

**Cost.** At such a jump, the dates in GStreamer's playlist go back by up to 32 ms after the fillers.

**Limit,** by reading. A server that does not know the segment before the jump cannot move the date.

**Test.** `TestOnlyGStreamerGetsFillersDatedAfterTheSegmentBeforeAJump`.
