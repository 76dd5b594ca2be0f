# A switch, raid or move gave up the slot before it had succeeded

**Found by** independent, model-run tests of delivery and of the clients. With no fault, a raid from 3 to 6 Mbit/s left 536 of 1,500
admitted viewers with neither stream. A switch to an ended stream, or a move to a server that paused, also cost viewers their capacity.

**Cause.** Four places released first and acquired afterwards.

| Place | Before | Now |
|---|---|---|
| Redirect of a switch that does not fit | Removed the slot | Keeps it until the target reports a response. Each repeat renews it |
| Switch on one server | Replaced the slot and lowered its rate at admission | A pending switch reserves the larger rate, and replaces the slot with its first 200 or 204 |
| Planned move | Removed the slot with the redirect | Keeps it until the target reports a response. A request that returns cancels the move |
| Go viewer | Forgot its token after a 404, 410 or 403 | Keeps its position and server until the switch has a response, and repeats a refused switch there |

**The way back from a move.** A header in the 307 would not reach a client that follows redirects automatically. So the redirect waits for a
response that names the source as the first standby, which clients of 074a7c2 already obey. A paused target later answers the abandoned request and
claims the viewer; the source ignores that claim once. After three returns the slot goes with the redirect, or a client that ignores redirects would block a drain.
A request with `hops=3` was also redirected by a move. It is now served, and counts as a return.

| Option | Why not |
|---|---|
| Check the target before replacing the slot | It can still end, turn stale or be refused for the link, and the request can be canceled |
| Keep only the larger rate after a failed switch | The way back would need the replica again, and cost credit |
| Let a switch back continue after the last segment | Built first. The viewer then played a backlog where a switch promises the newest segment. `newest=1` gives that without a duplicate |

**Cost.** A move starts one poll later if its reservation arrives between two polls, and holds two slots for up to one more hold (2.1 s).
The messages between servers are unchanged. A target of 074a7c2 reports no arrival, so the source's slot expires after 10 s.

**Tests.** `internal/delivery/switch_test.go`, `client/switch_test.go`. Two existing tests expected the early release, and now wait for the target's report.
In the reproduction with 140 viewers, 19 switched, 121 stayed and none was dropped.

**A regression.** The Go viewer first repeated every refused switch at its own server. An independent, model-run test showed that it then never left a server that was cut off.
It now returns there only after another node's refusal (`TestRefusedSwitchLeavesTheViewersServer`).
