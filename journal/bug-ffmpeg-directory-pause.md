# A paused directory node lost or mixed ffmpeg's files

Found by three independent, model-run tests of the connectors. The first saw only a killed run lose its last file.

## Symptom

A node that resumed put a dead run's fragment into the next run, with that run's section. Across a restart, the old run lost its last files. Named runs lost single files too.

## Causes and fixes

| Cause | Fix |
|---|---|
| The node stamped its backlog at the accept, so old files looked new | The stamp is the kernel's. `tcpi_last_data_sent` of a socket that has sent nothing is the age of its connection (`tcp_create_openreq_child`), and `tcpi_last_data_recv` that of the body's end. The stamps are made to rise in the order of the accepts, because a tick lasts up to 10 ms |
| A late file left its run for a section or a file that had come after it | Only earlier ones count, for a run's next file |
| The reports of servers return one by one, so the backlog went to several servers | For 1.5 s after its own pause, the node waits for the stream's usual server |
| The node forwards a backlog in any order, so a later run's file or end could be first | An unnamed file or end that is over 1 s late waits 0.8 s, and so does a first file |

| Real ffmpeg | 376866c | Now |
|---|---|---|
| A pause of 26 s, with the next run at another node: damaged streams | 2 of 10 | 0 of 10 |
| Five pauses of 9 s across restarts: streams that lose files | 14 and 16 of 16 | 5 of 16 without the third fix, 0 of 16 with it |

## Wrong guesses

- "Only a delayed request needs to wait." A new one overtook the backlog in 3 of 200 seeds.
- "Waiting is harmless." A fast next run then claimed the waiting file, through its section, its files and its playlists. `TestFilesThatArriveOnceAndInOrderAreAllSaved` showed it, and now passes 5,000 seeds.

## Cost

One system call for each accepted connection. An unnamed encoder below two thirds of real time is saved 0.8 s later. If the usual server fails during the node's pause, the failover takes 1.5 s longer.
Other systems than Linux keep the time of the accept. A proxy hides its own delays.

## Tests

`TestRequestsKeepTheirTimesAcrossAPause`, `TestResumedNodeSendsItsBacklogToOneServer` and `TestRunsThatRestartDuringAPauseOfTheDirectoryAreAllSaved`.
