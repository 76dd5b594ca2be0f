# A stream stayed live without a publisher

**Found by** independent, model-run tests of ingest and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| During restarts of servers, an abandoned broadcast was live 170 s after its last upload | Each epoch gave the publisher 30 s to resume, and a new owner 90 s. The replacement of voters made that worse: at first, a restart of any server started epochs | A handover or rebalance stores the idle time in the record. Only a failure gives more time. An epoch with the same holders also keeps its time for a rebalance | `TestIdleBroadcastEndsDuringARollingRestart` |
| After a jump, `DELETE` got 204 and the stream stayed live for 90 s | The jump had ended the broadcast's ID, but left the stream live for its successor | That `DELETE` takes the stream offline, unless another broadcast has started | `TestEndOfAnInterruptedBroadcastTakesTheStreamOffline` |

## After a failover

Later model-run tests saw an abandoned broadcast stay live beyond 95 s after a change of holders. Each failover gave a new owner 96 s, and a remaining one at least 30 s. With two
crashes 40 s apart, the simulated broadcast ended after 177 s (owners) and 111 s (backups).

A failover now stores the idle time too. Only the time since the partner was last heard does not count, and 6 s for a new owner, in which the publisher finds it.

A new owner also made the next broadcast wait 6 s and two segment durations for one that had long been abandoned. It now uses the stored idle time for that too.

**Tests.** `TestChangeOfOwnerDoesNotProtectAnAbandonedBroadcast`, `TestSlowHandoverDoesNotLetACompetitorReplaceTheBroadcast`, `TestFailuresExtendAnAbandonedBroadcastOnlyByTheirDuration` and `TestBroadcastOutlastsAFailoverThatWaitsForTheMetadataStore`.

## After a restart of both holders

Independent, model-run checks of the history saw abandoned broadcasts stay live beyond 90 s in six fault runs. The simulation then showed two causes.

| Case | Ended after | Cause | Fix |
|---|---|---|---|
| Two restarts of both holders, or two restores, 40 s apart | 171 s | The idle time was only in memory | `held-streams.json` has it once a segment is 5 s overdue, and a tail report passes it on |
| Another broadcast seals the epoch at 80 s, and leaves during an etcd outage of 7 s | 120 s | The epoch for that start had no idle time, although it kept the old broadcast | Only a change of broadcast clears it |

An outdated file must not end a running broadcast. So the time counts only if the holder's log has no later segment, and the shorter of the two holders' times applies.

The six runs were not kept. A new one, with 13 faults in 300 s, had one broadcast that was live for 102 s. It had three failovers, one of them of its owner, whose time does not count.

**Cost.** One more field in a tail report; 074a7c2 omits it, which begins the 90 s again.

**Tests.** `idlerestart_test.go` in `internal/ingest/ownership`.

## Failures added up

Independent, model-run checks of the history still saw abandoned broadcasts stay live beyond 95 s. The schedules had passed, because they allowed each fault its duration plus 12 s, and each jump 90 s.

**Cause.** The rule itself. Each failure or pause of a holder added its duration, a new owner 6 s, and a restart up to 5 s more. A jump past two silent holders began the 90 s again, although they knew the idle time when they returned.

**Fix.** A broadcast is *overdue* once its holders have worked for two segment durations and 6 s without an upload. A later failure adds nothing. It only leaves the publisher one segment duration and 6 s after its end.
`held-streams.json` has the wall clock time of the last upload of an overdue broadcast, and a witness of a jump reports it.

Three runs of 230 s on real processes, with 17 abandoned broadcasts each and the same seeds before and after:

| Faults | Live for over 95 s, before | After | Longest, before | After |
|---|---|---|---|---|
| One server, etcd, directory nodes, drains | 5 | 0 | 102 s | Under 95 s |
| Links and regions | 2 | 1 | 105 s | 96 s |
| Both holders, or all servers | 17 | 9 | 209 s | 119 s |

Of those ten, five were last seen live within 6 s of the end of a failure of both holders. The other five were not overdue yet when a holder failed.

**Cost.** A stalled publisher that returns during a failure has less time after it. If the wall clock of every holder that returns from a restart is ahead, an overdue broadcast can end before its 90 s. No monotonic clock spans a restart.
The state file is written once for a stalled broadcast, instead of every 5 s.

**Tests.** `overdue_test.go`. `TestIdleSchedules` now requires the end after 93 s, or within 14 s of the end of a fault, however many have preceded it. `TestOverlappingIdleSchedules` adds concurrent faults. Each passed 3,000 seeds.

## Still open: a failure that finds the broadcast running

The expected failure is `TestBroadcastThatIsAbandonedAtAFailureEndsAfterItsTimeout`.

**Proof.** Both holders fail just after a save. In one execution the publisher has left. In another it sends uploads to them until just before they return, and resumes 89 s later. The servers see the same until then, and
must accept that upload. So the 90 s can only begin at the end of the failure.

The same holds if no holder returns with the idle time: after a jump without a witness, or if a holder fails before it has learned of its epoch. A tenth of the overlapping schedules have such a failure or two recoveries in a row, and get 90 s more.
