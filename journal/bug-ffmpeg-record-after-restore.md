# After a restore, an unnamed fMP4 run got an older run's section

**Found by** an independent, model-run reading of the code, and then shown in the package's test.

**How it showed.** ffmpeg restarted after a backup. etcd was restored, and the window was lost. All later fragments were saved with the section of the run in the backup.

**Cause.** The restored record named that run as the current one. The check for a lost start needs the run's newest segment, and was skipped without one.

**Fix.** A run records the generation of its start. If that is over and the window has none of its segments, an unnamed fragment must be within 2 s of the run's pace, or come with a resent section. Otherwise it gets 400.
A later run is late by at least the earlier one's length.

**Cost.** After both faults, an unnamed fMP4 run that has ever stalled for 2 s must be restarted. Named runs were never affected.

**Test.** `TestRestoredRecordGivesItsSectionOnlyToItsOwnRun`.
