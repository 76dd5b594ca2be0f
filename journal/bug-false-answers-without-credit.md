# A viewer without repeat credit got a false 410 or 204

**Found by** an independent, model-run test of delivery. After several switches and one broken connection, a viewer got 410 without the last segment,
or 204 for 10 s while it lacked the newest.

**Cause.** Without credit the server raised the viewer's position to the withheld segment, and used that position for the end and the 204 too.

**Fix.** Both depend on the viewer's own `after`. A request whose segment is withheld still waits for the next one, whose marker covers it. Otherwise it gets
503 `unavailable`. A failed switch no longer costs credit. One free repeat of an incomplete body was rejected: any client can leave a body incomplete.

**Cost.** Such a viewer is refused for up to 10 s, or resumes at another server.

**Test.** `TestViewerWithoutCreditGetsNoFalseAnswer`.
