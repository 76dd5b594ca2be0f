# HLS for unmodified players

## Problem

Stock players differ in which redirects they remember, most exit at their first 503, and none can be
made to fetch. They still need slots, moves and freshness.

## Decisions

- **The session is a path prefix**, and the media playlist depends only on it and on the saved segments.
  Any server can continue any session. A query would not reach relative segment URIs.
- **Backups are in a steering manifest.** As redundant variants they would cost capacity, because ffmpeg
  downloads from each. The manifest is reloaded from a directory node, since one served by the viewer's
  server dies with it. Backups come from the roster: asking the router would count as load and start
  replicas for viewers that never arrive.
- **`EXT-X-ENDLIST` waits 15 s.** ffmpeg ends its broadcast on SIGINT, so an immediate tag would stop
  every player at each orderly restart of the encoder.
- **hls.js is a committed release file.** A CDN does not work offline, and a download at build time
  breaks `go install`. `scripts/check-web.sh` compares the file with the pinned npm package.

## What real players found

Longest pause in seconds in `TestPlayersContinueThroughFaults`, with 2 s MPEG-TS segments on loopback;
the worst of three runs, of which only the last had the fixes below. Sampling alone accounts for up to
0.4 s. ffmpeg has no buffer, so it pauses 2 s between any two segments.

| | Watch page | hls.js | Chromium | GStreamer | VLC | ffmpeg |
|---|---|---|---|---|---|---|
| Owner killed | 0.4 | 0.4 | 0.4 | 0.2 | 1.7 | 2.6 |
| Broadcaster restart | 0.4 | 0.3 | 1.4 | 0.2 | 0.9 | 2.9 |
| Move | 0.4 | 0.3 | 0.4 | 0.2 | 1.5 | 2.2 |
| Server killed | 0.4 | 0.4 | stops | stops | stops | stops |

**Chromium's own player failed 27 of 40 starts** with `DEMUXER_ERROR_COULD_NOT_PARSE`, although the fault
test had passed every time. Its source suggests why: it treats its start-up as a pause, and if it has
already fetched every listed segment when playback begins, it discards its queue and expects new
segments from the next reload. On a mock server:

| Server | Failed starts of 16 |
|---|---|
| Plain | 6 |
| Third segment delayed by 1 s | 4 |
| Every response delayed by 60 ms | 0 |
| First reload held until there is a new segment | 0 |

The hold is the only one that does not depend on winning a race. With it, 0 of 40 starts failed on a real
cluster. It applies only to requests with `Range`, because hls.js would count it against its timeout.

**A drain stranded Chromium** with 8 s segments. The move happened at a segment request, the server had
no slot left and exited, and the player had never seen the playlist's 301. A drained server now keeps
redirecting for 10 to 20 s. The test then passed with 1, 2 and 8 s segments (one run each). With 8 s
segments a young broadcast starts slowly: 12 s in hls.js and Chromium, and VLC paused for 8 s once.

**VLC exited at a restart with fragmented MP4**, because it ignores a second `EXT-X-MAP`. The first segment
after a discontinuity now keeps its initialization section.

**Wrong guess:** GStreamer paused for 22 s at the same restart, and that section looked like the cause.
Sending it only to VLC changed nothing (22.0 and 20.3 s, against 22.1 and 23.0 s). The pause is about the
length of the first broadcast, so GStreamer seems to wait for the old timestamps.

## GStreamer and fragmented MP4

Longest pause in seconds on a mock server, with a restart after 18 s and 40 s of playback; one run each.

| Server | `playbin` | `playbin3` |
|---|---|---|
| Timestamps start again at 0 | 18.1 | 16.9 |
| The same with `EXT-X-PROGRAM-DATE-TIME` | 18.1 | 16.2 |
| The same without `sidx` | 18.1 | 16.5 |
| The second broadcast starts at 3,600 s | never resumes | never resumes |
| The second broadcast continues the timestamps | 0.0 | 0.0 |
| It continues them after a gap of 3 s | 3.0 | 3.5 |
| Continuous, but the first segment has the timestamp 20 s | 21.3, at the join | 1.0 |
| Continuous from 3,600 s | never starts | 1.0 |

