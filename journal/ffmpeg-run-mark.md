# ffmpeg's files are identified by their URL

## Problem

Two ffmpeg processes can send equal names and equal bytes. Servers attributed each file from its arrival time, timestamps and counters,
and seven known issues gave wrong results (rows 22 to 27 and 36). A second variant passed for a restart, and encrypted segments were saved without their key (G2).

## Options

| Option | Result |
|---|---|
| Keep URLs without a run name behind a setting | Keeps 2,200 lines and a mode that mixes runs. Rejected |
| Mark and `init.mp4` in the stream record | No second key, but every directory node watches that record, and a section can have 64 KiB. Rejected without a prototype |
| Mark only in `encoders/` | A receiving server cannot check it and save atomically. Rejected |
| **Mark in the stream record, section and variant in `encoders/`** | Chosen |

The owner compares (key, run name, variant, index) with the mark, and chooses the broadcast ID. The mark is written with each start or end of a broadcast, and the tail
gives the rest, so a file costs no write to etcd. The receiving server polls an owner that misses the predecessor, because a wait in the owner's queue would block that predecessor.

An `encoders/` value has a lease of 25 hours, shared by an hour's writes, and a running encoder writes it again after 12 hours. A value of 61c0118 is read as a mark and a section.
It has no lease until its stream's next run, so those values are a fixed set.

File names do not identify a variant: ffmpeg names the first files of `v0.m3u8` and `v1.m3u8` `v00.ts` and `v10.ts`. The variant is therefore the name pattern and the playlist,
and a server that has seen two playlists of a run saves no unlisted file. Playlists also replace the guess that `cam110.ts` follows `cam19.ts`, which makes `-strftime` with `%s` play.

## Cost in availability

- A URL without a run name, or with a lower or reused one, saves nothing. The stream's health names the correction.
- Row 37 is worse: a file that is blocked at one server is dropped 2 s after its successor has reached the owner through another, instead of 10 s. The list of waiting files in etcd is gone.
  The 2 s start at the owner's first answer, so a failover does not use them. Any finite wait has such a case, and an unbounded one stops the stream at the first lost file.
- Row 34: a restart needs two swaps and no end of the previous broadcast. In virtual time it loses no file with swaps of 2.2 s and reads of 4.4 s. That test does not delay the owner's calls, and no real cluster was measured, so the issue stays listed.
- Rows 35 and 38 are unchanged.

## Remaining cases

- Two processes with one run name are detected only by two contents of one file within the window, or of `init.mp4`.
- Variants whose names differ only in digits are mixed if no playlist of the second one reaches the server.
- An unlisted `cam110.ts` gets a needless discontinuity.

## Tests

`TestFFmpegFileSequences` has a case for each fixed row, and `TestFFmpegFilesAreSavedOnceInOrderWithTheirSections` draws 60 schedules of lost, repeated and delayed requests.
Both use real owners in virtual time. They replace the tests of the heuristics, which used a fake owner and mostly unnamed runs.
`TestEveryFFmpegOutputPlaysOrIsRefusedWithItsCause` runs 21 sets of muxer options. The reproductions of F205, F301 and F302 got run names in their URLs, and are otherwise unchanged.

The receiving side has 2,394 fewer lines and 2,616 fewer lines of tests. The owner has about 170 more.

## Later changes

The mark alone regressed against 61c0118: fast runs over three servers lost files in 13 of 30 seeds, and a blocked file had 2 s. A wait of 10 s for every gap would stall a stream at each lost file,
and a queue at the owner does not exist before the first broadcast. So `encoders/` lists waiting runs and blocked files again, but only as hints that delay requests. Now 0 of 30 seeds fail.
A run costs one more read and two more writes, and waits about 2 s after a killed predecessor. A file that waits before a server, or at one without etcd, still has 2 s.

If the first file had a playlist, an unlisted file is saved only directly after its predecessor, so `v10.ts` cannot follow `v00.ts`. After a lost file, such a run needs one file with its playlist.
The variant records its kinds of tracks, and another variant with a missing kind refuses the run. Together these add about 250 lines.

## Limits

- A request has only a URL and a body. If two processes use one run name and no name has two known contents, one process with repeated and lost requests can send the same sequence, and that must be saved.
- The first MPEG-TS file and playlist of an audio variant equal those of a run without video. The other variant's first file follows at its next keyframe, which has no bound, so no finite wait separates them.
  With fMP4 both sections precede the files, and nothing is saved.
