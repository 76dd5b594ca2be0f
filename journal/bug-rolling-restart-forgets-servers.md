# A rolling restart continued after a bad batch

**Found by** an independent, model-run test of the operator's tools. A setting made each restarted server fail a few seconds after its first `serving`, and the run applied it to all of them.
A resumed run also left a drained server out of service, and reported success.

**Cause.** The run forgot a server after one `serving` answer. A resumed run tested a server's start time before its state.

**Fix.** Each batch, and the end of the run, waits until all restarted servers are `serving`. A second start of one of them stops the run, because a supervisor hides a crash within seconds.
A resumed run includes every draining server, and checks those that have started since as restarted ones.

**Cost.** An unrelated failure of a restarted server now holds the run until it is repaired or removed. A failure that shows only after the next batch has begun still reaches that batch.

**Tests.** `TestServerThatFailsAfterItsBatchStopsTheRun`, `TestResumedRunRestartsADrainedServerThatHasStartedSince`.
