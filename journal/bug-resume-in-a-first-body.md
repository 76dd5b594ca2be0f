# A resume in a first body waited 2.1 s for a replica

**Found by** a model-run repetition of seed 9104 of [the black-box check](bug-false-alarms-of-the-black-box-check.md#runs), as `freshness/resume-late`.

**Symptom.** Both holders of a stream were paused, and one of them was sending a Go viewer its first body. The viewer's resume was refused 5.3 s after the last byte. Promise 4 allows 4 s.

**Cause.** `getReplicaDeadline` gave the short wait of a resume only to a request with `after`. A viewer has none until a body is complete, so its resume waited for a starting replica for the whole hold, after 2.9 s of silence.

**Fix.** A request of the live route with a token for the same stream and `max_stale=2.5`, the Go viewer's default, gets the short wait too. Switches, HLS sessions and reservations keep the long one.
On processes with both holders paused, such a request was refused after 2.10 s, and now after 0.60 s, like one with `after` (two trials each). With only the owner paused, it gets its segment at once, as before.

**Failed:** the short wait for exact joins too. In an independent, model-run test with 320 ms between regions, 10 of 12 such viewers got only 503 for 21 s, because each retry started a query of over 0.6 s again.
So a viewer with a lower `max_stale`, or none, still waits 2.1 s.

**Cost.** A viewer with a token but no complete segment gets a refusal and retries, if its new server needs over 0.6 s for a replica.

**Tests.** `TestResumeInAFirstBodyWaitsNoLongerThanAnyOther`. `TestDisplacedViewerWaitsAtOneStaleServerOnly` used `after=0` to get a wait of 2 s. Its replica now becomes stale after 0.5 s.
Its assertions are unchanged, and it still fails if a resume that has waited may be redirected.
