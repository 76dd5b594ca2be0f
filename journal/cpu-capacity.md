# A reserve of CPU time for running broadcasts

## Problem

An independent, model-run [test of overload](limits-of-one-core.md#streams) found that a server admits starts until its running broadcasts save late or lose segments.
Starts stopped only at a queue of 100 ms, and between such queues each server admitted 10 a second. Nothing knew how full the cores were:
the viewers' reserve compared the process's use with `GOMAXPROCS`, which Go sets to 2 under a quota of 1, and which says nothing about other processes.

## Decision

| Rule | Reason |
|---|---|
| `cpu.CapacityMeter` reads the quota of the control group and its ancestors every 10 s. Both reserves use it | `GOMAXPROCS` is rounded up, to at least 2 |
| For starts, a server on shared cores counts only on its proportional part of the last spare core | Six servers that each count on all idle time stop at 96% of their core |
| Other processes count only for 30 s after a tenth of the probes of 2 s were late | A busy neighbor that causes no wait is no reason for a refusal |
| A server with 128 streams refuses starts above 80%, or while it is saturated. 1.5 ms for each new stream do not count | Otherwise the starts' own cost slows a fleet's start |
| For 30 s after that, the rate of starts follows the spare capacity | 10 a second are too many for parts on a full core, and too few on an idle one |
| A directory node offers a refused start to the next server, and a server that limits starts reports itself as slow | Each directory node chose the same server again. An ffmpeg file waits at its server |
| After a refusal, the Go publisher does not extend an upload beyond its backlog | A first segment that was accepted at 15 to 20 s had expired successors |

Failovers, resumes and ends are no starts, and are not refused.

## Measurements

Real processes in the [split layout](limits-of-one-core.md#method), one run each, on four cores of a busy virtual machine whose speed varied by about a third.
All runs are invalid, because viewers wait for refused streams, or by lag. 3,200 broadcasts start on 6 servers and one core:

| Build | Running | The core at the end | Late saves | Dropped uploads |
|---|---|---|---|---|
| 29b35bf1 | About 2,500 | 100% | 5,863 | 153 |
| The reserve, counting the starts' cost; two runs | 1,810; 1,550 | 80% | 0; 0 | 89; 98 |
| Without that cost | 2,100 | 77 to 100% | 0 | 149 |
| **Also the publisher's rule** | 1,760 | 87 to 100% | 129 | 0 |

The 129 late saves fell in 10 s in which the hypervisor took 0.3 cores of the machine. The listed drops of the middle rows were all at a broadcast's second number.
Of 800 broadcasts with parts on 3 servers, 29b35bf1 started all and collapsed, with 1,882 violations. Without the publisher's rule, 444 start, at 85% of the core and with 7.
1,200 broadcasts that need half of the core had no refusal, and a first save's p99 of 0.27 s against 0.45 s, even with the starts' cost counted.
360 with parts, which need 70% of it, had 217 refusals while their starts filled the core, and a p99 of 13 s.

**The reserve costs capacity.** In a fast period, one core carried all 800 broadcasts with parts at 96%, with two late saves.
The quota was tested only with files in a temporary directory, not with a real control group.

## What failed

- **Reading the cores' times only after late probes.** The first estimate came 2 s later, and all 800 broadcasts had started by then. A server that uses 5% of a core now always reads them.
- **Shared cores in the viewers' reserve.** In the raid to 26,000 it admitted 17,300 and 20,400 viewers instead of 21,600, and as many fetches stayed unanswered.
  With directory nodes at normal priority only 7,250 were admitted, and 18,800 refused viewers kept the core full. We infer that their load kept the reserve closed.
  In `busy-region-lost` it refused none of 17,000 initial viewers, because joins do not count. So viewers get only the quota.

## Tests

`TestSaturatedServerLimitsStartsBeforeSavesAreLate`, `TestStartsLeaveAReserveOfCPUTime`, `TestStartsOnCoresWithRoomAreNotSlowed`, `TestRefusedStartGoesToAServerWithCPUTime`,
`TestBroadcastThatStartsAfterRefusalsLosesNoLaterSegment`, `TestUsedShareFollowsTheQuotaAndOtherProcesses` and `TestQuotaLimitsTheCoresAndMayChange`.
