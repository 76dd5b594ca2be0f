# One rule for numbers after a cold start

**Problem.** After a cold start, etcd may be an old copy that has lost later epochs. A surviving holder decided by [what it had noticed](bug-crash-with-an-etcd-member-abandons-a-segment.md) whether to jump:
a pause, a new connection, an open segment. Independent, model-run tests showed reused numbers after a partition and beside a member in a minority, and an abandoned segment without any rollback.

## The rule

A number below the cold-start minimum is begun only within the reservation from before the cold start, and only by a pair that descends from two holders which have both outlasted it, and whose broadcast has not ended.
A lost sealed epoch needed the seal of one of them, and a lost forced failover of a running broadcast began above that reservation. That of an ended broadcast continues at the tail, so a broadcast's start jumps.
Every other grant jumps too. `ownership/coldstart.go` has the rule.

Such a pair may use the whole reservation, so it saves as usual when the renewal is due. It jumps at a moment without an open segment at which etcd answers.
Only in the last 1/128 of the reservation does it begin no number, and close the pending ones as usual, to produce that moment.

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
It also needs the survivor to have or receive the upload that the lost epoch went without. `TestSegmentThatALostEpochHasClosedEarlyGetsNoFurtherPart` is the expected failure.
The lost epoch cannot know that it will be lost, and the survivor cannot tell it from a crash. So a fix must give up one of two things in an ordinary crash: the early close of an inherited segment,
or the survivor's open segment together with an entry that its backup may have delivered.

**A deferred jump needs etcd.** If a holder fails around a cold start, and etcd stops again before the open segment ends, the broadcast waits for etcd. A lost epoch may have any later number of the reservation,
and only a new record can grant others. `TestBroadcastOutlastsAMetadataOutageThatBeginsBeforeADeferredJump` is the expected failure.

**So does the jump of a renewal,** although no holder fails. An independent, model-run test of etcd outages found this regression and the next one on processes. The code before the renewal's jump passes both cases.
With 20 broadcasts of parts whose renewals were due, and a round trip of 120 ms, etcd was down for 8 s, ran for 2 to 2.5 s, and stopped for 20 s. In three runs, 5, 6 and 9 broadcasts saved nothing in the second outage.
Without the delay, one did so in one of four timings. `isRenewalJumpDue` seals at the first boundary after etcd's return, and `ensureRecentRecord` accepts an answer that is 1 s old,
so owners sealed 0.5 s and more after etcd had stopped, with about 99,000 positions left. Each further cold start within 10 s of a jump causes another jump.
The suggested fix, not tried: unless it is urgent, the jump waits until `ColdStartSeenAt` is a minute old. A crash loop then seals nothing, but an outage at the later jump still stops the broadcast.
`TestBroadcastOutlastsAnOutageAtARenewalJump` is the expected failure.

**A reservation runs down if that jump finds no moment.** The renditions are never level, or the backup's round trip exceeds about half a part, so that each part cancels the transition before the backup answers.
There was no jump with parts of 0.4 s at 220 ms, or of 0.2 s at 120 ms. `extendReservedLimit` forces it only in the last 1/128, where `awaitsJump` blocks uploads even without etcd.
In three of three runs with renditions, a late outage stopped the broadcast after 39 indexes of 60 s. Without the earlier restart of etcd, all 200 were saved.
By reasoning, the tolerated outage falls linearly to 0, from only 100,000 positions if the restart precedes the first renewal: 1.9 h for three renditions with parts of 0.2 s.
Each cancelled attempt also reads the record. With 20 streams at 220 ms, etcd served 66 to 87 reads a second instead of 16 to 19.
The suggested fix, not tried: an `urgentJumpDivisor` of about 4, together with an `isRenewalJumpUrgent` that is false while `isMetadataFailing`. A return to the stored `DeferredMinimum` would bring back the worse bugs above.
`TestLaggingRenditionsOutlastALateOutage` is the expected failure.

**A rendition that is ahead waits for the others** before a deferred jump, and up to 6 s for a silent one. A rendition that is silent or skips an index then loses its pending numbers, because nothing is closed early.
`TestSkippingRenditionKeepsItsPendingNumbersAtADeferredJump` is the expected failure for a skip.
Without a holder's failure, renditions that are never level wait, once, at the end of the reservation, and no number is abandoned. `TestLeadingRenditionDoesNotWaitForAJump` is the expected failure.
A fix needs pending numbers that outlast a jump, which was not attempted.

**If every clock is behind at the cold start,** no rule helps. Start etcd twice from one copy, with the same readings of all clocks and servers with empty disks. Both runs have the same inputs, so a stream gets the same first number.
Only a random first number would differ, and later numbers must exceed it. That proves nothing if some clock is right: the minimum comes from the clock of the one process that raises it,
so a server with a right clock could raise it further. That is not implemented, and the fault model assumes a right clock.
