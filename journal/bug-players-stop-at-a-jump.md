# `playbin3` stopped, and Shaka Player paused, at a jump of the media sequence numbers

**Found by** runs with real players. **Fixed**, except for Shaka Player on `low-latency.m3u8`.

**How it showed.** After a restart of both holders, GStreamer's `playbin3` stopped for good, and Shaka Player paused for 14 s.

**Cause.** The playlist starts afresh, with one segment. RFC 8216, 6.2.2, forbids so short a playlist. `playbin3` loses its position, and its seek to the live edge fails with fewer than three entries.
Shaka Player's pause depends on the duration of the first entry, so it seems to derive the length of the jump from that.

**Wrong guess:** that the size of the jump, the discontinuity sequence or the dates stop `playbin3`. On a mock server, a jump of 86,400 followed an outage of 6 s. Longest pause in seconds, one run each:

| Playlist after the jump | `playbin3` 1.22 | Shaka 5.3 | Why not |
|---|---|---|---|
| No jump | 5.4 | 4.2 | A power failure can lose a listed segment on both disks, and its number would then name other media |
| One segment, as before | Stops | 19.0 | |
| The same with a jump of 1, without dates, or with one more discontinuity only | Stops | 16.5 to 19.0 | |
| Withheld until it has three segments | 11.3 | Over 13 | Too late for the 6 s |
| The older segments again, renumbered | 5.4 | 4.5 | ffmpeg played 14 s twice |
| Two gaps of 2 s before it | 7.6 | 15.0 | video.js stopped |
| Gaps of 1 ms, only up to three entries | 3.5 to 7.5 | 5.3, but 12.6 if three segments arrive at once | |
| **Two gaps of 1 ms, until the playlist slides** | 3.4 to 5.4 | 5.1 to 6.0 | |

**Fix.** Those two fillers stand for the last omitted numbers, in a live session that began before the jump. Only GStreamer and scripts in a browser get them. ffmpeg and VLC need none, and ffmpeg fetches them.
VLC stopped in both runs with fillers and in none of six without, but its server restarted in those runs too.

A jump to a cold start's minimum keeps the media sequence numbers consecutive, unless it abandons an open segment. That omitted exactly one number, and a gap directly after a player's last segment stopped
`playbin3` if it got 404 or a null packet, and video.js if it got 404 or an empty body. So the owner now passes the reserved media sequence numbers in that case, as after a lost tail.

**Measured** on a cluster with an RTMP broadcast, whose holders were killed and restarted inside a segment. Longest pause in seconds, one run each:

| Restart | `playbin3` | Shaka | `playbin` | hls.js | video.js |
|---|---|---|---|---|---|
| Both holders, before | Stops | 14.1 | 0.7 | 0.8 | 2.1 |
| Both holders, now | 2.1 | 0.8 | 3.5 | 1.0 | 0.5 |
| With etcd, before | Stops | 14.6 | 0.3 | 0.4 | 0.5 |
| With etcd, now | 2.1 | 2.5 | 3.8 | 0.8 | 0.6 |
| With etcd and fMP4, now | 2.1 | 3.1 | 4.0 | 0.6 | 0.5 |

With etcd and between two segments, the numbers stayed consecutive, and no player that kept its server paused for over 1 s. A broadcast that outlasts a cold start jumps between two segments too.

**Cost.** `playbin` has the same `User-Agent`, fetches the fillers, and pauses about 3 s longer.

**Tests.** `TestPlayersContinueAtTheJumpAfterARestartOfBothHolders`, `TestAbandonedNumberIsFollowedByUnusedMediaSequenceNumbers`, and `jump_test.go` in `internal/playback/hls`.

## Open

On `low-latency.m3u8`, Shaka Player stopped in each of five runs of MPEG-TS with an abandoned segment, with fillers or without. In at least two, it kept requesting a part of that segment. hls.js continued in all.
`TestMediaSequenceNumbersStayConsecutiveAcrossARestartOfBothHolders` is the expected failure. Consecutive numbers need a proof that the disks have lost no listed segment, which a restarted pair lacks.

An independent, model-run test found that fillers depend on a server's state. In 3 of 5 runs one variant lacked them, and once gained them later, so its `EXT-X-MEDIA-SEQUENCE` fell by 2. A redirect removed them early in 4 of 4.
hls.js, Shaka Player, video.js and the watch page continued; playbin3 was not run. A second variant's index needs no listing, and so lacks the segment before the jump (`TestAllVariantsOfASessionHaveTheSameFillers`).
Requiring that listing was not built: the playlist would get 503 while the window is unreadable, just after a restart of its holders.
