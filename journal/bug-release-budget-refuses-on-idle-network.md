# The budget of redirects refuses viewers on an idle network (open)

**Found by** an independent, model-run test of the [budget](packet-queue-recovery.md), which caused it. A server with 600 viewers lost its path to both holders, but not to the other servers.
In two runs its viewers got about 700 refusals and skipped about 1,470 segments. At `03ac1ae5` they had no refusal, and skipped 450.

**Cause.** All viewers are due at the same age of the proof. A burst of 100 passes, and the others return in bursts, because hints are whole seconds. The evacuation takes about 5 s instead of 2.

**Not fixed.** Without the budget, those simultaneous handshakes collapse a busy network, which is worse. The next attempt should spread the release ages of every stale replica, as those of a partitioned server are,
or hold a request until its token is due.

**Test.** `TestServerWithoutSourcesRedirectsItsViewersOnAnIdleNetwork`, an expected failure.
