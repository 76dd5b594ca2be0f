# The checkers excused more than the promises do

**Found by** an independent, model-run review of the checkers and their history, at 074a7c2.

Each row has a planted violation that the checker missed before: `TestFaultExcusesNoMoreThanThePromises` and `TestRunThatOmitsAFaultOrAHostFails`.

| The black-box checker excused | Now |
|---|---|
| A slow save through a directory node, during any fault | Only if a node that it passed, or a holder, was failing |
| A 404 before the last segment, after the loss of both holders | Only once the missing segments have expired |
| A redirect without an answer, while both holders failed | Only in a CPU shortage or a restart of the whole cluster |
| An unanswered fetch in a CPU shortage | Never |
| `slow-link` on an adequate link, during any server's fault | Only if that viewer had asked a failing node |
| Silence of a restarted server, until all nodes of its fault were healthy | Only until it accepts connections again |
| Any status above 299 after a takedown | 503 only during a fault, and no undocumented status but the revoked key's 401 |

A lab run exited 0 if a fault had hit no node, a host's result was missing, or nothing was acknowledged. It now exits 1. The review also said that a crashed
process passes; by the code it already failed the run.

One run with a kill, a pause and a takedown (seed 2, 100 s, 8,923 exchanges) had no violation under the stricter checker.

## The lab, and checks that failed no run

| Excused | Now | Planted in |
|---|---|---|
| A slow save behind a retry, because each attempt was timed by itself | It is timed from the first attempt | `TestRetryDoesNotHideADelayedSave` |
| Lateness up to the viewer's idle time, even if that preceded the save | A viewer that has asked for 6 s gets no discount. That is exact, and needs no time of the save, which another process may have | `TestIdleTimeBeforeASaveExcusesNoLateness` |
| A refusal while the target of the viewer's move was paused | Never: a move keeps the slot | `TestFaultExcusesOnlyWhatItTouched` |
| A join that began before a run of refusals, and was admitted in it | A join counts at its response. That also ended 760 false reports, of joins that had waited for a handshake | `TestJoinCountsAtItsResponse` |
| Any failure of a stream that the snapshot lacks, and lateness at an unrecorded server during a shortage upstream | It is undecided, and the run is invalid. In the black-box check, only a stream that the cluster does not know yet counts as touched | `TestFailureOfAStreamWithoutASnapshotIsUndecided` |
| An ended broadcast, a refused fetch and a refused switch, as `target/*` | They fail the run | `TestFailureWithoutAFaultFailsTheRun` |

`TestRestoreNeverReusesANumber` had omitted Chromium's own player after a failure, and plays the high numbers with it again.

A run of 300 s with nine faults (seed 3, 27,329 exchanges) then had six refused fetches, all of which had waited at a paused directory node. The check now excuses a refusal by a node that was itself
stopped; the fetch must still end in 200. Its one other violation was a stock viewer on a link of 0.1 times the bitrate that asked paused nodes after a reset (known violation 5).

An undecided failure is no violation, because the snapshot also fails when faults overlap, and the stream may well have been touched.
`target/stock-resume-late` stays a target: that time is the client's own timeout at a stopped server (`bug-stock-client-limits.md`).
