# An old takedown told viewers that a running broadcast had ended

**Found by** an independent, model-run test of ingest and delivery.

**How it showed.** A stream had once been taken down, and was live with a new key. After a restart of all servers, up to 10 of 108 viewers got 410.

**Cause.** A server applies every earlier takedown at its start. That ended each replica without a segment, and peers had already created some.

**Fix.** A takedown ends a replica only if its location is known and not after the takedown's epoch.

**Test.** `TestEarlierTakedownDoesNotEndAReplicaWithoutSegments`.
