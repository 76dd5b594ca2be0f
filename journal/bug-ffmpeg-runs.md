# Late ffmpeg files restarted or ended a broadcast

Found by an independent, model-run test of the connectors.

## Symptom

One late file ended the broadcast and became the newest segment, with video from 60 s ago. A server that resumed from a pause saved file 0 again, or ended the
next broadcast with an old `EXT-X-ENDLIST`. One late file of a killed ffmpeg made servers reject 28 s of its successor. A restart with higher numbers kept the old
bitrate limit. Through a directory node, a slow file got 2 s instead of 8 s.

## Cause

A server guessed the run from the one file that it had seen last, and took every lower index for a restart and every higher one for a continuation.

## The facts

From `libavformat/hlsenc.c` of ffmpeg 5.1, and captures of 5.1.9:

- Each file has its own connection, which is opened after the previous one has been written and closed. No response is awaited, and no header differs between processes.
- Handlers ran out of order even on loopback, but accepts did not. A paused process also accepts in the original order.
- The connection for `init.mp4` opens when ffmpeg starts, and its body ends directly before the first file's connection. A resent one follows each playlist.
- MPEG-TS continuity counters continue across files. `mfhd` counts from 1 in each process, and `sidx` has a fragment's times without its section.
- `-hls_start_number_source epoch_us` makes the file numbers unique, but not the name of `init.mp4`. A directory in the URL is part of every request.

## Fix

The documented command puts its start time in the URL. That names the run and orders the runs exactly. For commands without it, `decision.go` applies one rule:

1. A file belongs to the run whose index, timestamps and counters it continues. Among several, that is the one whose pace it keeps best.
2. A file that a known run can have sent in the last 210 s has no effect without proof: its playlist, the current run's pace, or a series of successors (`proof.go`). Every file of an undisturbed ffmpeg has the first.
3. The current run's files are saved by index. Once it is silent, other runs follow in the order of their requests.

The first node stamps each request with the time of its accept, so a delay inside the cluster changes neither order nor pace. The stamp is part of the request ID, which the window keeps with
each segment, so every server computes the same pace after a failover. Each run has a record in etcd, and its ID is the prefix of its broadcast IDs, so a late request can only name a broadcast
that is over. The record also has the files that wait. A file that equals a segment can be answered and saved later, by any server, because the window has its bytes.

A directory node announces a body that takes over 0.5 s, and repeats a file for 5 s when no server seems healthy, as after its own pause. `cam19.ts` is followed by `cam110.ts`
without a discontinuity. Lost files are counted from the window, so also across servers.

| Measured | First fix (9a9aa73) | This rule |
|---|---|---|
| Failing seeds of `TestRunsSurviveRandomFaults` | 14 of 5,000 | 0 of 10,000, with one exclusion fewer. fMP4 seed 792 passed 100 times |
| The same with run names, and with faults only inside the cluster. Neither excludes any schedule | Not applicable | 0 of 3,000 each |
| Three runs without `-re`, under a second apart | 3 of 18 files, in an independent test | All, also through a paused directory node |
| Segments saved 5 s after a directory node's pause of 35 s, of 40 of 1 s | 9 to 28 | 35 to 40 |
| Lines of `hlsupload`, without tests | 2,214 | 2,508 |

The aim of fewer lines was missed: the decisions are no shorter, and run names, stamps and the later save of a copy are new. Two timing constants went, and one came.

## The first fix, and wrong guesses

The first fix (99c2441 to 9a9aa73) judged each file alone, by its arrival at the server and its playlist. It gained a case with each of three rounds of independent, model-run tests, and each round found a
regression. etcd held only one unclaimed section, so runs that overlapped in one queue lost most files. The rule above keeps what its failures had shown:

