# Late ffmpeg files restarted or ended a broadcast

Found by an independent, model-run test of the connectors.

## Symptom

One late file ended the broadcast and became the newest segment, with video from 60 s ago. A server that resumed from a pause saved file 0 again, or ended the
next broadcast with an old `EXT-X-ENDLIST`. One late file of a killed ffmpeg made servers reject 28 s of its successor. A restart with higher numbers kept the old
bitrate limit. Through a directory node, a slow file got 2 s instead of 8 s.

## Cause

A server guessed the run from the one file that it had seen last, and took every lower index for a restart and every higher one for a continuation.

## Fix

Each run has a record in etcd, and its ID is the prefix of its broadcast IDs. A server reads that record and the window's uploads, so a failover loses nothing,
and a late request can only name a broadcast that is over. A file that directly follows the server's own last save reads nothing.

ffmpeg gives no identity to a run. A restart repeats numbers and timestamps, and on the same input also the bytes. What a stray request cannot imitate is a running encoder.
So a file off the current timeline waits until the current run is silent, and, if a known run can have sent it, until its successors arrive (`decision.go`).

The directory node's request ID now reaches the owner. A directory node announces a body that takes over 0.5 s, and repeats a file for 5 s when no server
seems healthy, as after its own pause. `cam19.ts` is followed by `cam110.ts` without a discontinuity. Lost files are counted from the window, so also across servers.

## Wrong guesses

The seeded test found all of these.

- "A file that fits the current timeline belongs to it." The earlier run's lost files fit too. They need the right arrival time, or their playlist.
- "The newest file shows the encoder's pace." If it was late, its successors look early and are dropped. Delays are never negative, so the earliest arrivals count.
- "A listed file has just been sent." A slow link delays a file and its playlist together.
- "A silent run can take any `EXT-X-ENDLIST` that fits." An old one ended a run whose next file was 1.5 s late.

An independent, model-run test of the fix then found three more, with no fault or only a stall. `TestRunNearTheFilesOfAnEarlierRunLosesNothing` and `TestResentSectionAndSecondEncoder` show them.

- "Different content gives different bytes." Two broadcasts can share 2 s of black. A copy that comes with its playlist now counts as a new file. A repeated request within 1 s of a lost file's time
  has thereby become undecidable, and the seeded test moves it too.
- "The newest playlist tells which file has just been sent." In a backlog it names only the last one. Each file now keeps the time of its own playlist.
- "A file that follows a waiting one belongs to that one's run." With two encoders 1 s apart this mixed their files and sections. The better fit of the pace now decides.
- "A run's successors come to the same server." Behind a round-robin proxy a restart on the same input was dropped whole, and a failover lost its first file. The files that wait
  while the current run is silent are now in the record too (`TestRestartOnTheSameInputLosesNothing`). Accepting a lone file 0 would have been simpler, but lets a proxy's repetition start a broadcast.
- "The successor comes within twice the file's duration." With libx264's default keyframe interval, or an irregular one, each restart on the same input lost its first file. A first file with its playlist now waits the full 10 s,
  and not at all if the earlier run's second file lasted over 8 s. There, a proxy that repeats both file 0 and its playlist after the end starts a broadcast (`TestRestartOnTheSameInputWithLongFilesKeepsItsFirstFile`).
- "Three paced files prove a new encoder." A backlog that one file has overtaken drains like that. It displaced its own run, and with fMP4 nothing was saved afterwards. Files in a gap of the
  current run now prove nothing, and a fragment that the current run can have sent starts no run without a section (`TestOvertakenBacklogDoesNotDisplaceItsRun`).

## What cannot be decided

A server's input is each request's name, bytes and arrival time. In both cases below, two histories give the same input and need different results, unless the server decodes the video.

- Run B's file 3 arrives on time. Or it is lost, and run A's file 3, which never arrived, comes at that instant. `TestLateFileDoesNotReplaceALostFileOfTheNextRun` is the expected failure.
- Run A stalls for 20 s and loses files 2 and 3. Or A is killed, and B starts 20 s later and loses its section and files 0 to 3. Rejecting file 4 would end A for good, so it is saved.
  `TestRunWhoseStartIsLostDoesNotGetTheSectionOfAKilledRun` is the expected failure.

## Cost

A start and an end each write to etcd once more, and so does a file that waits while the run is silent. A restart without `EXT-X-ENDLIST` waits until the old run's next file is 1 s overdue. A restart on the same input starts one
file later, and loses its first file if the client waits for each response. Of two encoders with one key, the first now keeps the stream.

## Open schedules

Runs without `-re` that arrive within a second of each other overlap in one queue, and etcd holds only the latest unclaimed section. An independent test saw three such fMP4 runs save 3 of 18 files,
where 074a7c2 saved all. With runs 150 ms apart, the test saves one or two files, with a later run's section. No fix was tried. `TestRunsThatArriveWithinASecondAreAllSaved` is the expected failure.

The seeded test disturbs a quarter of all requests. Its generator excludes what cannot be decided, by postponing an earlier run's request that would arrive near the time of a later run's with the same
position. For repeated files that exclusion was added after seed 119 had failed; the case "repeated file" of `TestLateFileDoesNotReplaceALostFileOfTheNextRun` covers it.
The check also excuses the first six files of a run with a disturbed start, and a file that waits for its predecessor during a failover.

With 1,200 seeds for each format instead of CI's 150, five MPEG-TS schedules fail. `TestRunsSurviveCoincidingFaults` has them as expected failures.

| Seed | Result |
|---|---|
| 277 | After the last run has stopped, its late file 0 and two late files of earlier runs are saved behind it |
| 519 | After the last run's last file, a late file of the previous run and one of its own are saved behind it |
| 601 | After the last run, one late file of the previous run is saved behind it |
| 843 | The previous run's late file 0 and the current run's late file 1 displace the current run, whose files 4 to 6 are not saved |
| 947 | Two servers save files 9 and 10 of `cam1.m3u8` within 50 ms, which leaves a false discontinuity. Nothing is lost |

fMP4 seed 792 fails in some runs only, because requests that wake at one instant have no fixed order: the last file of a run got 400. It was not traced, and cannot be an expected failure.
MPEG-TS continuity counters would decide most such cases, but fMP4 has no equivalent; they were not tried.

The fix stays despite the open regressions. The old bugs were worse: one late file put old video at the head of a live stream, and one failover could make a whole broadcast undecodable.
But `decision.go` has grown into a set of timing rules, and each of three rounds of model-run tests found a regression in it.

## Tests

`TestLateAndRepeatedFilesStartAndEndNothing`, `TestRunsSurviveRandomFaults`, `TestAnnouncedFileDelaysItsSuccessor`, `TestSlowFileIsAnnouncedToAServer`,
`TestFileWaitsForTheReportsOfServers` and `TestLostFilesAreCountedAtTheStartAndAcrossServers`.

Two cases of `TestUploadSequences` sent a restart on the same input one response at a time. They now send it at ffmpeg's pace, with the same expected result:
a lone copy of file 0 must no longer start a broadcast. The old workload loses that file, and is the expected failure `TestRestartOnTheSameInputThatAwaitsResponsesKeepsItsFirstFile`.
