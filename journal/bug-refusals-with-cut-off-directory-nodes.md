# Admitted viewers were refused while all directory nodes were cut off

**Found by** an [independent, model-run test](independent-check-of-0.8.0.md#the-second-checker) under faults, seed 9111. An admitted viewer or HLS player that asked another node than its last one got 503.

## Causes and fixes

| Answer | Cause | Fix |
|---|---|---|
| `no-capacity` from a directory node | After 3 s it had dropped every server. It redirected to another directory node, which had too, and which refused. That lasted at least 3 s beyond the fault | A node with neither a usable server nor a summary sends the viewer to its token's server, if that has a lease. It also reads the token in an HLS path, which may have expired |
| `stale-replica` from a server without the stream | A resume waits 0.6 s for its replica. The entry lookup took 0.4 s, and the question for the stream's location 0.4 s more before etcd was read. So the first request always failed, also with paused directory nodes | [Undone](#undone-an-early-read-of-etcd) |

A request with `hops=3`, or from a stale server, is still refused. The Go viewer sends the former after one redirect to an unresponsive server.

## Measurements

Real processes on four cores of a busy machine: three regions 40 ms apart, each with a directory node and two servers. The fault lasts 8 s. Each row is one run. "Fixed" is 4260ee54, which also had the undone change for servers.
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

## Undone: an early read of etcd

In 4260ee54, a server without heartbeats made no entry lookup for a resume, and read etcd while it asked other regions' directory nodes. Its 10 remaining refusals of live viewers all began in the fault's first 0.7 s.

An independent, model-run test of that change paused only one region's directory node. A nearly full server then refused 23 to 47 of 476 resumes although others had room, against none before.
Each read that won canceled a hedged call, which counted as a useless hedge, so later lookups reached only the paused node. Not counting canceled calls gave no refusal in one run.
But 1,200 requests for offline streams also made about 1,180 reads of etcd instead of none, up to the limit of 100 a second for each server.

That load follows a single fault, whereas the refusals need the loss of all directory nodes and a change of server. So the change is undone, and **those refusals are open.** A repetition at the same server within 3 s is served.
A later test paused all directory nodes and then killed a server. Of 12 viewers that tried their nodes in turn, 5 resumed after 17 to 22 s in one run, and 4 had nothing after 35 s in another, as at a5c38dce. With the early read all resumed within 0.3 s. `bitlark watch` missed nothing in any run.
So the change is worth another attempt, with canceled calls not counted and an early read only for a resume.
A redirect to the token's server was not tried, because it fails for a viewer that has just lost that server.

**Tests.** `TestCutOffDirectoryNodesReturnAViewerToItsServer`. The expected failure is `TestResumeOutlastsAPauseOfAllDirectoryNodes`.
