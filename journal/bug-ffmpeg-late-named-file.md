# A very late file stopped a named ffmpeg run

**Found by** an independent, model-run test of the connectors.

**How it showed.** A proxy delayed one file of a running named run by 220 s. With MPEG-TS it was saved as the newest segment. With fMP4 every later file got 400 (4 of 4 streams in all). At 195 s it got 409.

**Cause.** `mayHaveSent` applied the 210 s of `maxRequestDelay` to named runs too, so the file passed for a restart that reuses the name.

**Fix.** `classifyNamedFile` asks whether a run with that name can have produced the file at any time. Such a file is dropped once the current run has saved a later request.
Unless it is a first file, it also needs the proof of a running encoder. Removing the limit for named runs was rejected: a restart with the same name and input would lose its first files.

**Measured,** one run with four real ffmpeg processes, MPEG-TS and fMP4, with file 0 or 3 late by 220 s. Each late file got 409, and no other was rejected.

**Cost.** After a run of over 210 s, a restart that reuses its name and loses its first file needs three files in a row.

**Tests.** `TestFileOfANamedRunIsRejectedAfterAnyDelay`, in which 7 of 8 cases fail without the fix, and `TestRestartThatReusesTheNameOfALongRunLosesNothing`.

## Second fix: the next run has the same name, or none

The same test delayed the last file of a killed named run by 20 s. Its old video was saved as the newest segment of the next run, and an fMP4 run with the same name got 400 from then on.

**Cause.** A file that continued an earlier run was suspect only if its name was lower than the current one. Otherwise it resumed its run alone, after 8 s.

**Fix.** Any file that an earlier run can have produced may be late, unless its name is higher than that of a named current run.

**Measured** with 14 real ffmpeg streams, one run each. Before, the 4 streams of this case failed. Now their late file gets 409, and no other of their files is rejected. The other 10 streams pass both times.

**Cost.** A stalled named run that an unnamed one, or one with its name, has followed needs three files in a row to resume, and gets 409 while that run sends.

**Tests.** `TestLastFileOfAKilledNamedRunIsRejectedWithAnyNameOfTheNextRun`, in which 8 of 12 cases fail without the fix, and `TestStalledNamedRunResumesAfterAnUnnamedRun`.

## Open: a late first file

A first file that is over 210 s late starts a broadcast if its run has stopped, or sends nothing in the next 8 s. `TestVeryLateFirstFileOfAStoppedNamedRunStartsNoBroadcast` is the expected failure.

**Attempt.** The limit of 210 s was removed for named runs. One run with real ffmpeg, a run of four files, and a delay of 224 s:

| Case | Present code | Attempt |
|---|---|---|
| Late first file, MPEG-TS | Saved | 409 |
| Late first file, fMP4 | 400 | 409 |
| Restart with the same name and input, either container | 6 of 6 files saved | 2 of 6. Four got 200 with their old numbers |

It exchanges a fault of a proxy for a loss without any fault, so it was dropped.

**No rule is exact.** An MPEG-TS restart with the same name and input that is killed between its first file and its playlist sends the same request at the same time. One must be saved and the other rejected.
A rule can only select the error. Requiring a playlist or a successor would select the other one, and was not built.

The same holds after any delay if the late file is the only one of its run, and the next run has the same name or none. No server knows the killed run, so the file passes for a new encoder.
In a simulation it is saved between the next run's files, and an fMP4 run with the same name gets the killed run's section from then on. `TestLateOnlyFileOfANamedRunDoesNotInterruptARunWithTheSameName` is the expected failure. A higher name for the next run avoids it.
An attempt rejected every named file that the current run had outlasted. In the simulation that fixed all four cases, but a restart that overlapped the old process by 3.5 s lost its first two files, without any fault. It was dropped, and not run on real processes.

## Results of independent tests

Two independent, model-run tests of these fixes found one effect of the open case, and three costs. The costs stay, because the bug saved old video and stopped whole runs.

| Case | Result | Before the fixes |
|---|---|---|
| Segments of 10 s, and file 0 is 220 s late | A running fMP4 run is rejected, in 3 of 3 streams. MPEG-TS loses a file | The same |
| A restart reuses the name of a run of over 210 s, and overlaps it by 3 s | File 0 is lost, in 8 of 8 | 0 of 4 |
| Such a restart without overlap has segments of 6 s, and loses file 0 | File 1 gets 409 too, in 4 of 4 | 0 of 2 |
| A named run with segments of 6 or 10 s returns after another encoder | Its first file gets 409, in 12 of 12 | 0 of 6 |
