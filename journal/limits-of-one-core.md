# The limits of one core

Which load breaks the system first, how much useful work remains beyond it, and does it recover? An independent, model-run test of overload raised four kinds of load. It changed no product code.

## Method

All figures are measured on real processes at 7f4d2acc, with `bitlark-lab run --segment-bytes 300 --record-history`, TLS, and data in memory. They are the costs of coordination, not of bytes.
**Each row is one run.** Two or three ran at once in separate network namespaces, on a virtual machine whose other cores were busy. Its speed varied, so a limit is approximate.
"Old" rows ran the nodes of 03ac1ae5 under the same clients (`--node-executable`). Each process could open 20,000 files.

| Layout | Cores |
|---|---|
| Shared | All nodes on one, as with `scripts/run-on-few-cores.sh`. The load has one to three others |
| Split | All servers on one, and directory nodes and etcd on a second. The load has two to four others. The wrapper of `--node-executable` selects the core by its working directory |

| Workload | Fleet | Load |
|---|---|---|
| Streams | 3 servers in one region | N broadcasts start in a warm-up of 40 s (50 s for 2,000). 30 s are measured, with a raid of 50 viewers. Shared, without parts: 20 s, 25 s and 100 initial viewers |
| Viewers | The same | 30 streams. N viewers join in a warm-up of 20 to 45 s, and 20 s are measured |
| Raid | The same | 30 streams and 6,000 viewers, or 3,000 with parts. The others join one stream within 20 s |
| Partition | 6 servers in 3 regions | 30 streams and 1,500 viewers. One region is cut off from 3 to 23 s. N viewers raid the third stream from 4 to 19 s |

A run is invalid if the load generator is late ("lag"), runs out of files ("files"), or over 1% of the initial viewers have not joined at the start ("joins"). So only a raid gives a valid excess of viewers.
CPU is the use of the servers' core. Violations exclude the excused ones.

## Streams

| Streams | Layout | Valid | Violations | Result |
|---|---|---|---|---|
| 1,600 | Split | Yes | 0 | 70% CPU; upload p99 0.4 s |
| **1,800** | Split | Yes | **0** | 82% CPU; p99 0.8 s |
| 2,000 | Split | Yes | 889 | 1,000 saves/s at 91% CPU. 885 late saves, 4 dropped uploads |
| 2,400 | Split | Lag | 6,002 | All start; about 1,200 saves/s |
| 3,200 | Split | Lag, files | 19,022 | 3,166 start; 1,090 to 1,560 saves/s |
| 1,600 on 6 servers | Split | Yes | 554 | From 70% CPU, 10 s of late saves with 71 new epochs, and then whole again. Up to 1 core of the machine was stolen then |
| 3,200 on 6 servers | Split | Yes | 9,866 | 2,491 start; 1,130 saves/s, 940 of them within 2 s of their first attempt. 316 dropped uploads |
| The same, with the experiment below | Split | Yes | 1,186 | 2,174 start; 1,070 saves/s, 1,040 within 2 s. 260 dropped uploads |
| 1,200, old | Split | Yes | 2,427 | From 74% CPU, 15 s of late saves, and then whole again |
| 1,600, old | Split | Lag | 3,415 | 100% CPU throughout |
| 3,200 on 6 servers, old | Split | Lag | 2,143 | **No save** from 35 s after the first start |
| 1,000; 1,500; 2,000; 4,000 | Shared | Joins; also lag at 2,000 | 44; 247; 317; 29 | Keys take 6 to 10 s at the median, so these runs measure the starts. 1,000; 1,498; 1,215; 1,274 start |

The runs with 6 servers have `--hls-share 1`, which gives the load more workers. With 3 servers, 2,000 streams also exceed the 1,250 priority connections that 20,000 files allow, and servers close unused ones.

**Saves do not collapse, but admitted broadcasts are late.** 3,200 streams are 1.6 times the capacity of about 1,000 saves/s, and 1.8 times the clean load. The mean exceeds the target of 85% of the capacity.
The worst 5 s had 64%, and 26% within 2 s, while the hypervisor began to steal time (up to 3.2 cores). No run ends its excess of broadcasts, so recovery is unmeasured.
In that run's profile, the ownership node has 33% of the servers' time (heartbeats 9%, ticks 6%), HTTP handlers 19%, garbage collection 9%, the lab's link emulator 9% and handshakes 6%.

**Starts are refused too late.** The servers logged "process lacks CPU time" at about 600 streams, with queue delays of 15 to 54 ms, and 1,100 more started in the next 10 s.
`overloadState.observeTick` ignores that signal. It needs a delay above 100 ms for 300 ms, or an ownership node that is 85% busy. Between such delays each server admits 10 starts a second, even on a full core.
`TestSaturatedServerLimitsStartsBeforeSavesAreLate` showed that, until [a reserve](cpu-capacity.md) fixed it.

An experimental build also refused starts while `Options.IsSaturated` was true. It passes that test, and had an eighth of the violations, but less time was stolen from its run. It refused starts from 550 streams on, and still filled the core.
So a fix also needs a reserve of CPU time, as viewers have.

## Viewers

All are in the shared layout.

