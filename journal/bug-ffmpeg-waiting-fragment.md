# Waiting fragments of a killed fMP4 run were saved in the next run

**Found by** an independent, model-run test with faults behind HAProxy.

**How it showed.** An unnamed run lost `init.mp4` and its first two files. ffmpeg was restarted while its later files waited for the section. They were saved after the new run's first files, with its section and no marker, and did not decode.
The new run's own files then got 400 until another restart (9 of 9).

**Cause.** A file continued the current run however early it was, even if it had arrived before that run's process began.

**Fix.** An unnamed fragment does not continue a run if its request started before that of the run's section, and over 1 s before that of its first file (`predatesCurrentRun`). It gets 409.
The request ID of the claimed section already has that time, so the record is unchanged. The original case passed with three timings.

**Cost and limit.** If a proxy delays both `init.mp4` and the first file of an unnamed run past a later fragment, the first file by over 1 s, that fragment is lost.
The rule cannot tell a fragment that arrives under 1 s before the next run's first file from one that a proxy has reordered. A run name decides both cases.

**Test.** `TestWaitingFragmentsOfAKilledRunDoNotContinueTheNextRun`, in which 54 of 81 cases fail without the fix.
