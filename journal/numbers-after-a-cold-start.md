# One rule for numbers after a cold start

**Problem.** After a cold start, etcd may be an old copy that has lost later epochs. A surviving holder decided by [what it had noticed](bug-crash-with-an-etcd-member-abandons-a-segment.md) whether to jump:
a pause, a new connection, an open segment. Independent, model-run tests showed reused numbers after a partition and beside a member in a minority, and an abandoned segment without any rollback.

## The rule

A number below the cold-start minimum is begun only within the reservation from before the cold start, and only by a pair that descends from two holders which have both outlasted it, and whose broadcast has not ended.
A lost sealed epoch needed the seal of one of them, and a lost forced failover of a running broadcast began above that reservation. That of an ended broadcast continues at the tail, so a broadcast's start jumps.
Every other grant jumps too. `ownership/coldstart.go` has the rule.

Such a pair may use the whole reservation, so it saves as usual when the renewal is due. From a minute after the cold start, it jumps at a moment without an open segment at which etcd answers.
If it finds none in half of the remaining positions, it begins no number, and closes the pending ones as usual, to produce that moment. While etcd is silent or full, it does so only in the last 1/128 of the reservation.

For any other pair, an open segment defers the jump. The record has the `DeferredMinimum`, the owner saves only uploads that continue the segment, and an epoch with the reason `cold-start` follows.
The owner closes nothing early meanwhile, because the lost epoch may have saved more parts. If the publisher skips ahead, the segment is abandoned.

