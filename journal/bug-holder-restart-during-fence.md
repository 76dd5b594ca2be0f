# A holder that restarts during a fence stops its broadcasts

**Found by** an independent, model-run test of the restore. Still open; 074a7c2 does the same. The expected failure is `TestBroadcastOutlastsTheRestartOfAHolderDuringAFence`.

**How it shows.** With 3, 4 and 6 servers and 12 broadcasts each, one server restarted during a fence. The 23 broadcasts of which it was a holder stopped until the restore. The other 13 paused for at most 0.6 s.

**Cause.** A restarted process has no role, because its disk may be old and it has forgotten its seals. It needs a new epoch, and a fenced etcd starts none, like one that is down.

**Attempt.** No other server can start an epoch during a fence. So a holder that had confirmed its epoch after the fence, and whose partner had restarted, started the next one without etcd. The restore then kept that
record. The expected failure passed. In the simulation, with 50 seeds for each row, all broadcasts saved during the fence:

| The fence ends by | The epoch's record is | Result |
|---|---|---|
| A restore | Either | No violation |
| The return of the right volume | Not evidence of a loss | The acknowledged segment was deleted in 50 runs: 48 false proofs and 2 false 410 |
| The same | Evidence of a loss | The right volume was fenced in 50 runs |

It lost. No node can tell lost data from a wrong volume, and the right volume has never heard of that epoch. Either its recovery deletes saved segments, or one restart turns
[a harmless mistake](bug-etcd-remedies-fail.md) into a restore of the whole cluster.

**Not built.** The restarted server could rejoin the same epoch, which needs no record. But it has forgotten its seals and its tail reports. If it has reached the right volume in between, a takeover or a jump may have closed
that epoch there, and the pair would assign the successor's numbers again.