- "A file that fits the current timeline belongs to it." The earlier run's lost files fit too.
- "The newest file shows the encoder's pace." If it was late, its successors look early. Delays are never negative, so the earliest arrivals count.
- "A listed file has just been sent." A slow link delays a file and its playlist together, and a backlog's playlist names only its last file.
- "A silent run can take any `EXT-X-ENDLIST` that fits." An old one ended a run whose next file was 1.5 s late.
- "Different content gives different bytes." Two broadcasts can share 2 s of black (`TestRunNearTheFilesOfAnEarlierRunLosesNothing`).
- "A file that follows a waiting one belongs to that one's run." With two encoders 1 s apart this mixed their sections (`TestResentSectionAndSecondEncoder`).
- "A run's successors come to the same server", and "within twice the file's duration" (`TestRestartOnTheSameInputLosesNothing`, `TestRestartOnTheSameInputWithLongFilesKeepsItsFirstFile`).
  Accepting a lone file 0 would be simpler, but lets a proxy's repetition start a broadcast.
- "Three paced files prove a new encoder." A backlog that one file has overtaken drains like that (`TestOvertakenBacklogDoesNotDisplaceItsRun`).

The first version of the new rule failed 53 of 5,000 seeds. Most had one of two causes. A duplicate that was recorded before its original had been saved later passed for an unknown run's file.
And a first file that fitted a gap of an earlier run was not proved by its own section.

An independent, model-run test of that version (0ea1930) then found that it rejected files without any fault. The seeded test had only real-time runs of under 35 s.
`TestFilesThatArriveOnceAndInOrderAreAllSaved` draws any pace, stalls, repeated inputs and runs that outlast the window. It failed 336 of 600 seeds then, and 0 of 8,000 now.

- "Pace is the only proof." After a kill, a slow, fast or stalled run lost its files for 5 minutes. Playlists had been left out because a late file and a late playlist can coincide; that is far rarer.
- "An index that is not in the window was never saved." After a run of over 315 s, a restart on the same input fitted that gap and got 409 throughout.
- "All files are equally long." A second encoder's section was looked for at the wrong time. Its waiting files now carry the time of its first.
- "Directory nodes have the servers' time." One that was 5 s behind cost a run a third of its files (`TestClockOfADirectoryNodeLosesNoFile`). Sending the request's age instead would hide the time that it
  spends in a paused server's socket, so a server keeps the lowest offset that it has seen for each node (`TestForwardedCopiesKeepTheirTimeAcrossAPause`).
- "A lower name is always late." A second ffmpeg that ran for 4 s took the first off the air. The first now resumes. The reproduction counts that as disorder; 16 of its 17 files are saved.

A further such test found that the first form of that resumption, by pace, locked out a slow encoder with the higher name. Names now need no pace: a higher one always wins, and a lower one resumes after three
files in a row (`TestEncoderThatOutlastsAnOverlapIsSaved`). That test also showed a slow, displaced, unnamed fMP4 encoder continue its dead successor, with the wrong section. Its own previous file now contradicts that,
and it gets 400. [Its series now identifies it](bug-ffmpeg-two-encoders.md).

