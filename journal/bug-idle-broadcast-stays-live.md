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

**Cost.** A server with a stalled broadcast writes that file every 5 s. One more field in a tail report; 074a7c2 omits it, which begins the 90 s again.

**Limit.** After a jump without either holder, no server knows the idle time. The jump ends the broadcast, and the stream stays live for 90 s for its successor.

**Tests.** `idlerestart_test.go` in `internal/ingest/ownership`. `TestIdleSchedules` allows each fault its duration plus 12 s, and passed 5,000 seeds.
