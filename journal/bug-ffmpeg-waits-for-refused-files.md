# ffmpeg's files waited for files that could not be saved

## The next run waited for a run without `init.mp4`

**Found by** [random schedules](fourth-review-of-changed-tests.md) in virtual time, with 3 of 3,000 seeds.

**Cause.** A run's initialization section waits for the earlier run's files at its server, and each of those waited 8 s for its own section. The new run's files at another server also wait only 8 s, and got 400.

**Fix.** Once a server has refused a file for a missing section, that run's files delay no later run, unless a section arrives. On real processes, the next run's section was answered after 2.1 s instead of 7.8 s.
`TestRunWithoutAnInitSectionDoesNotDelayTheNextRun` has two of the seeds.

**Open.** With seed 2585 the owner has crashed, so the earlier run's files are held for the window and none is refused. Yielding without a refusal would drop a run whose section only waits for etcd at another server.
A late file at another server is also still lost from 1.2 s. A shorter wait for its playlist would lose durations, and listing it as blocked would cost two writes at each change of servers. Neither was built.
`TestFileAtAnotherServerIsSavedInTime` is the expected failure of both.

## Expired files extended each other's deadlines

**Found by** an independent, model-run test of the fix above. A proxy dropped the sections of a 16 s fMP4 run with two variants, and an MPEG-TS run followed at once, with no crash and a healthy etcd.
That run's first save took 15, 15 and 58 s, and five times there was none in 80 s. 03ac1ae5 took 10 to 16 s.

**Cause.** A file's own deadline canceled its read of the window, and `recordFailure` took that for an outage. That extended the deadlines of all other files, whose cancellations extended them again, up to `maxHoldTime`. The next run waited behind their tickets.

**Fix.** `context.Canceled` is no sign of an outage. On real processes, the first save took 15 s in 15 of 16 runs, and 27 s in one. That delay remains, and needs no crash.
An etcd outage of 22 s with a crash lost about as many files with the fix as without, in 3 runs each. `TestExpiredFileDoesNotExtendTheDeadlinesOfOtherFiles` measures about 25 s without the fix, and at most 15 s with it.

## A run waited 13 s after a forced failover

**Found by** an independent, model-run test, as a lead. It repeats when both holders are killed.

**Cause.** The file in flight was listed as blocked, and then got `broadcast-interrupted`. Only a save removes an index from that list, so its successor waited until its deadline.

**Fix.** The server that has got that answer ignores the listed indexes up to that file. On real processes, the successor was saved 2.3 s after the refusal, and no further file got 503. Before, four did.
`TestInterruptedPredecessorDoesNotCountAsBlocked` measures 2 s instead of 13 s.

The index stays listed, so a successor at another server still waits. Removing it would let a file there overtake the files that the first server still holds, and lose those.
