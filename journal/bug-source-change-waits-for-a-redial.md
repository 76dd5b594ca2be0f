# A source change waited for the redial of a dead server

**Found by** `TestLostSubscriptionIsRenewedWithoutAnotherCandidate`, which failed in 9 to 17 of 200 runs, and in none at 03ac1ae5.

**Cause.** Redials to a server that refuses connections are up to 1 s apart, and a message waits for the next one. A replica's probes keep that delay at its maximum.
When the replica then subscribed to that server, it learned of the failure up to 1 s later, and only then tried its next candidate.

**Fix.** The choice of a source leaves out a server whose next dial is delayed. A new boot ID or a connection from that server ends the delay, as before. The test then passed 300 times.

**Cost.** One lookup in a map for each candidate.

**Test.** `TestSourceChangeDoesNotWaitForTheRedialOfARefusingServer`.
