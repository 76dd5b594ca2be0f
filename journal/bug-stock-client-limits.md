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
Every URL that the cluster knows names one node, so a session cannot outlive a restart of all nodes in turn. A wait without a limit would let any anonymous viewer block an upgrade.

The remaining choice is which node the URL names. An attempt gave four ffmpeg 5.1 players a multivariant playlist whose variant was at a directory node, on five servers. All four played through two drains and skipped nothing.
But all four ended when that directory node stopped, which today affects no player. And each reload became a lookup that does not know the viewer's slot: the players changed servers 3 to 17 times in 39 segments,
each time with a new admission that a full fleet can refuse. It was not adopted.
