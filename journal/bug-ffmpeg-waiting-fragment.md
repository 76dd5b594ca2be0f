# Waiting fragments of a killed fMP4 run were saved in the next run

**Found by** an independent, model-run test with faults behind HAProxy.

**How it showed.** An unnamed run lost `init.mp4` and its first two files. ffmpeg was restarted while its later files waited for the section. They were saved after the new run's first files, with its section and no marker, and did not decode.
The new run's own files then got 400 until another restart (9 of 9).

**Cause.** A file continued the current run however early it was, even if it had arrived before that run's process began.

**Fix.** An unnamed fragment does not continue a run if its request started before that of the run's section, and the run has sent a file while the fragment had [waited at the server](bug-ffmpeg-fragment-predates-own-run.md) for over 1 s (`predatesCurrentRun`). It gets 409.
The request ID of the claimed section already has that time, so the record is unchanged. The original case passed with three timings.

At first only the run's first file counted. In virtual time, a fragment that came 0.1 or 0.8 s before it was still saved in the run, in 12 of 12 cases. With any saved file, 4 of those remain.

**Cost.** If a proxy delays both `init.mp4` and an earlier file of an unnamed run past a fragment, that file by over 1 s, the fragment is lost.

**Open.** A fragment that arrives under 1 s before the next run's first file, and has its turn before the second, looks like one that a proxy has reordered. A run name decides both cases.
Without the margin of 1 s all 12 cases passed. But a run then lost each fragment that had overtaken its `init.mp4`, which needs no fault behind a proxy (`TestFragmentThatOvertakesTheStartOfItsRunIsSaved`).

**Test.** `TestWaitingFragmentsOfAKilledRunDoNotContinueTheNextRun`, in which 54 of 81 cases fail without the fix, and `TestFragmentOfAKilledRunDoesNotContinueARunThatHasOutlastedIt`.
`TestFragmentOfAKilledRunDoesNotContinueARunThatStartsWithinASecond` is the expected failure.
