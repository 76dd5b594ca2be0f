# HLS players were redirected in cycles

**Found by** an independent, model-run test of the connectors, with scripted players.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A region was cut off while players moved into it. Their server sent a 301 to the target, which was stale and sent them back, over 20 times | The redirect of a move has no hop count, because a player keeps its URL. Only a native viewer's return canceled the move | A player that arrives with a hop count cancels its move, up to three times. After that its slot ends with the redirect | `TestPlayerThatTheTargetOfItsMoveSendsBackIsServed` |
| A moved player stopped for 10 to 30 s and then switched at its first server. That forwarded it, and the target sent it back, 50 times | The token of a switch still named the first server, and the forward dropped the hop count | The token names the target. The redirect of an entry keeps its count | `TestSwitchThatTheTargetOfAForwardSendsBackIsAdmitted`, `TestRedirectForms` |

Afterwards the first case had no chain above 3 requests in three runs of about 980 reloads, and the second ended after 2 requests.

A native viewer that returns also makes the target drop its reservation. A player does not, because a browser may have cached the 301 and ask the target next.

**Cost.** A drain repeats a canceled move, as for native viewers. The forward of a switch now renews the token, like any other forward.

## Full and saturated servers

A later suspicion of endless cycles there was refuted on real processes. 150 scripted clients, half of them HLS players, overfilled six servers for 30 s, once with three servers saturated by pauses.
No chain of 4,532 had more than 6 redirects, and 77 visited a node twice. On the full cluster, 2,241 of 2,307 refusals needed no redirect.

A client at the limit of its address does use all of its hops, often between two servers, because directory nodes do not know addresses.

## Cycles without a counted redirect

**Found by** an independent, model-run test of the core. The target of a move was cut off before the player arrived, and one reload got 50 cacheable 301s in 0.02 to 0.3 s, where the script stopped.
Under load, five other reloads were still redirected after 8 hops. Those are not traced.

**Cause.** 37d92860 made a target send back a viewer that it cannot serve, as a move. That has no hop count, so the source did not cancel its move. Forwards have none either, and erased
the count of earlier redirects. Unit tests showed two more cycles: of a move and an outdated forward, and of forwards whose shortening messages are lost.

**Fix.** No redirect erases the count. Only a move away from a slot, and a forward for a token that is over 2 s old, add no hop and can be cached. A move or forward signs a new token, so any later
forward of that request is a counted 307, as is every return.
`TestPlayerStaysAtTheSourceIfTheTargetOfItsMoveSendsItBack`, `TestCycleOfForwardsEndsAtTheHopLimit`, `TestMoveNeitherResetsNorRaisesTheHopCount`

| Option, not built | Why not |
|---|---|
| Count every move and forward | A player keeps the URL, so a rolling restart would use up its hops |
| Count a forward unless this server has served its token | A player that is moved at its first reload would never get a 301 for another variant |
| Make the move a 307 | hls.js, Chromium and GStreamer would stop when the source exits |

Afterwards the script's reload ended with 200 after 2 redirects. A client that caches 301s got 200 for 25 of 25 reloads during the partition, after at most 3 redirects.

**Cost.** A forward is a 307 for 2 s after a token's signature, and for 32 s in the last minute of a pathway's token. The 301 of a canceled move stays in a browser's cache, so its reloads still pass through that target.