| Case | Before | Now |
|---|---|---|
| A partition with an open segment, a member in a minority, a proxy | Reused | Finishes the segment, and jumps |
| A pause across a restart of etcd and the partner's loss | Abandoned the segment | The same |
| The holder's clock is ahead of etcd's | Reused: its last confirmation seemed to follow the cold start | The same. It compares that with its own first read of the minimum |
| Both holders outlast a lost forced failover | They later reserved its numbers | They jump once the reservation is half used, or at the next broadcast |
| A proxy delays a sealed swap across the rollback | Reused, by reasoning | Such a swap has [two phases](bug-external-etcd-behind-a-proxy.md#a-swap-that-the-proxy-delays) too |

The age of connections and the table of observations are deleted. An epoch now renews the reservation only if half of it is used, so a handover needs no check.

| Option, by reasoning | Why it lost |
|---|---|
| Always abandon the open segment | The crash of a host with an external etcd's leader would again lose a segment of each of its streams |
| Save the open segment's parts again under the new number | Each of those uploads would have two numbers |
| Jump within the epoch | Ranges, proofs and playlists all assume that the positions of an epoch are consecutive |
| Add a large step to the minimum if etcd's clock is behind it | The minimum would then be ahead of every right clock, and two starts from one copy would choose the same |

**A wrong guess.** The first version saved any part that continued the segment. Seed 44 of the new schedules had a part that had waited through the owner's pause. The lost epoch had closed its segment without it.
An upload from before the epoch is now redirected to the same owner, so it returns only if its publisher still waits.

## Three bugs of the first version

An independent, model-run test of cold starts found them on processes.

| How it showed | Cause | Fix and test |
|---|---|---|
| Both holders of an ended broadcast outlasted a lost forced failover, and reused 4 to 6 | The proof claimed that every forced failover begins above the reservation. The model had no end | A start jumps. `TestLostForcedFailoverSchedules` |
| After a plain restart of etcd, a later outage of 25 s stopped a broadcast | A renewal stored the `DeferredMinimum`, although its pair could use 86,000 more numbers | A renewal stores nothing. `TestLaggingRenditionDelaysTheJumpOfARenewalAndNoUpload` |
| After that restart, a lagging rendition lost two uploads and its HLS sequence numbers, and the leading one waited 8 s | The same. A rendition whose tail was a gap also counted as silent | The same, and only 6 s without a save are silence. `TestRenditionThatFollowsAGapIsFinishedBeforeADeferredJump` |

The same scripts now show no reused number, 22 acknowledgements in the last 22 s of the outage, no refusal, and consecutive sequence numbers.
Seed 347 of `TestColdStartSchedules` found that the fix's first version lacked a condition in `isSteady`.
A forced failover could instead begin above the reservation after an end too. That would add a jump to clusters that never had a cold start.

## Two regressions of the renewal's jump

An independent, model-run test of etcd outages found both on processes. The code before that jump passes both cases.

**A crash loop of etcd stopped broadcasts,** although no holder failed. With 20 broadcasts of parts whose renewals were due, and a round trip of 120 ms, etcd was down for 8 s, ran for 2 to 2.5 s, and stopped for 20 s.
In three runs, 5, 6 and 9 broadcasts saved nothing in the second outage. The owners sealed at the first boundary after etcd's return, and `ensureRecentRecord` accepts an answer that is 1 s old,
so they sealed 0.5 s and more after etcd had stopped, with about 99,000 positions left. Each further cold start within 10 s of a jump caused another jump.

The jump now waits until the last cold start is a minute old, unless it is urgent. In three alternating runs of that case, 1, 2 and 3 broadcasts stopped before the fix, and none after it.
Four restarts in a row caused at most one jump in each of seven broadcasts, with no refusal. `TestBroadcastOutlastsAnOutageSoonAfterAColdStart` and `TestRenewalJumpFollowsTheLastColdStartOfACrashLoop` are the tests.

**A reservation ran down if the jump found no moment.** The renditions are never level, or the backup's round trip exceeds about half a part, so that each part cancels the transition before the backup answers.
There was no jump with parts of 0.4 s at 220 ms, or of 0.2 s at 120 ms. The jump was forced only in the last 1/128, so the tolerated outage fell linearly to 0.
With lagging renditions, a late outage stopped the broadcast after 39 of 200 indexes of 60 s.

The jump is now forced after half of the positions that were left when it became due, if etcd has answered in the last 3 s and is not full. On processes, with an uploader for each rendition, all 200 indexes were saved.
So were those of an outage that began before that position, without a wait. `TestLaggingRenditionsOutlastALateOutage` and `TestRenewalJumpBlocksNoUploadWhileTheMetadataStoreCannotTakeIt` are the tests.
The first one's publisher used to send the lagging rendition only after the leading one's answer, and so forbade the wait of any forced jump. It now allows one wait before the outage, and none in it.

| Option, by reasoning | Why it lost |
|---|---|
| Force the jump in the last quarter of the new reservation's size | That exceeds the first reservation of short parts, so their renditions would wait 10 s after the start |
| Suspend the wait while `isMetadataFailing` | Without a moment for the jump nothing need read the record, so an outage would first block uploads. A full etcd does not fail reads |
| Store the `DeferredMinimum` again | It brings back the worse bugs above |

**The cost** is that the forced jump comes earlier: at index 2,153 instead of 2,859 in that run. A single uploader that sends a lagging rendition only after the leading one's answer gets one 503 there,
and loses one upload of the lagging rendition. It did so at the later index too. `TestSequentialUploaderLosesNothingAtAJump` is the expected failure, and loses two with a lag of two indexes.

The schedules rarely reach a renewal. With reservations of 24 and 40 positions, 400 seeds of each of the three kinds with cold starts passed too, and so did 400 with cold starts that were a minute old.

## Tests

The model of two histories has 10,846 states without a reused number, and finds one without each of its seven rules. `TestLostForcedFailoverSchedules` isolates both holders, of a running or an ended broadcast. `TestLostTakeoverSchedules` runs the product through a pause or partition and a rollback:
the earlier code fails seed 1, and this passes 3,000. Its premise is that no rendition has had a gap. `TestColdStartSchedules` adds cold starts to all other faults.
`TestPausedOwnerFinishesItsSegmentAfterARestartOfEtcd` uses processes.

**Measured** with three members of etcd 3.7.4, four servers and eight streams of parts, one run each. The leader and one server were killed together, and all streams had 12 of 12 segments.
Four jumped, and their slowest part took 0.4 to 1.4 s. Before, none jumped, and three had a slowest part of 0.7 to 1.1 s. Without the leader's crash, none jumped.

**Changed tests.** `TestCrashOfAHolderWithAnEtcdMemberCausesNoJump` required no jump between segments over an old connection. That is exactly what a holder sees beside a member in a minority, where it reused a number.
`TestHolderFinishesItsOpenSegmentAndThenJumpsAfterAColdStart` replaces it and `TestPausedHolderKeepsItsOpenSegmentAcrossAColdStart`.

## Costs

- The streams of a server that fails within about 2 s of a cold start, or before it, get a jump with a marker. With an external etcd that includes each election.
- A broadcast that outlasts a cold start gets one such jump when its reservation is due, by calculation within two days. So does the stream's next broadcast.
- The jump is one more epoch, so one save waits for a swap.
- With an external etcd, a failover, a start after an end and a renewal of the reservation take one more write.

## What remains

**The number that was open or in flight** can get two contents if the lost epoch gave it anything but the publisher's same uploads: an early close, a gap, or another upload after a skip.
It also needs the survivor to have or receive the upload that the lost epoch went without.
`TestSegmentThatALostEpochHasClosedEarlyGetsNoFurtherPart` and `TestSegmentThatALostEpochHasClosedEarlyGetsNoPartThatWasInFlight` are the expected failures.

An attempt to prove that no rule keeps all promises here failed. An owner has sent the entry E to its backup, and gets no answer. Consider three runs:

1. The backup stores and delivers E. Its host then fails for good, which also causes a cold start, as that of an external etcd's leader does.
2. The owner has crashed, and E is lost. The backup takes over, and the publisher gives up on E and skips ahead.
3. The owner is only cut off, and the backup's side runs as in 2. That side is then lost, and etcd starts from a copy from before the takeover.

The argument was that the owner has the same inputs in 1 and 3. In 1, E is on two servers and one has crashed, so the owner must serve E under its number. The backup's side has the same inputs in 2 and 3.
In 2, it must close an open segment with its saved parts, and continue the numbers without a gap. So in 3, E's number has two contents.

An independent, model-run review found that this shows only what follows from three choices of the design: a backup delivers before its owner's commit, and a failover closes an open segment and skips no number.

- No promise requires the delivery in run 1. A backup that waited for the owner's commit would let the survivor drop E, at a cost in latency. That was not built.
- The early close and the consecutive numbers of run 2 are rules of parts, and none of the six promises, which allow a marked gap.
- The owner's inputs differ: its new backup answers in 1, and is lost in 3. So run 1 needs a second failure, and a fix need not lose media in a single crash.
- The argument covers only the part in flight. The first attempt below fixes the later part.

Three fixes were built and run in the simulation. None was kept, because each loses media in a single crash, while the bug needs a partition, the loss of servers and an undetected rollback.

| Attempt | Later part | Part in flight | What it broke |
|---|---|---|---|
| The survivor of a cold start abandons its open segment | Fixed | Two contents | The open segment was lost in 4 of 4 crashes of a holder with a cold start, and its later parts were not saved |
| It also drops its entry in flight | Fixed | Fixed | The same. Seed 10 of `TestColdStartSchedules`, without a rollback, delivers segment 12 and then proves that 11 is the newest |
| Each replacement of a holder abandons the open segment and skips a number | Fixed | Fixed | The same 4 of 4. A failover between segments left a gap too |

The third could be narrowed to takeovers whose next entry is not the publisher's next upload, if an owner also announced each skip and early close in an earlier entry. That was not built.
It would still abandon the segment of a publisher that fails together with its owner.

**A deferred jump needs etcd.** If a holder fails around a cold start, and etcd stops again before the open segment ends, the broadcast waits for etcd. A lost epoch may have any later number of the reservation,
and only a new record can grant others. `TestBroadcastOutlastsAMetadataOutageThatBeginsBeforeADeferredJump` is the expected failure.

**So does the jump of a renewal,** like any sealed swap. An outage that begins within about 1 s of it stops the broadcast, although no holder fails. `TestBroadcastOutlastsAnOutageAtARenewalJump` is the expected failure.

**A broadcast without a moment for that jump tolerates a shorter outage.** By calculation, about 12 h are left when the jump is forced. If the cold start precedes the first renewal, half of 100,000 positions are left:
about 1 h for three renditions with parts of 0.2 s. Until then, each cancelled attempt reads the record. With 20 streams at 220 ms, etcd served 66 to 87 reads a second instead of 16 to 19.

**A rendition that is ahead waits for the others** before a deferred jump, and up to 6 s for a silent one. A rendition that is silent or skips an index then loses its pending numbers, because nothing is closed early.
`TestSkippingRenditionKeepsItsPendingNumbersAtADeferredJump` is the expected failure for a skip.
Without a holder's failure, renditions that are never level wait at the forced jump, and no number is abandoned. `TestLeadingRenditionDoesNotWaitForAJump` is the expected failure.
A fix needs pending numbers that outlast a jump, which was not attempted.

**That wait recurs at each return of a flapping etcd.** One answer makes the jump urgent for 3 s, which is too short to close the pending numbers. The earlier forced jump caused this between 75% and 99% of a reservation.
An independent, model-run test paused etcd for 7 s of every 8 s, with a silent rendition. In two runs of 45 s, 4 and 5 saves took 2.4 to 2.7 s, without a jump, a loss or a late viewer.
`TestRenditionWaitsOnceInACrashLoop` is the expected failure. An urgent jump also skips the minute after a cold start, so a crash loop can stop such a broadcast at its seal.
Requiring that minute would cover restarts but not pauses, and was not tried.

**If every clock is behind at the cold start,** no rule helps. Start etcd twice from one copy, with the same readings of all clocks and servers with empty disks. Both runs have the same inputs, so a stream gets the same first number.
Only a random first number would differ, and later numbers must exceed it. That proves nothing if some clock is right: the minimum comes from the clock of the one process that raises it,
so a server with a right clock could raise it further. That is not implemented, and the fault model assumes a right clock.
