# A running broadcast stopped without etcd

**Found by** a model's comparison of the documents with the promises, and by an independent, model-run test with a full etcd.

| Cause | Fix | Test |
|---|---|---|
| Dead servers counted against the pair's majority | Voters are running servers, and the owner replaces lost ones | `TestBroadcastOutlastsTheMetadataStoreAfterAllOtherServersHaveDied` |
| The reserved numbers lasted 30 to 60 minutes | They last one to two days, up to 100,000 | `TestBroadcastSavesTwoHoursOfSegmentsWithoutTheMetadataStore` |
| A full etcd answers reads, so a holder sealed an epoch that no swap could replace | A read also checks etcd's alarm, and no holder seals during it | `TestSuspicionWhileTheMetadataStoreIsFullStopsNothing`, `TestReadReportsAFullEtcd` |

Reopening the epoch after a refused swap is unsafe: etcd can apply a write and still answer that it is full.

**Cost.** A restart of both holders, a jump or a takedown skips 86,400 numbers of 2 s segments, and not 2,000. A node that reads records sends etcd up to two status requests a second.

## Still open

- **The ceiling is finite** (`TestBroadcastSavesThreeDaysOfSegmentsWithoutTheMetadataStore`). After the loss of both holders, only the record bounds the numbers that they
  have used. Without a write to the record that bound cannot rise, unless it depends on clocks.
- **An outage that begins between a seal and its swap stops the stream** (`TestBroadcastOutlastsAMetadataOutageThatBeginsDuringASwap`). The swap may have been applied or may
  still be, so the holder cannot reopen its epoch. This needs a change of epoch within about a second of the outage's start.
