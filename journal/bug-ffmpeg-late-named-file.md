# A very late file stopped a named ffmpeg run

**Found by** an independent, model-run test of the connectors.

**How it showed.** A proxy delayed one file of a running named run by 220 s. With MPEG-TS it was saved as the newest segment. With fMP4 every later file got 400 (4 of 4 streams in all). At 195 s it got 409.

**Cause.** `mayHaveSent` applied the 210 s of `maxRequestDelay` to named runs too, so the file passed for a restart that reuses the name.

**Fix.** `classifyNamedFile` asks whether a run with that name can have produced the file at any time. Such a file is dropped once the current run has saved a later request.
Unless it is a first file, it also needs the proof of a running encoder. Removing the limit for named runs was rejected: a restart with the same name and input would lose its first files.

**Measured,** one run with four real ffmpeg processes, MPEG-TS and fMP4, with file 0 or 3 late by 220 s. Each late file got 409, and no other was rejected.

**Cost.** After a run of over 210 s, a restart that reuses its name and loses its first file needs three files in a row.

**Limit.** A first file that is over 210 s late still starts a broadcast if its run has stopped, or sends nothing in the next 8 s. A restart with the same name and input sends the same request.

**Tests.** `TestFileOfANamedRunIsRejectedAfterAnyDelay`, in which 7 of 8 cases fail without the fix, and `TestRestartThatReusesTheNameOfALongRunLosesNothing`.
