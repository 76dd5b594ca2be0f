# A viewer without repeat credit got a false 410 or 204

**Found by** an independent, model-run test of delivery. After several switches and one broken connection, a viewer got 410 without the last segment,
or 204 for 10 s while it lacked the newest.

**Cause.** Without credit the server raised the viewer's position to the withheld segment, and used that position for the end and the 204 too.

**Fix.** Both depend on the viewer's own `after`. A request whose segment is withheld still waits for the next one, whose marker covers it. Otherwise it gets
503 `unavailable`. A failed switch no longer costs credit. One free repeat of an incomplete body was rejected: any client can leave a body incomplete.

**Second round.** That refused a viewer that follows the rules for up to 10 s: after ten quick switches, or three lost bodies. A request that is the only one on its slot now waits until the
slot has 2 s of credit, which is within its hold, and pays all that it has. One price of 2 s for every repeat would be simpler, but would let 50 concurrent replays gain 20 segments in 20 s instead of 4.

An independent, model-run test still got 14 refusals in 1,918 switches: a request overtook the end of the one that its viewer had canceled. Three other open requests are now tolerated, and
`SwitchStream` to the current stream cancels nothing.

**Cost.** A loop of single repeats gains one segment in 2 s, as a loop of switches always could. Concurrent requests with one token can still be refused, and so can a resume at a
server where the viewer spent its last credit under 2 s ago.

074a7c2 refused none of them. In the package's fixture, 2 to 8 concurrent repeats without credit got the false 204 or 410 there, unless one got the next segment. Today one more gets the repeat, and the rest get 503.
The documents said that this takes five requests, but it takes two: the tolerance lets four wait for the credit, which pays for one body in 2 s. Serving all four would let one token take the bandwidth of four viewers.

**Tests.** `TestViewerWithoutCreditGetsNoFalseAnswer`, `TestViewerWithOneRequestAtATimeIsNeverRefusedForCredit`.
