# An unnamed fMP4 run that restarted behind a paused proxy got the killed run's section, or was rejected

Found by an independent, model-run test of the [fix for encoders that start together](bug-ffmpeg-two-encoders.md).

**Symptom.** HAProxy was paused while run A was killed after its first file and run B, with another `init.mp4`, sent its first. It then forwarded both starts within 10 ms.
In 2 of 8 streams the first files were saved with each other's sections. In all 8, B's later files got 409 until it restarted. Before 76e101a, 4 of 8 were right from B's second file on, and 4 had A's section for good.

**Cause of the wrong sections.** `selectSection` rejects a fragment if two different sections are as near to it, but ignored one whose request had opened after the fragment's, by any amount. A proxy forwards its waiting connections in any order.

**Fix.** The order of the two requests counts only from `minRequestGap`, 10 ms, like that of any others.

| | Before | Now |
|---|---|---|
| Real streams with a wrong section | 2 of 8 | 0 of 16 |
| Simulated, every order of the two sections and first files, at 3 intervals: wrong sections | 30 of 72 | 0 of 72 |
| Simulated, 1 to 3 waiting files of each run in random order within 10 ms: wrong sections | 67 of 120 | 0 of 120 |
| The same within 40 ms | 72 of 120 | 62 of 120 |

**Cost.** Both first files get 400. If a proxy forwards both starts within 10 ms and in order, and A has sent two or more files, B used to be saved (60 of 60 simulated cases). It is now rejected until it restarts, because a server cannot know that the order was kept.

**Test.** `TestFirstFilesThatAProxyForwardsTogetherDoNotExchangeSections`. It also checks that the next run is saved whole.

## Open: B is rejected until it restarts

The orders (A's section, A0, B's section, B0) and (B's section, A0, A's section, B0) give the same names and times. B's later files follow both, so either choice of a section is wrong in one of them.

| Fact | Why it does not decide |
|---|---|
| A never sends a second file | It shows that one process is left, but not which section that one has sent. Before 76e101a the guess was wrong in 4 of 8 streams |
| The order of the `init.mp4` requests | It is the proxy's. Both opened at the server when it resumed, and each request of ffmpeg has its own connection |
| Whether a fragment fits a section's codec parameters | Not built. It needs a parser for the slices of each codec, and a fragment can fit both: the two sections of this case differ in their titles |

`TestRunThatRestartsDuringAProxyPauseIsSaved` is the expected failure. A run name avoids the case.

## Open: a proxy that takes over 10 ms

A section that is 10 ms nearer to a fragment still wins, although a slow proxy may have reordered them. Runs without `-re` that follow each other send their own sections at such times.
A limit of 0.1 s was tried. It fixed the order in the test below, but failed `TestRandomFastRunsAreAllSaved`, `TestRunsThatArriveWithinASecondAreAllSaved` and `TestUnnamedEncodersThatKeepTheirOrderAreToldApart`, which have no faulty proxy.
`TestFirstFilesThatAProxyReordersSlowlyDoNotExchangeSections` is the expected failure.
