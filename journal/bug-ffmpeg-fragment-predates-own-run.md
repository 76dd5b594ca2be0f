# An unnamed fMP4 run's own fragments got 409 after a clock step or a stall

**Found by** an independent, model-run test of [the fix for waiting fragments](bug-ffmpeg-waiting-fragment.md), which had caused it.

**How it showed.** A run of 26 files saved 23 or 24 when the wall clock of its directory node or of the servers stepped back by 15 s, and 4 or 5 at 60 s.
Without any step, 14 files got 409 in five runs of 24 streams, when the path to the servers stalled for 5 to 8 s at the start of a run.

**Cause.** `predatesCurrentRun` compared wall times. A step dates later files early. A stall passes for an offset of the directory node's clock, and dates the first files late.

**Fix.** The fragment must have waited at this server: it counts with the time of its arrival there, and the run's file must not be in the future.
With real ffmpeg, both steps of 60 s then saved 26 of 26 files (one run each), and four runs with stalls had no 409. They still lost the files for which no server was reachable for 5 s.

**Failed attempt.** The first version subtracted the time for which the directory node had held the request. It passed the steps, but lost two files of the stall in virtual time.

**Cost.** A killed run's fragment that is held at a directory node until the next run has started is a late file again, like one that a proxy delays.

**Tests.** `TestBackwardClockStepOfADirectoryNodeLosesNoFragment`, `TestFragmentPredatesOnlyARunThatHasStartedByThisClock` and `TestStallAtTheStartOfARunLosesNoFragment`.
