# The checkers excused more than the promises do

**Found by** an independent, model-run review of the checkers and their history, at 074a7c2. Partly open.

## Fixed

Each row has a planted violation that the checker missed before: `TestFaultExcusesNoMoreThanThePromises` and `TestRunThatOmitsAFaultOrAHostFails`.

| The black-box checker excused | Now |
|---|---|
| A slow save through a directory node, during any fault | Only if a node that it passed, or a holder, was failing |
| A 404 before the last segment, after the loss of both holders | Only once the missing segments have expired |
| A redirect without an answer, while both holders failed | Only in a CPU shortage or a restart of the whole cluster |
| An unanswered fetch in a CPU shortage | Never |
| `slow-link` on an adequate link, during any server's fault | Only if that viewer had asked a failing node |
| Any status above 299 after a takedown | 503 only during a fault, and no undocumented status but the revoked key's 401 |

A lab run exited 0 if a fault had hit no node, a host's result was missing, or nothing was acknowledged. It now exits 1. The review also said that a crashed
process passes; by the code it already failed the run.

One run with a kill, a pause and a takedown (seed 2, 100 s, 8,923 exchanges) had no violation under the stricter checker.

## Open

No fix has been tried for these yet.

- The lab times each upload attempt by itself, so a retry hides a slow save: `TestRetryDoesNotHideADelayedSave`. It also subtracts idle time from before a save,
  and excuses a viewer whose move target pauses.
- A broadcast that ends without a fault, a refused fetch and a stock viewer's late resume are `target/*` checks, which fail no run: `TestBroadcastThatEndsWithoutAFaultFailsTheRun`.
- In both checkers, a stream that the snapshot lacks counts as touched by every fault.
