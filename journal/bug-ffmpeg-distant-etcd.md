# ffmpeg lost the first files of each run far from etcd's leader

Found by an independent, model-run test of the connectors in three distant regions. It was a regression against 074a7c2, which lost none.

**Symptom.** Without any fault, the first file of a run waited 9 to 15 s or more outside the leader's region, and files got 503.

| Cause | Fix |
|---|---|
| A load read the stream's record and then the encoder's. At a follower each read takes up to 4 round trips | One transaction reads both |
| The reads had a fixed 1 s unless the previous load had lacked them, so every other load timed out | The timeout is 3 times the latest read, from 1 to 5 s. A failed read resets it |
| The [record of delayed named files](bug-ffmpeg-blocked-server.md) changed the revision between the load and the swap of a start, again and again | After a swap of the turn, that record is not written for the same 3 times |

Measured with six real ffmpeg processes, two runs each, one etcd member in each region. Files rejected of 162, one run of each setting after the fix:

| Round trip | Before | Now | Longest wait of a file now |
|---|---|---|---|
| 150 ms before, 170 ms now | 4 | 0 | 9.1 s |
| 250 ms | 28 | 0 | 15.2 s |
| 250 ms, no run names | 20 | 0 | 14.8 s |
| 300 ms | 70 and 98 | 18 | Timeout |

The other timeouts of calls to etcd in the package are 5 s for one call, and were left.

**Cost.** Far from etcd, the first load of an outage waits up to 5 s instead of 1 s, and other servers learn later of a delayed file that follows a swap.

**Test.** `TestRunsAreSavedWholeFarFromEtcd` simulates the calls' round trips. The old code fails it from 200 ms, and at 600 ms it fails without any one of the three changes.

## Open: from about 250 ms

A start still needs several cycles of a listing, a read and a swap: for the section, for files that wait, for the run, and for the end of the previous one. At 250 ms that leaves no slack in the 15 s of a file, and at 300 ms files are lost.
Storing the section in the swap of the start, and using the result of a swap instead of a new load, would each remove cycles. Neither was tried.
`TestRunKeepsItsFirstFilesAtAnyDistanceFromEtcd` is the expected failure.

## Effect on restarts during a fault

The real test of named restarts at 80 ms lost 0 of 1,080 files in two runs with cuts and one with pauses. A fourth run, with cuts, shared its four cores with other clusters and lost 797. Its saves took over 15 s before the first fault.
