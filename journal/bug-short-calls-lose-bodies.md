# A Go viewer with short calls got no segment

**Found by** an independent, model-run test. With bodies of 0.6 s and calls of 500 ms, none of 22 segments arrived. Calls of 1 s got 503 for lack of repeat credit.

**Cause.** The end of a call's context canceled the body, and the next call began it again.

**Fix.** After the first interrupted call, each call runs on a goroutine that outlives the context. Without a caller it ends at its next response or failure, so it starts no request.
A delivery that a switch has overtaken is dropped, and the viewer's position goes back, so that a return to that stream gets a true gap. The first version kept a result for any time: the
same kind of test got an 18 s old segment after a pause. A delivery is now dropped 1 s after its body's deadline, and an error after 6 s. With 1 s for errors, 7 of 40 viewers that paused for 1.8 s between calls never learned of the end.

Doing this from the first call would add a goroutine switch to every delivery of every viewer. Keeping only bodies would not let a call of 100 ms complete a join.

**Cost.** One request can stay open for some seconds after a call has returned. `Close` ends it.

**Tests.** `TestViewerWithCallsShorterThanABodyGetsEverySegment`, `TestSwitchDropsTheDeliveryOfAnInterruptedCall`, `TestInterruptedCallStartsNoFurtherRequest`,
`TestLateCallGetsNoOutdatedResultOfAnInterruptedCall`.
