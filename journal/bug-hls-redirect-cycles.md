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