| Viewers | Valid | Violations | Result |
|---|---|---|---|
| 8,000 | Yes | 0 | About 45% CPU; join p99 275 ms |
| **11,000** | Yes | **0** | 62% CPU; join p99 292 ms; 94 µs of server time for a delivery |
| 11,000, old | Yes | 0 | 75% CPU; join p99 3.4 s, with 1.8% refused; 114 µs |
| 12,000 | Joins | 0 | 72% CPU; all are served |
| 16,000 | Joins | 15 | 13,700 are served, and the others refused or waiting |
| Raid to 26,000 | Yes | 36 | 12,600 are served, with 6,200 deliveries/s. No drop or skip |
| Raid to 26,000, old | Yes | 225 | The same rate at first, then 142 dropped viewers and 472 skipped segments |

**Window fetches break first.** Every violation of the new build is `saved/fetch-unanswered`: no attempt within 15 s succeeded. By reading, a fetch needs handshakes with a directory node and a server, and waits behind the joins.
Handshakes took 25% of the servers' time. Joins had 140,491 timeouts and only 23,625 refusals.

In the raids, 95% of the raiders were to leave at 33 s. The lab's viewers leave only after their first segment, so the joins continued, and the core was still full 20 s later. That does not measure recovery.

### Attempts for the window fetches

The raid to 26,000 in 15 s, on a faster machine, with one valid run each. A directory node forwards a fetch, so that needs only its handshake.

| Set-up | Unanswered of about 80 fetches | Viewers served |
|---|---|---|
| 29b35bf1, shared layout. Each directory node gets 4% of the core | 15 | 21,600 |
| [Shared cores in the viewers' reserve](cpu-capacity.md#what-failed); two runs | 17; 17 | 20,400; 17,300 |
| That, and directory nodes at normal priority | 9 | 7,250 |
| 29b35bf1, split layout | 0 | 25,900 |
| Shared layout, with the fetches sent to the priority listener | 0 | 18,400 |

The bug stays open: `TestWindowFetchIsAnsweredWhileJoinsExceedTheCPUTime`. Before its handshake a fetch looks like a join, so no order of the backlog favors it.
A mark in the ClientHello was not tried. The node would have to accept every connection, which [completed under half as many joins](handshake-admission.md#dropping-syns).

## Parts

| Load | Layout | Valid | Violations | Result |
|---|---|---|---|---|
| **400 streams** | Split | Yes | **0** | 69% CPU, like 1,600 streams without parts |
| 600 streams | Split | Yes | 1 | One late save; 64 to 100% CPU |
| 800 streams | Split | Lag, files | 2,961 | All 800 start. Between 11 and 366 of 400 segments/s have a saved part. Handshakes take 27% of the servers' time |
| 400 streams | Shared | Yes | 95 | Keys take up to 38 s, and the starts keep the core full for 45 s |
| 800 streams | Shared | Lag | 2,159 | 569 start; down to 41 segments/s |
| 3,000 viewers | Shared | Yes | 0 | 61% CPU; 360 µs for a delivery |
| **Raid to 5,000** | Shared | Yes | **0** | 82% CPU; all are served, 7% after a refusal |
| Raid to 10,000 | Shared | Yes | 0 | 7,250 are served, and the others refused. No drop or skip |

With 800 streams the load generator used up its 20,000 files, so late parts seem to multiply the publishers' connections. [They do](bug-late-parts-multiply-handshakes.md).

## A raid during a partition

All are valid, in the split layout.

| Raiders | Violations; excused | Raid join p50; p99, s | Result |
|---|---|---|---|
| 3,000 | 0; 44 | 0.21; 0.44 | 68% CPU; none refused |
| 6,000 | 0; 36 | 0.53; 7.7 | Full core; 27% get a refusal, mostly `stale-replica` from the cut-off region |
| **9,000** | **0**; 87 | 1.2; 5.9 | Full core; 28% get a refusal. All are served within 2 s of the partition's end |
| 12,000 | 37; 662 | 7.9; 25 | 34 late deliveries, 2 drops and a skip. Nearly all are served about 12 s after the partition's end |

Every listed violation is of a viewer in the cut-off region. In four that were traced, its stale server redirected it, and the target needed 3 s or did not answer. Handshakes took 31% of the servers' time. Twice that load was not run.

## Earlier runs, at 34c23122

The nodes had two cores, one of which also ran the load.

| Workload | Valid | Result |
|---|---|---|
| 8 servers, 60 streams, 700 viewers | Yes | No violation; save p99 0.28 s |
| The same, with a third of one server's CPU time; two seeds | Yes | No violation. Save p99 2.2 to 2.3 s: that server keeps its streams |
| The same, with repeated pauses of one server; three runs | Yes | Pauses under 0.9 s drop no viewer, and longer ones 30 and 38. Other servers deliver within 1 s |
| 9 servers in deep trees, with pauses of 0.8 to 1.8 s | Yes | 20 drops and one repeated failover. Other servers deliver within 0.36 s |
| Deep trees with parts, and a third of one server's CPU time | Yes | No violation, 58 excused; upload p99 3.7 s, at most 8.0 s |
| 1,500 raiders in 15 s during a partition | Yes | No violation, 18 excused; join p99 540 ms |
| 900 streams on 3 servers and one core of their own, with a kill | Yes | No violation, 112 excused; failover p99 2.2 s, repair 5.5 s. Keys took up to 11 s in the warm-up |
| 2,000 streams on 3 servers, with a kill | Lag | 40 to 520 of 1,000 uploads/s, and no recovery. Nearly all started, and publishers gave up 18,972 segments |

The valid runs above repeat the last one's late refusal of starts, but not its collapse.
