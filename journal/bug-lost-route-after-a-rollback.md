# A route from a lost history kept a stream at 503

**Found by** an independent, model-run test of a rollback of an external etcd. In about a third of its runs, a directory node listed a stream that etcd lacked, and its uploads got 503 for over 45 s.

**Cause.** A watch can be ahead of its node's position, which only transactions advance. The directory node thus knew a lost record, but had no evidence for a fence. Its watch resumed at a revision
that etcd had not reached. Servers cached its route, and a lower epoch never replaces a cached one.

| Option, by reasoning | Result |
|---|---|
| The checkpoint of each watched record advances the position, so the node fences etcd | An event of the new history could replace the evidence of a real loss before any transaction has compared it |
| **List the records again whenever the cold-start minimum has changed** | Chosen. Each start from a copy raises that minimum. A node that has detected the loss keeps its state, as before |

A server also forgets a route that it knew before a read of the record, if that read shows a lower epoch.

**Tests.** `TestWatchForgetsARecordThatAnUndetectedRollbackHasLost`, `TestRouteThatTheMetadataStoreHasLostIsForgotten`.

**Cost.** Each directory node lists the live streams once after a cold start of etcd, or an election of an external one.

**Two more reads of the record kept such a route,** as a model's reading of the code suggested. A listing then asked the lost holders until its timeout, each time. A lost route without holders made
an overloaded server refuse a running broadcast as a start (`TestLostRouteWithoutHoldersMakesNoRunningBroadcastAStart`). A fetch recovered by itself, because its second round inspects the stream. All now use `readRecord`. `TestListingForgetsARouteThatTheMetadataStoreHasLost`.

**Remainder.** The roster is not listed again, because every node of a fleet would do so at once. It can keep the servers of the lost history.
