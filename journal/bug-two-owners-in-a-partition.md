# A partition gave a stream two owners

**Found by** an independent, model-run test of ingest, with real partitions.

**How it showed.** With etcd's majority on one side and most regions on the other, both sides acknowledged uploads. After 370 s, acknowledged
segments got 410. Two holders that were cut off from everything also went on, and answered 404 for segments of their successors.

**Cause.** A pair went on while it reached etcd or a majority of regions. A jump needed only etcd. Each server chose its own voters, and counted
as its region's vote. Two more holes were in the code: a read of a record counted as a lease, and the jump trusted the leases in its own roster.

**Fix.** The record names up to six voters and the jump's quorum. The pair needs one more than the rest. A vote for a jump is final, and waits until
the voter's votes for the pair have expired. The jump's swap compares both lease keys.

| Option | Why not |
|---|---|
| Require a majority of the old voters for the jump | Their quorums did not intersect: any server could vote for its region |
| Votes for a jump that expire | The swap may reach etcd at any later time |
| Change the voters in one swap | A holder that does not learn of it would count the wrong voters |
| Change them by a new epoch | Built first. A new independent test stopped a bystander, and etcd 1.5 s later: up to 7 of 60 streams had sealed, and saved nothing. Now two swaps change them, and between those a jump needs a quorum of both sets |
| Replace only lost voters | Built first. Six running voters never moved to a region that started later, so it could not take over |
| Let the holders vote | Four servers could then not outlast the loss of both holders |

**Cost.**
- A jump needs half of the voters, and at least two. Otherwise the stream gets 503 until a holder or enough voters return, or both holders are removed.
- Without etcd, a pair needs the votes of more than half. It may stop where a majority of regions had been enough.
- A restarted voter votes only for a jump, so the loss, start or restart of a server costs two swaps for each stream whose voters change.
- A server of 074a7c2 does not vote. While such servers are voters, they count as absent.

**Tests.** `TestPartitionSchedules` with six mutants, `TestBackupWithOutdatedVotersSavesNothingAfterAJump` with one, `TestVotersSpreadToALaterRegion`,
`TestBroadcastOutlastsAMetadataOutageThatBeginsDuringAChangeOfVoters`, `TestPartitionModelHasOneOwner`, `TestStreamOutlastsTheRegionsOfBothHolders` and
`TestSwapRequiresTheExpiryOfLeases`. The three reproductions pass. In the long one the pair now stops after five uploads, so it has no fetch left to check.

**One more hole.** Schedule 22,536 of the simulation still had two owners. A paused server read a repeated `Prepare` and then an old `Activate`, and took the
time of the first as one at which that epoch was current. `Activate` now returns the time of an answer that preceded the swap (`TestLateActivationStartsNoSaveAfterAJump`).

**A wrong step.** The first version read the record in a loop while the lease was lost, because a read no longer ended the isolation.
