# Three admin answers were untrue

**Found by** two independent, model-run tests at 074a7c2: of access control, and a load run with faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a fenced etcd, a raid's cancellation got 204 and had no effect | The deletion of an absent key has no event, and did not check the fence | It is a [verified command](bug-late-writes.md), and gets 503 | `TestEvidenceOfOneNodeStopsAllNodes` |
| During a restore, the stream list was empty for about 150 ms | The restore deleted all records before it wrote them back | It overwrites them | `TestRestoreNeverDeletesTheRecordOfARunningStream` |
| Health omitted the indexes before a broadcast's first save | Drops were counted only between two saves | They count, except for ffmpeg, whose first index can be any | `TestIndexesBeforeTheFirstSaveAreDropped` |
| A silent stream left `troubled_streams` when its owner was drained | Only the current owner's report counted, because a former owner reports every moved stream as overdue | A server that has taken over also reports, so the merged report decides | `TestSaveIsOverdueUntilAnyOwnerSavesTheNext`, `TestSilentStreamStaysTroubledAtANewOwner` |

The last two tests replace one that required the wrong answer. The status request now also carries the streams that changed their owner within 5 minutes.

A later model-run test found that a playlist named `cam1.m3u8` still counted 90 dropped uploads, because ffmpeg goes from `cam19.ts` to `cam110.ts`. Health now subtracts
the indexes that the encoder has not used (`TestUnusedIndexesAreNoDrops`).

## Around a fence

A later independent, model-run test found two more. A directory node that started on an old copy of etcd listed a stream as live that had been taken down since. The list now omits a record from before
its stream's takedown ([as do all lookups](bug-record-from-before-takedown.md)). A restore just before the fence advised stopping all nodes. It now gives nodes with a lease 3 s to fence etcd (`TestRestoreWaitsForTheFenceOfRunningNodes`).

## After a partition

An independent, model-run test saw the list omit a live stream just after a partition had healed. On three hosts in network namespaces, the host that had been cut off omitted it for 0.3 to 1 s in each of four runs: the list used the node's watch,
whose connection was still in TCP's backoff. A page, and a stream's health, now wait up to 1.6 s for the watch to reach etcd's revision (`TestListWaitsForAWatchThatIsBehindEtcd`). In three runs, the first answer after the heal had the stream, after 1.2 to 1.6 s.
The cost is one read of etcd for each page, or that wait in an outage. A node that still cannot reach etcd lists the last known streams, because the list must work without etcd.
