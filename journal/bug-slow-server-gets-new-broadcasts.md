# A slow server got new broadcasts

**Found by** an independent, model-run test of servers that are slow but not dead, after a run at full scale in which a tenth of the hosts were slow.

**Symptom.** Broadcasts that began while one server had a third of its CPU time had save after save of 1 to 3 s.

**Cause.** The server that gets a stream's first upload became its owner, and the ranking of backups ignored CPU time. One pong clears a suspicion.

**Fix.** A server is slow once stalls of over 0.3 s and queues of over 0.1 s have cost it 2 s, and until 30 s after the last such loss. A stall counts for at most 1 s, so one pause changes nothing.
Pongs and `Prepared` carry that flag. A slow server is the last of the remote candidates for a backup, or of the local ones, and it prefers a neighbor in its region as the owner of a stream without holders.
The rule applies while at most one, or a third, of the servers with a recent report are slow. It starts no epoch and excludes no server.

These options were rejected by reading, without a measurement:

| Option | Why not |
|---|---|
| Last of all candidates, as after a read fault | A backup in the owner's region, or without a lease, would precede a slow one that survives a region's outage |
| An owner in any region | Directory nodes would send its uploads through the slow server |
| The flag of `Node.LacksCPU` | One stall sets it, and it ends after 3 s |
| Replace a slow holder at the next broadcast | The slow server would have to send the window |

## Measurements

The lab ran 8 servers in 2 regions on 2 cores, with 60 streams and 700 viewers. One server had `cpu_limit` 0.33 for 45 s. Other programs ran on the machine.
Each cell compares one run before the fix with one after it. All were valid, without a violation. A new broadcast began at least 5 s into the fault. Times count from an upload's first attempt.

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| New streams with the slow server as a holder, in builds that log each epoch | | | 8 → 0 of 44 | 5 → 0 of 32 |
| Later saves of new broadcasts over 1 s, of 225 to 358 | 13 → 0 | 8 → 0 | 23 → 0 | 1 → 0 |
| Their maximum, s | 3.48 → 0.29 | 2.30 → 0.29 | 3.28 → 0.29 | 1.29 → 0.29 |
| First saves over 1 s, of 35 to 43 | 3 → 4 | 3 → 3 | 7 → 5 | 3 → 2 |
| Saves of older broadcasts over 1 s, of about 1,050 | 100 → 35 | 42 → 25 | 64 → 22 | 62 → 44 |
| Their maximum, s | 4.60 → 4.29 | 4.29 → 5.32 | 2.76 → 3.78 | 5.20 → 4.32 |

The fix does not act on older broadcasts, and the cause of their change was not traced. A first upload still passes the slow server, because directory nodes do not know the flag.
Many slow servers at once were only simulated.

**Tests.** `TestSlowServerIsTheLastChoiceForANewBroadcast` and `TestFailoverSelectsNoSlowBackup` fail without the fix. `TestSlowServerHoldsANewBroadcastIfNoOtherCan` shows that no server is excluded.

**Cost,** by reading. A coordinator that first learns the flag from `Prepared` needs another round trip, also in a failover. A slow server waits 0.4 s for each of up to three silent neighbors.
It stays the owner if its region has no other failure domain.

## What remained

[Later work](slow-servers.md) has fixed all of these. The figures are the independent test's, from before the fix, with the same workload.

- **It keeps its streams** (`TestServerThatStallsRepeatedlyLosesItsStreams`). Its own round trips extend its timeout and are subtracted from the append lag. One stream had 13 saves of 0.9 to 4.0 s and no failover.
  A flagged holder could hand over at a limited rate, as after a read fault.
- **It stays in entry lists,** because one report makes it healthy. Joins that touched it had a p99 of 1.7 to 2.2 s, and the others 0.29 s.
- **It stays a gateway and a standby,** by reading. Those choices ignore CPU time.
- **Its viewers are not moved.** With stalls of 0.8 to 1.8 s it dropped 30 viewers in 50 s, and with stalls of 0.1 to 3 s it dropped 38.
