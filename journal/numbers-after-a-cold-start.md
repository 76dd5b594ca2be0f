# One rule for numbers after a cold start

**Problem.** After a cold start, etcd may be an old copy that has lost later epochs. A surviving holder decided by [what it had noticed](bug-crash-with-an-etcd-member-abandons-a-segment.md) whether to jump:
a pause, a new connection, an open segment. Independent, model-run tests showed reused numbers after a partition and beside a member in a minority, and an abandoned segment without any rollback.

## The rule

A number below the cold-start minimum is begun only within the reservation from before the cold start, and only by a pair that descends from two holders which have both outlasted it.
A lost sealed epoch needed the seal of one of them, and a lost forced failover began above that reservation. Every other grant jumps. `ownership/coldstart.go` has the rule.

An open segment defers the jump. The record has the `DeferredMinimum`, the owner saves only uploads that continue the segment, and an epoch with the reason `cold-start` follows.
The owner closes nothing early meanwhile, because the lost epoch may have saved more parts. If the publisher skips ahead, the segment is abandoned.

| Case | Before | Now |
|---|---|---|
| A partition with an open segment, a member in a minority, a proxy | Reused | Finishes the segment, and jumps |
| A pause across a restart of etcd and the partner's loss | Abandoned the segment | The same |
| The holder's clock is ahead of etcd's | Reused: its last confirmation seemed to follow the cold start | The same. It compares that with its own first read of the minimum |
| Both holders outlast a lost forced failover | They later reserved its numbers | They jump when the reservation is half used |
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

## Tests

The model of two histories has 5,906 states without a reused number, and finds one without each of its six rules. `TestLostTakeoverSchedules` runs the product through a pause or partition and a rollback:
the earlier code fails seed 1, and this passes 3,000. Its premise is that no rendition has had a gap. `TestColdStartSchedules` adds cold starts to all other faults.
`TestPausedOwnerFinishesItsSegmentAfterARestartOfEtcd` uses processes.

**Measured** with three members of etcd 3.7.4, four servers and eight streams of parts, one run each. The leader and one server were killed together, and all streams had 12 of 12 segments.
Four jumped, and their slowest part took 0.4 to 1.4 s. Before, none jumped, and three had a slowest part of 0.7 to 1.1 s. Without the leader's crash, none jumped.

**Changed tests.** `TestCrashOfAHolderWithAnEtcdMemberCausesNoJump` required no jump between segments over an old connection. That is exactly what a holder sees beside a member in a minority, where it reused a number.
`TestHolderFinishesItsOpenSegmentAndThenJumpsAfterAColdStart` replaces it and `TestPausedHolderKeepsItsOpenSegmentAcrossAColdStart`.

## Costs

- The streams of a server that fails within about 2 s of a cold start, or before it, get a jump with a marker. With an external etcd that includes each election.
- A broadcast that outlasts a cold start gets one such jump when its reservation is due, by calculation within a day.
- The jump is one more epoch, so one save waits for a swap. A rendition that is ahead waits for the others, and up to 6 s for a silent one.
- With an external etcd, a failover and a renewal of the reservation take one more write.

## What remains

**The number that was open or in flight** can get two contents if the lost epoch gave it anything but the publisher's same uploads: an early close, a gap, or another upload after a skip.
It also needs the survivor to have or receive the upload that the lost epoch went without. `TestSegmentThatALostEpochHasClosedEarlyGetsNoFurtherPart` is the expected failure.
The lost epoch cannot know that it will be lost, and the survivor cannot tell it from a crash. So a fix must give up one of two things in an ordinary crash: the early close of an inherited segment,
or the survivor's open segment together with an entry that its backup may have delivered.

**A clock that is behind at the cold start** cannot be covered. Start etcd twice from one copy, with the same clock reading and servers with empty disks. Both runs have the same inputs, so a stream gets the same first number.
Only a random first number would differ, and later numbers must exceed it. The fault model states the assumption.