It also found two ways in which a burst took over an unnamed run in real time, with wrong sections: the backlog of a paused directory node passed for that run's next files, and a second encoder's burst
claimed the run's own next file. A suspect file that is early for such a run now waits for that run's own, and a burst takes only files at its own pace (`TestBurstDoesNotTakeOverARunInRealTime`).
In the reproduction of the backlog, 2 of 10 streams still had one wrong fragment, which came under 1 s before the right one was due; before, 8 were damaged and 4 never recovered. [The kernel's times](bug-ffmpeg-directory-pause.md) fixed those.

The first test's matrix of real ffmpeg processes was then run once at 9ffaff0. Its long runs and its seven kinds of fault (kills, pauses of servers, directory nodes and etcd, nginx, HAProxy and an upgrade) lost nothing.
Two workloads [lost files until later](bug-ffmpeg-fast-runs.md). Eight runs without `-re` and without a pause, 57 files in all, overflowed the queue: 42 to 51 were saved, where 074a7c2 saved about 40 and the first fix 1 to 19.
Three such runs whose requests rotate among servers lost up to 3 of 18 files, in 2 of 4 streams; 074a7c2 and the first fix saved them out of order.

A second run at ee271c1, with pauses of all directory nodes, lost the last file of one killed, unnamed fMP4 run: 1 of 36 files in 1 of 20 streams. It is [traced and fixed](bug-ffmpeg-directory-pause.md).

## What cannot be decided without a name

A server's input is each request's name, bytes and arrival time. In each case, two histories give the same input and need different results, unless the server decodes the video. Even that fails if both runs have one video format.
The source address is the proxy's or the same host's, and each request has a new port. A late stamp needs a proxy, because nodes take the time from the kernel.

| Two histories | Answer | Why not reject both |
|---|---|---|
| Run B's fragment 3 arrives on time. Or it is lost, and run A's fragment 3, which never arrived, comes at that instant | Saved. `TestLateFragmentOfAnUnnamedRunDoesNotReplaceALostOne` is the expected failure | After each kill, every file of the next run would be rejected for 5 minutes |
| Run A stalls for 20 s. Or A is killed, and B loses its section and as many files and playlists as A had sent | Saved. `TestUnnamedRunThatLosesAsManyFilesAsAKilledRunHadDoesNotGetItsSection` is the expected failure | One stall early in a run would end it for good |
| The same, but files are missing too, or B's playlists arrive | 400, until the run regains its pace or resends its section | It is rejected |
| A restart on the same input sends one file and is killed. Or a proxy repeats file 0 | A repetition | It is not saved |
| A restart on the same input sends two files. Or a proxy repeats those after the end | A restart | Every restart on the same input would be lost |

Rejecting both was built for the first case: no unnamed fragment that an earlier run can have sent was saved. It lost files in 59 of the 150 fMP4 seeds without any fault, and in the test's own scenario all of
the second run from file 3. The second case is every stall or slow file that exceeds 8 s and the run's length so far. ffmpeg sends its section once, so such a run would never recover.

With MPEG-TS the first case needs equal counters on every PID too, which is one in 16 for each track. A repeated fragment can replace a lost one only if both runs have one video format.

## Cost

A start and an end each write to etcd once more, and so does a file that waits. A restart without a name or `EXT-X-ENDLIST` waits until the old run's next file is 1 s overdue, and one on the same input
starts one file later. Of two unnamed encoders with one key, the first keeps the stream. Nodes of 074a7c2 answer 404 to a URL with a run name.

## Tests

`TestFilesThatArriveOnceAndInOrderAreAllSaved`, `TestLateAndRepeatedFilesStartAndEndNothing`, `TestRunsThatArriveWithinASecondAreAllSaved`, `TestRunsSurviveRandomFaults`, `TestNamedRunsSurviveRandomFaults`, `TestRunsSurviveRandomFaultsInsideTheCluster`,
`TestRunsSurviveCoincidingFaults`, `TestAnnouncedFileDelaysItsSuccessor`, `TestSlowFileIsAnnouncedToAServer`, `TestFileWaitsForTheReportsOfServers` and `TestLostFilesAreCountedAtTheStartAndAcrossServers`.

The seeded tests disturb a quarter of all requests. For unnamed runs the generator postpones an earlier run's request that would arrive near the time of a later run's with the same
position. The first fix also needed that for repeated files, after seed 119; counters and the video format in the section now tell those apart.
The check also excuses the first six files of an unnamed run with a disturbed start, and a file that waits for its predecessor during a failover.

Two tests changed with the new rule. `replaceFile` spliced one run's file into another's, which no muxer can produce; it now shifts the continuity counters to fit.
And a run whose section is first resent with file 6 must now save that file too. Two cases of `TestUploadSequences` send a restart on the same input at ffmpeg's pace; their original workload is
`TestRestartOnTheSameInputThatAwaitsResponsesKeepsItsFirstFile`.