Only a continuous timeline helps, and the last two rows show a second limit: `playbin` cannot join an old broadcast at all.

- **A fixed offset for each discontinuity** would need no state, but the fourth row rules it out.
- **Rewriting `tfdt` at playback** needs the sum of all earlier broadcasts, which leave the window, and gives up the shared bytes.
- **Rewriting at ingest** makes a file's bytes depend on the state of the server that receives it, so a retry at another
  server could conflict with the saved upload.
- **The encoder can take its offset from the clock.** Chosen. On a real cluster the pause of `playbin3` at the restart fell from
  21.1 to 0.8 s, and the other five players stayed within 2.5 s (one run each, without `playbin`).

## The media sequence number must not decrease

A server that lacks the descriptions of older segments starts the playlist later than another server would.

| Cause of a decrease | Change |
|---|---|
| The listing asked the nearer holder first, and a silent one used up the whole 1 s | Both are asked at once |
| Only a live playlist with a hole had a floor; a rewind playlist, or one cut by a holder under repair, grew backwards | Every playlist sets the viewer's floor, which also removed two conditions |
| The target of a move lagged by one segment | The redirect always carries the floor |

One case remains: a server that gets no listing from either holder, and then crashes within 15 segments. Its floor cannot reach the
steering manifest's backup URLs. Refusing the short playlist would close the case, and was rejected: ffmpeg and `playbin` exit at a 503,
whereas only hls.js survives the crash, and it then loads another URL.

## Lag and round trips

A player that polls got its segments 2.4 s after the encoder at p99, and the guard is 1.5 s. Each of its reloads already finds a new segment, so
holding only an unchanged playlist changes nothing.

| Option | Verdict |
|---|---|
| Withhold an available segment once, to shift every player's phase | Not built. It takes up to 1.5 s of a buffer that has 2 s left, and again whenever a player drifts |
| List the next segment before it exists, and hold that request | Not built. Its duration and discontinuity are unknown |
| **`CAN-BLOCK-RELOAD`** | Chosen. Only hls.js of the tested players uses it, at the price of a second connection |

Measured with `raid-click` at scale 0.02 on one 32-core machine, alternating, seeds 1 to 3. The lab's player follows the tag, on one connection.

| Variant | Raid join p99 | Lag p99 | Server memory, MB |
|---|---|---|---|
| Polling | 658 (invalid), 384, 317 | 2,422-2,426 | 85 |
| Blocking, with a goroutine for each reload | 958 (invalid), 343, 477 | 962-1,074 | 137 |
| Polling at `16b8233`, whose load generator collects no garbage in a raid | 379, 318, 290 | 2,443-2,445 | 84 |
| **Blocking as a suspended request**, `16b8233` | 326, 300, 295 | 942-1,051 | 94 |

The join times are a tie: the worst runs were those in which the host took CPU time from the machine. A reload wakes with the egress grant of its segment,
which the segment's request then uses. Otherwise a large stream's playlists would all leave at once. There is still one reload for each segment.

Two traps: hls.js changes its server only through a cached 301, which a changing `_HLS_msn` would defeat. And a reload that outlived its page's `DELETE` took the slot
back, which `TestWatchPageFollowsRaidsWithOneSlot` found.

A join keeps its five round trips:

- **A media playlist as the entry** is reloaded at the entry's URL, which has no token. It also cannot carry content steering, and pages read the variant's URL.
- **Padding the playlists** to open the congestion window would gain 13 to 19 ms at 100 Mbit/s, and lose up to 110 ms at 10 Mbit/s (calculated).
- **An entry that does not wait for the two older segments** would gain 20 ms for the joins that start a replica. It could not tell whether a broadcast has just restarted.
