# HLS players of a full server stayed late after a stall

**Found by** an independent, model-run test on a full fleet. [An earlier entry](leads-of-61c0118.md#late-hls-segments-for-50-s-after-a-pause-of-the-owner-open) has the first measurements.

**Cause.** A player asks for every segment of a backlog, and its reservation carries only the bitrate. After a stall of 8 s, 88% of a link need 7.2 s for the four segments. The server kept all players, even beside idle servers.

**Fix.** The save times of a replica's segments give the rate that sends a backlog within 4.5 s. The part of that rate above the players' reservations is closed to new viewers and planned moves, but not to displaced viewers.
The players that exceed the link make a planned move. They ask as new viewers, so a target that is full or has its own backlog takes none, and nobody is refused.

Segments that were over 6 s old at their last byte, on a link of 100 bitrates with one idle target, in virtual time. "After" is the range of 30 runs.

| Players | Stall | Repair's reservation | Before | After | Players moved |
|---|---|---|---|---|---|
| 50 | 8 s | | 0 | 0 | 0 |
| 70 | 8 s | | 16 | 0 | 16 |
| 88 | 6 s | | 0 | 0 | 16 |
| 88 | 6 s | 7% | 12 | 0 | 21 |
| 88 | 8 s | | 355 | 0 | 34 |
| 88 | 8 s | 7% | 916 | 0 to 10 | 38 |
| 88 | 10 s | | 884 | 0 to 25 | 45 |
| 88 | 14 s | | 1,005 | 172 to 233 | 57 |

On real processes, 86 players had one of four servers of 100 bitrates, and the broadcaster stalled for 8 s. Before, 64 of 1,318 segments were late, by up to 0.6 s. Afterwards none of 1,400 was, and 27 players moved (one run each).

| Not kept | Why |
|---|---|
| 5 s instead of 4.5 | It moves 3 to 8 players fewer, and had up to 30 and 41 late segments in the sixth and seventh rows (with the next variant) |
| Redirecting a request that already waits for the link | No gain: up to 4, 19 and 232 in the last three rows |
| Counting the backlog against displaced viewers too | A holder's failure causes both at once, so admitted viewers would be refused. Not built |
| Refusing a player for which no server has room | It repeats the same request, and gets that segment later still. A lasting refusal of old segments would also hit each join, which starts three segments back. Not built |

**Cost.** Up to half of a full server's players make a handshake after a stall, some needlessly. A nearly full server admits no new viewer for up to 7 s after a backlog.

**Still open.** Without room on another server, or after a longer stall, players are late as before. Only a marker in the playlist, before the segments are listed, would reduce the bytes.

**Tests.** `TestFullServerMovesThePlayersThatABacklogWouldMakeLate`. `TestPlayersOfAFullServerCatchUpInTimeAfterAStall`, which has no target, keeps its expected failure.
