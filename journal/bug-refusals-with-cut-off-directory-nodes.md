# Admitted viewers were refused while all directory nodes were cut off

**Found by** an [independent, model-run test](independent-check-of-0.8.0.md#the-second-checker) under faults, seed 9111. An admitted viewer or HLS player that asked another node than its last one got 503.

## Causes and fixes

| Answer | Cause | Fix |
|---|---|---|
| `no-capacity` from a directory node | After 3 s it had dropped every server. It redirected to another directory node, which had too, and which refused. That lasted at least 3 s beyond the fault | A node with neither a usable server nor a summary sends the viewer to its token's server, if that has a lease. It also reads the token in an HLS path, which may have expired |
| `stale-replica` from a server without the stream | A resume waits 0.6 s for its replica. The entry lookup took 0.4 s, and the question for the stream's location 0.4 s more before etcd was read. So the first request always failed, also with paused directory nodes | Without heartbeats, a resume makes no entry lookup, and the server reads etcd while it asks other regions' directory nodes |

A request with `hops=3`, or from a stale server, is still refused. The Go viewer sends the former after one redirect to an unresponsive server.

## Measurements

Real processes on four cores of a busy machine: three regions 40 ms apart, each with a directory node and two servers. The fault lasts 8 s. Each row is one run.
The short script has 60 streams with one viewer and one HLS player each, which ask a random node every 5 s. A refused one repeats its request at the same node every second.

| Load | Build | Fault | Refused by directory nodes | Refused by servers |
|---|---|---|---|---|
| Script | a5c38dce | Directory nodes cut off together | 234 | 25 |
| Script | Fixed | The same, two runs | 0, 0 | 1, 2 |
| Script | Fixed | Each one cut off alone | 0 | 3 |
| Script | Fixed | All paused; viewers ask only servers | | 2 |
| Seed 9111 | a5c38dce | Cut off together | 51 of viewers | 26 of viewers |
| Seed 9111 | Fixed | The same | 0 of viewers | 2 of viewers |

HLS reloads of seed 9111 got 503 45 times before, and 3 times after. Those three began up to 3.5 s after the fault. The two that were read were for a broadcast that had ended over 20 s earlier.
A stale server had sent them to a directory node that still lacked reports. Why that server was stale is not traced.

## Costs

- If all servers that a directory node hears have crashed or paused, a viewer with a token gets a redirect to its failed server instead of 503, until that server's lease ends.
- While a region's directory nodes are down, each replica start there reads etcd, within the existing limit of 100 a second for each server. Before, another region's node answered most.
  That node names only the holders as sources, as etcd does. A saturated server, and one that has never had a heartbeat, keep the old order.

## Still open

All 10 remaining refusals of live viewers began in the fault's first 0.7 s, before the heartbeats were 1.2 s old. The server keeps the location once it has it, and the viewer's next request is served.
An earlier read of etcd would make every slow directory node add load to etcd, which is [why it waits](bug-replica-start-and-copy-limits.md). A redirect to the token's server would fail for a viewer that has just lost it.
Neither was tried. By reading, a resume is also refused if the read of etcd and the subscription together take over 0.6 s.

**Tests.** `TestCutOffDirectoryNodesReturnAViewerToItsServer`, `TestServerWithoutHeartbeatsReadsEtcdAtOnce` and `TestResumeMakesNoEntryLookupWithoutHeartbeats` fail without the fixes.
The expected failure is `TestResumeOutlastsAPauseOfAllDirectoryNodes`.
