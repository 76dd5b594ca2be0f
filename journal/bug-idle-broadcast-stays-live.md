# A stream stayed live without a publisher

**Found by** independent, model-run tests of ingest and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| During restarts of servers, an abandoned broadcast was live 170 s after its last upload | Each epoch gave the publisher 30 s to resume, and a new owner 90 s. The replacement of voters made that worse: at first, a restart of any server started epochs | A handover or rebalance stores the idle time in the record. Only a failure gives more time. An epoch with the same holders also keeps its time for a rebalance | `TestIdleBroadcastEndsDuringARollingRestart` |
| After a jump, `DELETE` got 204 and the stream stayed live for 90 s | The jump had ended the broadcast's ID, but left the stream live for its successor | That `DELETE` takes the stream offline, unless another broadcast has started | `TestEndOfAnInterruptedBroadcastTakesTheStreamOffline` |
