# A stream stayed live without a publisher

**Found by** independent, model-run tests of ingest and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| During restarts of servers, an abandoned broadcast was live 170 s after its last upload | Each epoch gave the publisher 30 s to resume, and a new owner 90 s. The replacement of voters made that worse: at first, a restart of any server started epochs | A handover or rebalance stores the idle time in the record. Only a failure gives more time. An epoch with the same holders also keeps its time for a rebalance | `TestIdleBroadcastEndsDuringARollingRestart` |
| After a jump, `DELETE` got 204 and the stream stayed live for 90 s | The jump had ended the broadcast's ID, but left the stream live for its successor | That `DELETE` takes the stream offline, unless another broadcast has started | `TestEndOfAnInterruptedBroadcastTakesTheStreamOffline` |

## After a failover

Later model-run tests saw an abandoned broadcast stay live beyond 95 s after a change of holders. Each failover gave a new owner 96 s, and a remaining one at least 30 s. With two
crashes 40 s apart, the simulated broadcast ended after 177 s (owners) and 111 s (backups).

A failover now stores the idle time too. Only the time since the partner was last heard does not count, and 6 s for a new owner, in which the publisher finds it. After the loss of both holders no
server knows the idle time, so the 90 s begin again.

A new owner also made the next broadcast wait 6 s and two segment durations for one that had long been abandoned. It now uses the stored idle time for that too.

**Tests.** `TestChangeOfOwnerDoesNotProtectAnAbandonedBroadcast`, `TestSlowHandoverDoesNotLetACompetitorReplaceTheBroadcast`, `TestFailuresExtendAnAbandonedBroadcastOnlyByTheirDuration` and `TestBroadcastOutlastsAFailoverThatWaitsForTheMetadataStore`.
