# Named ffmpeg runs lost files if they restarted during a server's fault

**Found by** an independent, model-run test of the connectors.

**How it showed.** Regions were 80 ms apart. One server was cut off for 3 s or paused for 6 s while ffmpeg restarted. The first files of a run, or a whole short run, got 409 after the fault had ended.

**Cause.** The directory node sent files to a second server during the fault, and to the first again after it. A server recorded its waiting files only while it had nothing to save, and only with the encoder's turn,
which a call to the failed holder can keep for seconds. The first server saw no earlier file, and started the run, or the next one, without it.

**Fix.** A named file that is unanswered after 1 s is added to the record without the turn or the window (`blocked.go`). Other servers already wait for recorded files.

| | Before | Now |
|---|---|---|
| Cases of the test that lose files | 21 of 26 | 0 of 26 |
| Real ffmpeg, one cut, 24 streams: files lost of 360 | 11 | 0 |
| The same with two pauses, of 720 | 14 | 0, twice |

With two such clusters on three cores, saves took up to 15 s, and 12 and 49 of 1,080 files were still rejected with a cut and a pause. A file waits for another server's for 8 to 13 s, and has 15 s in all.

**Cost.** A save that takes over 1 s adds two reads and one write of etcd, which can make another server repeat the start of a run. Unnamed files are not recorded this way, because their record needs the window.

**Test.** `TestNamedRunsWaitForTheFilesOfABlockedServer`.

## Open: a server that is blocked for over about 10 s

A second independent, model-run test of the fix lost 1 of 1,080 files with a cut, and none with a pause, on shared cores. That file got 409 after 11.4 s, and its neighbours took 8 to 12 s.
In a simulation with files of 2 s, a run's first file is saved if its server is blocked for 10 s after its arrival, and lost from 11 s on: its successor has then waited its 8 s at another server, and starts the run.
No acknowledged file is lost.
`TestNamedRunKeepsAFileThatWaitsLongAtABlockedServer` is the expected failure.

**Attempt.** In `computeDelay`, a named file waited 13 s for a recorded predecessor instead of 8 s. That passes the expected failure and the package's other tests.
On real processes, one file of an ffmpeg run went to a server whose packets to both holders were dropped. One run of each case:

| Case | Present code | Attempt |
|---|---|---|
| Blocked for 12 s | The file gets 409 | All saved |
| Blocked for 17 s | Not run | The file gets 503 |
| The server is killed after 3 s | The file is lost, and its successor waits 8.0 s | The file is lost, and its successor waits 13.1 s |

The successor then has 2 s left, which is too little to start a run far from etcd. In a simulation whose first file never leaves its server, these of the 15 later files were lost too:

| Round trip to etcd's leader | 80 ms | 150 ms | 250 ms | 300 ms | 400 ms |
|---|---|---|---|---|---|
| Present code | 0 | 0 | 0 | 0 | 1 |
| Attempt | 0 | 1 | 4 | 2 | 3 |

It moves the limit by 5 s, and loses files at healthy servers, so it was dropped.

**No wait removes the limit.** Only the blocked server has the body, ffmpeg does not repeat it, and the others cannot tell whether that server will return.
If they wait without a limit, its crash stops the stream. If they save the successor, the file can no longer be saved in order.
