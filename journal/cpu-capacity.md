# A reserve of CPU time for running broadcasts

## Problem

An independent, model-run [test of overload](limits-of-one-core.md#streams) found that a server admits starts until its running broadcasts save late or lose segments.
Starts stopped only at a queue of 100 ms, and between such queues each server admitted 10 a second. Nothing knew how full the cores were:
the viewers' reserve compared the process's use with `GOMAXPROCS`, which Go sets to 2 under a quota of 1, and which says nothing about other processes.

## Decision

| Rule | Reason |
|---|---|
| `cpu.CapacityMeter` reads the quota of the control group and its ancestors every 10 s. Both reserves use it | `GOMAXPROCS` is rounded up, to at least 2 |
| Other processes count only by the delays that they cause | [Their use](#regressions) does not show what the scheduler would give the server |
| A server with 128 streams refuses starts above 80%, or while it is saturated. 1.5 ms for each new stream do not count | Otherwise the starts' own cost slows a fleet's start |
| For 30 s after that, the rate of starts follows the spare capacity | 10 a second are too many for parts on a full core, and too few on an idle one |
| A directory node offers a refused start to the next server | Each directory node chose the same server again |
| A server [delegates](bug-first-files-split-between-servers.md) a start that it refuses | An ffmpeg file waits at its server, so the directory node sees no refusal |
| After a refusal, the Go publisher does not extend an upload beyond its backlog | A first segment that was accepted at 15 to 20 s had expired successors |

Failovers, resumes and ends are no starts, and are not refused.

## Measurements

Real processes in the [split layout](limits-of-one-core.md#method), one run each, on four cores of a busy virtual machine whose speed varied by about a third.
Builds with the reserve also had the estimate of shared cores, which was [removed](#regressions) later.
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

## Regressions

An independent, model-run test of the reserve found two on real processes.

**A busy neighbor made a lightly loaded server refuse every start.** For 30 s after late probes, a server counted only on its own use and its proportional part of the cores' idle time.
Without idle time its share was therefore 100% at any use. Idle time cannot show what the scheduler would take from other processes, which depends on their policies and weights, so the estimate is removed.
Three servers with 400 streams each shared a core with busy loops, and 20 broadcasts started:

| Busy loops | Started with the estimate, two runs | Started without it, one run | Slowest running save without it |
|---|---|---|---|
| 2 with `SCHED_IDLE`, and a pause of 0.3 s | 0 | 20 in 0.1 s | 0.05 s |
| 5 | 0 | 20 in 0.4 s | 0.29 s |
| 8 | Not run | 20 in 0.5 s | 0.48 s |
| 12 | Not run | 0 | 2.3 s |

The cost: servers that share their cores keep no reserve, and refuse starts only once they are saturated.

**Starts then overloaded shared cores.** Another such test found more late saves than before the reserve. Between two shortages, each of six servers took the others' five sixths of the core for spare time.
This is open, and `TestStartsOnASharedCoreStayNearItsCapacity` is the expected failure. One attempt, c7664c3e, was undone.
In it, a server that had lacked CPU time for 2 s in all took its use at that time for its capacity, until 30 s after the last shortage. It still started 2 broadcasts a second, because the other processes might have ended.
3,200 broadcasts on 6 servers and one core, in runs that are invalid because viewers wait for refused streams, on a busy machine:

| Build | Late saves in each run | Dropped uploads |
|---|---|---|
| **Without that rule, as today** | 17,192; 10,496 | 331; 291 |
| Counting only `IsSaturated`, and not the delay of the event queue | 17,430; 1,565 | 173; 285 |
| Counting both | 84; 264; 3,165 | 30; 67; 131 |

The core still filled, because nothing limited the starts before the first shortage. 1,200 broadcasts that fit had no violation, and a first save's p99 of 0.7 s. Beside 5 and 8 busy loops, 20 starts took 0.2 and 0.4 s.
After a pause of 0.3 s beside `SCHED_IDLE` loops they took 3.2 s instead of 0.1 s (one run each).

**That attempt made idle servers refuse starts after a pause.** An independent, model-run test of it found this. The use of a lightly loaded server at a stall is at most its demand, so any later use exceeded 80% of the estimate.
Three servers held 240 broadcasts, with about 0.1 of 4 cores each. From 6 s after the fault, 200 more started within 10 s, and followed `Retry-After`:

| Fault | Refused with the attempt | Slowest start | Refused after undoing it, one run | Slowest start |
|---|---|---|---|---|
| For 4 s, the servers run for 10 ms of every 200 ms | 134 | 47 s | 0 | 0.1 s |
| A pause of 4 s | 134 | 51 s | Not run | |
| A pause of 2 s | 134 | Not recorded | 0 | 0.1 s |

A pause is an ordinary fault at any load, whereas the older bug needs shared cores and more broadcasts than fit. The attempt's test had no case in which the shortage had ended.
`TestIdleServerAcceptsAllStartsAfterAPause` has it, and gets 20 of 200 starts with the attempt. Doubling the minimum rate for each 2 s without a shortage was not tried.

**ffmpeg runs did not start at a refusing server, although others had room.** Their files avoided it only as a slow server, and slowness is ignored if over a third of a region reports it.
A reported flag, `RefusesStarts`, had no such limit, because the other servers refuse starts before they are full. With 22 busy loops on the core of two of four servers, 1 of 10 runs saved no file without it,
and those servers counted 159 refusals. With it, all saved 12 of 12 files, without a refusal (one run each). That flag [lost other runs](bug-first-files-split-between-servers.md), and delegation has replaced it.

## What failed

- **Reading the cores' times only after late probes.** The first estimate came 2 s later, and all 800 broadcasts had started by then.
- **Shared cores in the viewers' reserve.** In the raid to 26,000 it admitted 17,300 and 20,400 viewers instead of 21,600, and as many fetches stayed unanswered.
  With directory nodes at normal priority only 7,250 were admitted, and 18,800 refused viewers kept the core full. We infer that their load kept the reserve closed.
  In `busy-region-lost` it refused none of 17,000 initial viewers, because joins do not count. So viewers get only the quota.

## Tests

`TestSaturatedServerLimitsStartsBeforeSavesAreLate`, `TestStartsLeaveAReserveOfCPUTime`, `TestIdleServerAcceptsAllStartsAfterAPause`, `TestStartsOnCoresWithRoomAreNotSlowed`, `TestRefusedStartGoesToAServerWithCPUTime`,
`TestBroadcastThatStartsAfterRefusalsLosesNoLaterSegment`, `TestUsageIsTheMeanOfOneSegmentDuration` and `TestQuotaLimitsTheCoresAndMayChange`.
