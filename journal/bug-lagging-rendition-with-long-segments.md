# A lagging rendition with segments above 6 s counts as silent

**Found by** an independent, model-run test of the core. The release 03ac1ae5 has it too. It is open.

**How it showed.** Two renditions had whole segments of 8 s. Once the lag of one had grown to 9 s, each of its uploads got 409 `index-passed`, although the manual allows 20 s while a rendition saves.
With segments of 2 s and the same lag, 36 of 36 were saved. `TestLaggingRenditionWithLongSegmentsLosesNothing` is the expected failure.

**Cause.** `isRenditionOverdue` takes a rendition for silent 6 s after its last save, whatever its segments' duration. After the first gap, its empty tail keeps it silent.

**Fix, not tried.** Add the duration of the rendition's last body to that timeout. It changes `ownership`, whose model, mutations and 3,000 schedules had taken 16 minutes, and that time was not left.
