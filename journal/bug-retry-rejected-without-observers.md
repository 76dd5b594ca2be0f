# The retry of a saved upload got 409 after a jump

**Found by** independent, model-run tests of clients' histories. It was a known violation.

**How it showed.** With both holders down, the retry got 409 `broadcast-ended` if the observers had restarted, or if restarts of other streams had filled their table.

A lower index of an ended broadcast got it too, once the next broadcast had saved a segment.

**Cause.** The tail of that next broadcast counted as evidence. The observers' silence also counted as evidence that the upload had no number. Their table had one limit for all streams.

**First fix.** The 409 needed an observer's assignment of that epoch that was below the upload. An observer stays one for the whole epoch, and keeps eight epochs of each stream.

That left a pair that saves an upload while it is cut off from every observer. An observer cannot tell that partition from a power loss of both holders before
the upload, so its assignment never shows that an upload is unsaved.

**Fix.** No upload of an interrupted broadcast gets 409 while its range is unresolved. It gets 200 if it matches an assignment or a witness's report, and otherwise 503.
The timer for repeated uploads and the announcement of an epoch without uploads are deleted. The simulation no longer excuses any 409 for a saved upload.
Letting each save wait for an observer was not built: it adds a round trip, and the loss of the observers would stop the broadcast.

Seed 6780 of the simulation then found a wait of over 690 s: numbers expire in ascending order, so each retry of a saved upload kept the range above it too. The owner now closes
a range 317 s after it has learned of it (`TestRetryOfASavedUploadDoesNotProlongTheUnresolvedRangeAboveIt`).

**Cost.** A publisher that only repeats 503 is offline until both holders answer, or for 315 s after the jump, and not for about 23 s. Publishers that start a new broadcast
on `broadcast-interrupted` never used the 409. With both holders killed, on nine servers on one machine, the longest time between two segments was 12.5 s for `bitlark publish`,
which uses the Go publisher, and 12.6 s for ffmpeg, in one run each.

**Tests.** `TestRetryGetsNo409IfEveryObserverWasCutOffFromItsSave`, `TestRetryGetsNo409AfterItsObserversHaveRestarted`, `TestObserverKeepsFewEpochsOfOneStream`,
`TestRetryOfAnEndedBroadcastGetsNo409AfterTheNextHasSaved` and `TestPublisherThatRepeatsEvery503Gets409OnceTheWindowHasExpired`. The tests that required the early 409 are
deleted or now require 503. The simulation's check of progress lets a publisher that only repeats wait for the range.

The limit of broadcast starts stops the set-up of the reproduction with a full table. A copy starts the same 66,000 broadcasts on 1,100 streams instead of 150, with the
same check. In one run each, the retry got 409 from 074a7c2, and 200 with its number after the fix.

## Still open: a publisher that only repeats waits for 315 s

The expected failure is `TestPublisherThatRepeatsEvery503IsLiveSoonAfterTheLossOfBothHolders`.

While a save needs only the holders, no answer but 503 is right. In one execution they fail before the upload. In another they save it while they are cut off, and then fail.
The other servers see the same, and 409 is false in the second. So a third server must know of each save.

**Attempt.** The owner sent each assignment to its voters, and to the backup only after one of them had confirmed it. After a jump, a higher index got 409 once all
voters had answered without a restart. The expected failure passed. In the simulation, with 20 seeds for each row:

| Fault | Measure | Today | Attempt |
|---|---|---|---|
| Both holders, of nine servers | Wait for the 409 | 327 s | 10 to 11 s |
| Both holders and one voter, or their two regions | The same | 327 s | 327 s |
| None, with four servers | Median save | 105 ms | 139 ms |
| The two other servers pause for 8 s | The same | 92 ms | 8.1 s |
| The two other servers crash | The same | 99 ms | 11.7 s |

It lost. It stalls every broadcast for a fault of servers that hold none of its data, and still leaves the wait after the loss of two regions. It helps only publishers
that ignore `broadcast-interrupted`, on which the API has always told them to start a new broadcast.

**The same wait without an unresolved range.** Seed 3412 of `TestFaultSchedules` fails its check of progress, at 6c1ed82 too. Every copy of one segment is damaged, so the owner cannot exclude that an
ended broadcast's upload is that segment. The publisher only repeats the 503, and saves again 315 s after the last restart. The check was not loosened. The other seeds up to 5412 pass.

## Limit: an upload that only the lost servers know

**Withdrawn** after [a review](third-review-of-limits.md): the proof holds for some set of nodes, but not for the two holders. The known issue and its expected failure are restored.

Promise 6 forbids a save to wait for all nodes, because a paused server that is no holder excuses no delay. So in any design, some upload u is acknowledged or delivered while only a proper subset K of the nodes knows of it.
Let K then crash, and let the publisher, which has had no response, repeat u. The other nodes see the same in three executions:

| Before the crash | Wrong answer to the repetition |
|---|---|
| u has not arrived | None |
| u was saved as n | A new number breaks `one-content/retry-renumbered`. 409 makes the publisher save the same media again in a new broadcast |
| Other bytes were saved under its index, as n | 200 with n breaks `one-content/conflict` |

Only 503 is right in all three, until K returns or the window of n has expired. A publisher that does nothing but repeat is offline for that long. The problem type tells it how to go on, which takes one save.

That K is the two holders is a choice, and the attempt above has its numbers: a third node in K shortens the wait only if that node survives, and every save waits for it.

**Changed test.** The expected failure has the same faults, and now also asserts the type of each refusal, and the save of a new broadcast.
