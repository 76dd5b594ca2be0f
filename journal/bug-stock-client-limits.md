# Stock clients get late or wrong outcomes (partly open)

**Found by** fault runs with clients that follow only the basic rules, and with real players.

## Fixed

| What happened | Fix | Cost | Test |
|---|---|---|---|
| A half-close after a live or HLS request counted as a disconnect | A close sends the same FIN, but answers data with a reset. So the FIN of a `GET` sends the response's first byte early, and only the reset cancels. A request whose FIN precedes its start waits for that byte's acknowledgement | A canceled request ends one round trip later | `TestHeldPollIsAnsweredAfterHalfClose`, `TestRequestIsAnsweredAfterHalfClose`, `TestRequestThatWasGivenUpBeforeItsStartHasAnEndedContext` |
| nginx without `X-Forwarded-For` took a 102 for the response | The Go viewer asks with `Keep-Alive`, which a proxy removes, as a run of nginx confirmed. `Prefer: processing` still works, and still needs that header | It gets no 102 from a server of 074a7c2 | The case "hop by hop" in `internal/delivery/shortage_test.go` |
| After a reset, a join of another program at the same address was refused | The key of a join includes its `User-Agent` | | `TestResetBodyIsNotRefusedToAnotherProgramAtItsAddress` |

An interim 100 would be a simpler probe than one byte, but scripts that half-close rarely parse one. The shipped proxy settings are for directory nodes, which send neither a live body nor a 102.

## No fix exists

Each row has two executions that look the same to every running node, and an expected failure.

| What happens | The other execution | Why 503 in both is no way out | Test |
|---|---|---|---|
| After a reset, a viewer that drops the response's token gets another body at a new address | A new viewer joins | One slow link would stop all joins of its stream | `TestResetBodyIsRefusedOnlyToItsOwnViewer` |
| A new viewer with that address and `User-Agent` is refused once | The slow viewer repeats its join | It is the answer today, and this row is its cost | The same |
| After a reset, a viewer gets another body from a server that has no announcement: that server is cut off, the slot has ended, or the viewer has no token and a loopback address | A new viewer joins, or one resumes after a crash of its server | It would refuse every join, and drop displaced viewers. Longer announcements would only move the limit, and refuse more joins of others | `TestRepetitionOfALostRequestIsRefusedWithoutAnAnnouncement` |
| A body is late behind a proxy that buffers it, if the client ignores `Bitlark-Body-Timeout` | A fast link acknowledges the same bytes | It would refuse every fast link | `TestBodyBehindABufferingProxyIsInTimeOrRefused` |
| After a reset, the refusal is late because the client waits at paused nodes | The client has left | No request arrives that could get it. A verdict before 2 s would reset adequate links | `TestRefusalAfterAResetIsInTimeIfTheClientAsksPausedNodes` |
| A redirect has no answer in time, because its region pauses | The region runs | No viewer could be moved. Another order of standbys only changes which nodes must pause | `TestRedirectIsAnsweredInTimeIfItsRegionPauses` |
| A server that is paused between its last check and its write sends a late body | It is not paused | It would refuse every request | `TestServerThatIsPausedJustBeforeItsWriteSendsNoLateBody` |
| A slow viewer's server restarts just after its first body, and the next one is reset too late | A fast viewer resumes in a broadcaster's stall. Neither token has a measurement | It would tell an adequate link `slow-link`, and the slow one would get the same body a second later | `TestSlowViewerWhoseOnlyMeasurementIsLostIsRefusedInTime` |

The last row is schedule 22 of the 30 of `TestStockViewersMeetEveryDeadline`, 51 ms late, when that test charges such viewers. No other schedule failed.

## A drain

ffmpeg and VLC send each playlist request to their first server for ever, and ffmpeg exits after two refused reloads. SIGTERM ended them 20 s after their move, whatever `drain-timeout` said.
The server now keeps redirecting them until none has asked for 10 s, or until `drain-timeout`, so the operator decides how long they may play. `bitlark drain` ends no player, and still waits at most 20 s for them.

