# An unnamed restart during a fence continued the killed run without a discontinuity

**Found by** an independent, model-run test of backup and restore.

**How it showed.** An unnamed MPEG-TS run was killed after N files, etcd was fenced, and ffmpeg restarted with another picture. Its file N was saved as the killed run's next segment, without a marker. It needs equal continuity counters, as still pictures have.

**Cause.** The server recognized the restart, but could not start a run without etcd. The only evidence was the waiting file N-1. Its request timed out 2 s before that of file N, which then fitted the killed run.

**Fix.** A file with the current run's next index keeps that verdict once its predecessor no longer waits (`rememberRestart`). It starts a run if etcd returns, and otherwise gets 503.
File N+1 still continues the old broadcast during the outage, with a discontinuity. The original case passed 3 of 3 times.

**Failed attempt.** The first version also accepted the run's own newest file as that predecessor, whose request leaves the queue only after its turn. One seed of `TestRestartAtAnyPaceDoesNotContinueAKilledRun`
then lost a file in about 1% of its runs under the race detector, and now in 0 of about 3,800.

**Cost.** File N is lost, like the N before it.

**Test.** `TestRestartDuringAFenceDoesNotContinueAKilledRunWithoutADiscontinuity`, whose 15 cases all fail without the fix.
