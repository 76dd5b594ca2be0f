# Each election in etcd restarted the wait after a restore

**Found by** an independent, model-run test of restores, at 557202e.

**How it showed.** One server stayed down across a restore, and the etcd members got a rolling restart 100 s later. A new broadcast got 503 until 419 s and 420 s after the restore, and until 316 s without that restart.

**Cause.** Only a lease of 315 s measured the wait, and a new leader gives every lease its whole TTL again.

**Fix.** Each node also measures 315 s on its monotonic clock, from the first read that shows the started timer, and then ends the wait. That read follows the start, so the wait cannot end early.
The same scenario then saved 316 s after the restore, and after 320 s and 321 s on loaded cores.

**Limit.** By reading, the wait is still longer if every server and directory node restarts during it, and etcd also has an election.

**Test.** `TestWriteBackTimeEndsWithoutTheExpiryOfItsLease`.
