# The wait after a restore never ended with servers of 074a7c2

**Found by** an independent, model-run test of the restore fixes. It was a regression of 95dc4c0.

**How it showed.** This release restored etcd while all servers ran 074a7c2. After 377 s, upgraded directory nodes still answered 503 to key replacements, the stream list and joins of unknown streams.
The first server to be upgraded, however late, failed `/healthz`, which stops a rolling restart.

**Cause.** Only a server of this release started [the timer](bug-keys-wrong-after-late-start.md). One of 074a7c2 neither starts it nor releases itself.

**Fix.** The restore and every upgraded node start the timer if a server of 074a7c2 is live. Its lease expires without an upgraded node, so the first one ends the wait at once.
The lease of an upgraded server does not count: an old copy of etcd can still have that of a stopped one.
On real processes, no request got 503 after 335 s, and the first upgraded server was healthy: in two runs with an upgraded directory node, and in two with only 074a7c2.

**Cost.** By reading, the lease of a stopped server of 074a7c2 starts the 315 s at the restore, as before 95dc4c0.

**Test.** `TestWriteBackTimeStartsWithAServerOf074a7c2`.

**Open.** If no server runs during the restore, and only nodes of 074a7c2 start after it, the 315 s begin with the first upgraded node. A registration of 074a7c2 has no start time.
Starting the timer at every restore would let revoked keys save after a late start again. The case "it starts while no upgraded node runs" is the expected failure.
