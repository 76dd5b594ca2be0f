# A running broadcast stopped without etcd

**Found by** a model's comparison of the documents with the promises, and by an independent, model-run test with a full etcd.

| Cause | Fix | Test |
|---|---|---|
| Dead servers counted against the pair's majority | Voters are running servers, and the owner replaces lost ones | `TestBroadcastOutlastsTheMetadataStoreAfterAllOtherServersHaveDied` |
| The reserved numbers lasted 30 to 60 minutes | They last one to two days, up to 100,000 | `TestBroadcastSavesTwoHoursOfSegmentsWithoutTheMetadataStore` |
| A full etcd answers reads, so a holder sealed an epoch that no swap could replace | A read also checks etcd's alarm, and no holder seals during it | `TestSuspicionWhileTheMetadataStoreIsFullStopsNothing`, `TestReadReportsAFullEtcd` |

Reopening the epoch after a refused swap is unsafe: etcd can apply a write and still answer that it is full.

**Cost.** A restart of both holders, a jump or a takedown skips 86,400 numbers of 2 s segments, and not 2,000. A node that reads records sends etcd up to two status requests a second.

A change of voters or of the ceiling also waits while etcd is full. Before, one stream sent 23 refused swaps in a simulated minute (`TestVotersChangeOnceTheMetadataStoreIsNoLongerFull`).

## Still open: the ceiling is finite

The expected failure is `TestBroadcastSavesThreeDaysOfSegmentsWithoutTheMetadataStore`.

**Proof.** etcd is down, and the pair saves without a limit. Then all servers lose power, both holders lose their disks, and etcd returns. The next owner chooses some number N.
In a second execution the pair had saved beyond N, and was cut off from all other servers that kept a disk. The survivors see the same in both, so the second reuses N.
Only elapsed time could tell them apart, and no promise depends on a wall clock. Answering 503 in both is no way out: the evidence is lost for good, so a stream would never
return after the loss of both holders. A higher ceiling only moves the limit, and every restart of both holders would skip that many numbers.

**Attempt.** A review asked whether a limit of a year would do in practice, so two years were reserved. The expected failure passed. Each simulated restart of both holders then skipped 31.5 million
numbers. In a crash loop that was six million a second, above the million that a restore's floor assumes, so a second restore could reuse numbers. After 69 restarts the
discontinuity count exceeded the 31 bits that some players parse. It lost, because it trades an outage of days for reused numbers.

## Still open: an outage between a seal and its swap

The expected failure is `TestBroadcastOutlastsAMetadataOutageThatBeginsDuringASwap`. It needs a change of epoch within about a second of the outage's start.

**A failover cannot be fixed.** The coordinator has sealed because its partner is silent, and gets no answer to its swap. In one execution the partner is dead and etcd is down.
In another the coordinator and its candidate are cut off, and the partner's own swap has won and assigns the next number. Only 503 is right in both, and that is the outage.

**A planned handover** has both holders, so an attempt was built for it, in about 30 lines. The record of a drain was *tentative*: its holders took their roles only on the
coordinator's message, which followed a confirmed swap, and the new owner then cleared the mark. After a swap without an answer, the coordinator reopened its epoch.
The expected failure passed. In the simulation, with 50 seeds for each row, the swap was applied and its answer lost in an outage of 20 s:

| Crash during the outage | Saved during the outage | Violations |
|---|---|---|
| None, the draining server, or the new holder | 50 | 0 |
| The remaining holder | 50 | 22 without progress afterwards |
| The draining server and the remaining holder | 50 | 50 without progress afterwards |
| The remaining and the new holder | 50 | 44 false proofs, 1 false 410 |
| All three | 50 | 49 false proofs, 1 false 410 |

It lost, because it trades an outage for lost segments. The record names one epoch and two servers, while segments are saved under another epoch by another pair. A recovery
reads the record, asks the wrong servers about the wrong epoch, and closes the numbers as unused. To be safe, every recovery would need three witnesses and two epochs, and
a server of 074a7c2, which ignores the mark, could not take part during an upgrade, when most drains happen.

A design that was not built saves to all three servers until the swap's outcome is known. It needs a change of holders within an epoch, and routes and locations are ordered by epoch.

**A second attempt** swapped without a seal. A drain recorded the old epoch as an unresolved range, as a jump does, so every recovery already knew its witnesses. The expected failure passed.
In 200 simulated drains, an outage began at random within the first 3 s:

| | Broadcast stopped | Gap in the numbers | Two owners |
|---|---|---|---|
| Today | 17 | 0 | 0 |
| Attempt | 61 | 123 | 20 |

It lost. The new holders cannot save until two more swaps have resolved the range, so an outage has more time to begin in, and each completed drain skips the reserved numbers.

## A change of the bitrate no longer seals

The outage between a seal and its swap also stopped a broadcast whose holders stayed, at its first segment or a rise of its bitrate. Those are now [changes within the epoch](open-broadcast.md#the-first-segment-needs-no-etcd).
A failover is a limit by the proof above. A drain and a rebalance remain open, because the design with three servers would avoid them.

The proof of the finite ceiling covers a pair that no other server hears. From three servers on, a pair needs its voters without etcd, and they could store a higher ceiling. So that stays a known issue too.
