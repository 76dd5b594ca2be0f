# A server that lacks CPU time delivers late

**Found by** the project's own fault runs, which documented it instead of fixing it ([`mass-resume.md`](mass-resume.md), [`packet-shortage.md`](packet-shortage.md)).
**Late deliveries are fixed. A restart and a deep packet queue still take longer than the excused 10 s.**

## Method

The runs use `scripts/run-on-few-cores.sh` at scale 0.0025, with all 15 nodes on one core and the load on two. The workload is `faults/restart-all.yaml` without its raid, with 40 streams and
3,500 to 9,500 viewers. Compared builds ran at the same time, and swapped cores between runs. Other work changed the machine's speed by up to a factor of two, so the load is the core's
measured use before the fault, and each figure is **one run**. "Before" is 9a9aa73; the later builds have other changes too. A temporary patch logged every node's counters.

## Late deliveries

Deliveries waited for an idle processor without a limit. A saturated server gave each body 5 s from its start, gave up no viewer, and admitted every displaced one.

**The first attempt failed.** It refused a viewer whose segment was over 5 s old, and kept the slot. Drops rose from 7 to 2,934 and 2,412, and no fewer deliveries were late. That refusal waited for the same
processor as the body, and the viewer was back after 1 s. So the load never fell.

**The [fix](../docs/design/capacity.md#cpu-limit)** lowers the load. The refusal waits for no processor and removes the slot. A server whose deliveries fill a whole period admits no displaced viewer either,
and spreads their retries. Saturation alone would be the wrong signal for that: handshakes cause it in every restart, while deliveries are in time.

With 60% of the servers' CPU time for 35 s (`cpu_limit`, 3,500 viewers):

| | Before | After |
|---|---|---|
| Longest lag of a delivery, s | 33, 35 | 5.5, 9.5, 6.8 |
| `freshness/late` | 382, 538 | 0, 13, 5 |
| `order/skipped` | 5,479; 6,276 | 391, 117, 461 |
| Viewers that were refused or dropped | 171, 231 | 3,433; 3,020; 3,144 |
| `isolation/save-delayed` | 12, 54 | 18, 88, 38 |
| Deliveries during the shortage, % of normal (the second runs) | 32 | 26 |
| Deliveries recover after, s (the same) | 0 | 7 |

The first run of the fix still advertised its little room. Other servers then sent it 1,101 viewers in 5 s, which waited for handshakes.

**Cost.** Most viewers are refused once, where a few were. The lab's bodies have 1,500 bytes, so a refusal costs as much as a delivery, and takes time from saves too. With a third of the CPU time
for 8 s (`raid-after-shortage`, scale 0.002), deliveries were 13% instead of 21%, and joins recovered in 4 s instead of 2. Neither build had an unexcused violation.

## A restart that stays overloaded

I expected wasted handshakes at servers. But nearly each one there admitted a viewer, and most runs up to 90% recovered. Three things prolonged the overload:

| Finding | Evidence | Change |
|---|---|---|
| Viewers ask directory nodes in one wave | They fail at the same pace during the outage, so its length decides their next candidate. Nine directory nodes then took 40 to 55% of the core, for redirects to the same queues. Their own probes stayed prompt. Starved servers made more viewers time out | The first connection after a refused one restarts the returns to the server and its standby |
| Hundreds of viewers move back to their regions at once | 647 reservations in 5 s, 95 s after the restart, saturated the targets again, and 313 viewers were dropped | A target that was congested resumes moves gradually |
| Tokens expire at directory nodes, which are not congested themselves | By the code and its test. Viewers with tokens were refused for capacity late in the recovery | They stay valid while most of the region's servers are congested |

| Outage; load | Build | 95% of the viewers are back, s after the restart | Drops | Dropped uploads |
|---|---|---|---|---|
| 5 s; 60% | Before; without the first change | 34; 39 | 78; 0 | 0; 0 |
| 5 s; 70% | The same | 29; 34, and 34; 49 | 1; 3, and 32; 0 | 0 |
| 5 s; 70 to 80% | The same, with a wave in the second | 39; 54 | 10; 545 | 0; 7 |
| 5 s; 80 to 90% | The same, not at the same time | About 65; 49 | 331; 0 | 0 |
| 6.5 s; 70% | Without the first change; **with all three** | Not in 72; **47** | 707; **0** | 8; **0** |
| 6.5 s; 60% | With all three | 27 | 5 | 0 |
| 6.5 s; 80 to 90%, on a machine that then slowed | Before | Not in 72 | 3 | 0 |
| 6.5 s; 100% | With all three. A quarter of the viewers had not joined before the restart | **Not in 72**; directory nodes kept half of the core | 6,903 | 31 |
| 6.5 s; over 100% | Without the first change; with all three. Both were overloaded before the restart | Servers recover after about 55 s; 20% still join after 72 | 10,378; 10,341 | 29; 40 |

So the wave explains the collapse, but only one pair of runs shows the gain. At the shorter outage the new builds are no faster than the old one, and mostly slower. Their nodes started up to 1.5 s later.

**Failed:** a directory node that limits its handshakes while most of its servers are congested. At 50 to 60% it took 32 s against 27, still used 33% of the core, and dropped an upload: publishers wait in the same queue.

### Open

- **The return takes longer than 10 s,** and its viewers skip segments. A return cost about 1.8 ms of CPU time, 0.8 of them for the handshake, so 8,000 need 14 s of the core even if nobody is served. A 503 needs the
  same handshake. Giving handshakes priority [made the served viewers late](handshake-admission.md).
- **A full cluster on saturated cores can become overloaded again** after its viewers have returned, as in one run below. That was not traced.

## Directory nodes and admission holds took the servers' CPU time

Viewers that an overloaded server refuses ask directory nodes, and each refusal extends a hold that goes to every node. On shared cores both took time from the servers, which then refused more viewers.

| Change | Measured by itself | Test |
|---|---|---|
| A hold's extensions are sent only when the subscriber's copy has 1.5 s left (b5e49f3) | In virtual time, 20 s of refusals cause 43 kB of control traffic instead of 174; an idle cluster has 13 | `TestLastingHoldsAddLittleControlTraffic`, `TestRelayedHoldLastsWhileOneViewerIsRefused` |
| A directory node raises its nice value by 10 (5715b98) | "Both" against "Holds" below. No other value has a record | `TestEveryThreadOfADirectoryNodeYieldsToServers` |

The figures behind those commits' messages were not kept, so these runs came afterwards, with the method above: an outage of 6.5 s, and 94 s of observation in steps of 5 s.
Each row is **one run**. The links admit 11,000 new viewers, and twice that in the rows with 15,000. Above 10,000 the lab marks every run invalid, as it does if initial viewers are still waiting to join.
The load generator was once over 1 s late in the rows with an asterisk.

| Viewers; seed | Build | Slots; % of the core before | 95% of those slots are back, s | Directory nodes, % of the core | Late segments | Drops | Slow saves | Dropped uploads |
|---|---|---|---|---|---|---|---|---|
| 10,000; 1 | Neither | 10,009; 60 | 24 | 8 | 301 | 10 | 12 | 1 |
| | Holds | 10,008; 60 | 24 | 7 | 320 | 20 | 17 | 0 |
| | **Both** | 10,007; 80 | 19 | 6 | 297 | 1 | 5 | 0 |
| 12,000; 1 | Neither | 10,950; 93 | 54 | 18 | 78 | 23 | 5 | 0 |
| | Holds | 10,996; 80 | 44 | 18 | 507 | 0 | 34 | 4 |
| | **Both** | 10,990; 97 | 39 | 13 | 374 | 8 | 14 | 1 |
| | Both, and attempt A* | 10,992; 80 | 39 | 13 | 396 | 26 | 9 | 1 |
| | Both, and attempt B | 10,993; 90 | 49 | 14 | 468 | 0 | 30 | 11 |
| 12,000; 2 | Neither | 10,998; 70 | Not in 94 | 28 | 745 | 10,610 | 112 | 1 |
| | **Both** | 10,995; 77 | 29; overloaded again from 49 to 94 | 16 | 479 | 6,680 | 19 | 1 |
| | Both, and attempt A | 10,998; 93 | 39 | 12 | 390 | 7 | 26 | 0 |
| 12,000; 3 | Neither* | 10,998; 77 | 59 | 24 | 855 | 5,515 | 62 | 0 |
| | **Both** | 10,998; 83 | 34 | 12 | 375 | 4 | 20 | 0 |
| 15,000; 1 | Neither | Fell from 8,610 to 406 without a fault; 100 | 6,832 slots after 94 | 49 | 307 | 10,996 | 148 | 21 |
| | Holds* | 15,091; 93 | Not in 94 | 27 | 1,125 | 8,421 | 63 | 0 |
| | **Both** | 10,999; 100 | 59; 15,015 slots after 94 | 18 | 829 | 1 | 9 | 10 |
| | Both, and attempt A | 11,395; 100 | 54 | 17 | 454 | 2,102 | 11 | 8 |
| | Both, and attempt B | 12,066; 100 | 49 | 18 | 555 | 68 | 0 | 5 |

Every run had 2,000 to 10,000 skips.

**Cost.** A subscriber's hold lapses if a message is 1.5 s late; it was 3 s. A directory node yields to any program on its cores, and it forwards uploads. To measure that, one directory node, two servers, etcd, the
publishers and a busy loop shared one core. 32 streams sent 1.5 MB every 2 s through the directory node, without TLS, in six alternating periods of 8 s. The median save took 32, 25 and 23 ms at a nice value of 10, against 18, 19 and 17 at 0.
The slowest took 62 ms against 117, and none failed. A node that needs more than its share of saturated cores would fall behind; that load and `CPUWeight` were not measured.
A restart with 2,000 viewers and two busy loops on the nodes' core had no violation with the lower priority, and 863 without it, in one run each.

### Two further attempts

| Attempt | Reason | Why it was not kept |
|---|---|---|
| A: a server that limits handshakes treats a late proof as a saturated one does. It waits for the whole hold, and then refuses instead of redirecting | The sampled drops followed a redirect into another server's queue of handshakes | Drops were lower in one comparison and higher in two. A server that is cut off during a raid would also refuse viewers that it now redirects |
| B: the limit of handshakes may fall to 0 instead of 1 | That minimum takes 1.6% of a core for each node. In the model of `TestRefusedJoinsDelayNoAdmittedViewerOnBusyCores`, six nodes at 95% fall 7.8 s behind in two minutes | The model then passes, but a node without spare CPU time accepts no publisher or operator, and `TestHandshakesUseSpareCPUTimeWithoutCausingSaturation` fails. It dropped 11 and 5 uploads, against 1 and 10. A node cannot tell a publisher from a viewer before the handshake |

## A failure that displaces a part of the viewers (open)

A killed server and a region that is paused or cut off have the cause of the slow restart. Each displaced viewer needs a handshake before any answer, also a refusal. After its timeout of 2.9 s, 1.1 s of the 4 remain.
At 0.8 ms each, one spare core answers at most 1,375 viewers in that time. Any more must be late, or take the time of served viewers and saves, so no order of the work keeps both promises.
An open connection from each viewer to its standby would avoid the handshake. It would double every server's connections, and was not built.

In the model of `TestDisplacedViewersResumeInTimeOnBusyCores`, a third of 8,000 viewers need 8.8 s on a core that was 80% busy. It does not model the slow saves, or the timeouts of other viewers.
The runs that showed those had 12 cores, or millions of viewers on many hosts, and were not repeated.

## Raids and kills

One run each. No server gave up a viewer for lack of CPU time in the new build's runs.

| Workload; scale; cores | Violations before | After |
|---|---|---|
| `raid.yaml`; 0.002; 3 | 0 | 0 |
| `faults/kill.yaml`; 0.0025; 6 | 42 drops and 109 skips; invalid, with the load generator 54 ms late at p99 | **117 drops and 10 late segments** |
| The same on 3 cores, with both load generators over 2 s late | 640 | 1,157 |

The checker became stricter between the builds, so these runs neither show nor exclude a regression. The sampled drop on six cores was a viewer that was redirected to a server with a queue of handshakes, just after a kill.

## A deep packet queue (open)

`DEEP_QUEUE=1 scripts/packet-shortage.sh` at scale 0.002, with 60% of the packets for 6 s and 110% afterwards. Deliveries recovered after 38 s, and joins still took 5 s at the end, at the packet limit.

**Attempt:** the viewer waits 11.6 s instead of 2.9 before it dials, which bounds what any retry rule can gain. Hardly a viewer timed out, and deliveries recovered after 22 s. The kernel's own
retransmissions, 8,900 a second, had filled the queue. It also breaks the 4 s bound for every resume, since a viewer cannot tell a queue from a dead server. A 503 would wait in the same queue. It was not kept.

## A region that is cut off repeatedly

Twelve cuts of 8 s during a raid, with 12 servers and 3,000 viewers on three cores. Eleven were normal. In one, [etcd's election took 5.3 s](bug-untraced-observations.md), all streams went stale, and the redirects saturated
the cores. The load generator was 1.2 s late, and the run had 1,380 violations. Two such cuts with a paused etcd, on six cores, had none. The run at scale 0.02 needs 32 cores, and was not repeated.

## Tests

`TestServerServesAsManyReturningViewersAsItsCPUAllows` has a modelled CPU, and had 571 and 1,142 late responses without the fix. Also `TestServerWithoutIdleProcessorAnswersEachViewerInTime`,
`TestSaturatedServerGivesNoBodyADeadlineBeyondTheFreshnessBound`, `TestPlayerWhoseSegmentGetsNoProcessorIsRedirectedInTime`, `TestViewerQueuesAtTwoServersWhereverAnOutageEnds`,
`TestMovesResumeGraduallyAfterCongestion` and `TestTokenOutlastsOnlyTheCongestionOfMostServers`. `TestEveryViewerReturnsAfterARestartAtAnyLoad` guards the limit of handshakes, which did not change.

`TestViewersReturnWithinTheExcusedTimeAfterARestart`, `TestDisplacedViewersResumeInTimeOnBusyCores`, `TestRefusedJoinsDelayNoAdmittedViewerOnBusyCores` and `TestViewersRecoverInTimeBehindADeepPacketQueue` are expected failures. All are models around the real rules.
So is `TestEvacuatedViewersDoNotTimeOutAtARunningServer`, in which the real limit of handshakes alone causes timeouts at a running server. It does not show that the runs with millions of viewers had that cause.