**Cost.** With such a player, SIGTERM takes the whole `drain-timeout`, 90 s by default. `TestPlayersContinueThroughFaults` therefore stops these two before it waits for the exit.

The wait for players of long segments is in [its own entry](bug-drain-ends-players-of-long-segments.md).

**Open.** A player that outlasts `drain-timeout` stops: `TestDrainOutlastsPlayersThatReturnToTheirFirstServer` checks the wait, and has that as an expected failure. Such a player has one URL for its whole life.
Shaka Player delays the exit too, because its segment requests keep the first server. In an independent, model-run test, the server exited after 90 s, and the player continued (2 of 2 runs). 03ac1ae5 also waited until `drain-timeout`.
Every URL that the cluster knows names one node, so a session cannot outlive a restart of all nodes in turn. A wait without a limit would let any anonymous viewer block an upgrade.

The remaining choice is which node the URL names. An attempt gave four ffmpeg 5.1 players a multivariant playlist whose variant was at a directory node, on five servers. All four played through two drains and skipped nothing.
But all four ended when that directory node stopped, which today affects no player. And each reload became a lookup that does not know the viewer's slot: the players changed servers 3 to 17 times in 39 segments,
each time with a new admission that a full fleet can refuse. It was not adopted.

## A crash of the player's server

**Open.** Chromium's own player, GStreamer, ffmpeg and VLC stop: `TestStockPlayersContinueAfterTheCrashOfTheirServer`. They do not follow content steering, and a dead server sends no redirect.

So the other server must be in the multivariant playlist. An attempt listed two mock servers as variants of equal bandwidth, and closed the one in use after 16 s. In the next 40 s, one run each:

| | Chromium 156 | `playbin` | `playbin3` | ffmpeg 5.1 | VLC 3.0 |
|---|---|---|---|---|---|
| Seconds played, from the buffer | 5.8 | 0.3 | 2.7 | 3.8 | 1.9 |
| Segments from the other server | 0 | 0 | 0 | 0 | 0 |

A variant at a directory node only changes which crash ends the session, as the attempt above shows. It takes an address that outlives a node, which the cluster does not have.

## Plain hls.js at a server that hangs

**Open.** It asks a backup after 30 s: `TestPlainHLSJSLeavesAPausedServerInTime`. Its default `playlistLoadPolicy` waits 10 s for the first byte and repeats twice. Only the page can set that, and the watch page does.

The one running node that the player hears is the directory node of its steering manifest. In an attempt, a mock manifest ranked the backup first from the instant of the hang. Two runs each:

| `TTL` | hls.js 1.7 left after |
|---|---|
| 20 s, as today | 4.9 and 14.9 s |
| 4 s | 0.9 and 3.0 s |

It was not adopted. The 6 s need the short `TTL`, which is five times the requests: 250,000 a second at the directory nodes for a million players. A real directory node also learns of the hang only later, and does not know the player's
server: after a move, the pathway's URL still names the first one, and the browser follows a cached 301. With the long `TTL` it would shorten some stalls, and move every player of a healthy server that a directory node cannot reach.

## GStreamer and the timestamps of fMP4

**[The player's fault](faults-of-stock-players.md).** `playbin` waits at a join for the first timestamp, and `playbin3` freezes when a restart sets the timestamps back: `TestGStreamerJoinsAnOldFMP4Broadcast`, `TestGStreamerContinuesAfterTheRestartOfAnFMP4Broadcast`.
The playlist has the `EXT-X-DISCONTINUITY` that RFC 8216, 4.3.2.3, requires. [Eight variants on a mock server](hls-playback.md#gstreamer-and-fragmented-mp4) showed that only rewritten timestamps help, and that entry says why the server does not rewrite them.
A join would need them rewritten for each session.
