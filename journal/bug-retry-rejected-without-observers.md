# The retry of a saved upload got 409 after a jump

**Found by** independent, model-run tests of clients' histories. It was a known violation.

**How it showed.** With both holders down, the retry got 409 `broadcast-ended` if the observers had restarted, or if restarts of other streams had filled their table.

A lower index of an ended broadcast got it too, once the next broadcast had saved a segment.

**Cause.** The tail of that next broadcast counted as evidence. The observers' silence also counted as evidence that the upload had no number. Their table had one limit for all streams.

**Fix.** The 409 needs an observer's assignment of that epoch that is below the upload. An observer stays one for the whole epoch, learns of each new epoch, and keeps
eight epochs of each stream.

**Cost.** Without such an assignment, a publisher that only repeats 503 stays offline until a holder returns or the range expires.
The simulation's check of progress allows that wait only if no running server has an assignment of the epoch.

**Tests.** `TestRetryGetsNo409AfterItsObserversHaveRestarted`, `TestObserverKeepsFewEpochsOfOneStream`, `TestRetryOfAnEndedBroadcastGetsNo409AfterTheNextHasSaved`.

The limit of broadcast starts stops the set-up of the reproduction with a full table. A copy starts the same 66,000 broadcasts on 1,100 streams instead of 150, with the
same check. In one run each, the retry got 409 from 074a7c2, and 200 with its number after the fix.

## Still open

If the pair saves an upload while it is cut off from every observer, and the acknowledgement is lost, the retry gets 409 after 10 s. The expected failure is
`TestRetryGetsNo409IfEveryObserverWasCutOffFromItsSave`. An observer cannot tell that partition from a power loss of both holders before the upload. Neither remedy was built:

| Remedy | Cost |
|---|---|
| Never answer 409 | A publisher that only repeats 503, as the API allows, is offline for 315 s after every loss of both holders, and not 30 s |
| Let each save wait for an observer | One more round trip, often between regions. The loss of the observers stops the broadcast until their leases expire |
