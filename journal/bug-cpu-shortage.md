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

**The [fix](../docs/capacity.md#overload)** lowers the load. The refusal waits for no processor and removes the slot. A server whose deliveries fill a whole period admits no displaced viewer either,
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
- **Directory nodes that share cores with overloaded servers** take most of them, as in the last two rows, also without a restart. The servers then refuse most of their viewers. No run showed that this ends by itself, or compared it with the old build at the same time.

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

`TestViewersReturnWithinTheExcusedTimeAfterARestart` and `TestViewersRecoverInTimeBehindADeepPacketQueue` are expected failures. Both are models around the real rules.
