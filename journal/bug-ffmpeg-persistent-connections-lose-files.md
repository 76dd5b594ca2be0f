# With `-http_persistent 1`, a slow response loses ffmpeg's files

**Found by** two failures of `TestEncodersSupplyRenditions` on starved cores, in [a search for flaky tests](bug-flaky-ingress-and-site-tests.md). In both, the broadcast of `hls-persistent` stayed live.
Two bugs were reproduced afterwards. The first is fixed for small files, and the second open. The logs of those runs do not prove which one they had, but one has no rejection, which only the first explains.

The measurements used that test's ffmpeg 5.1 commands on real processes, started at successive offsets from one SIGSTOP. A run lasts 7 s, and sends files at 2, 4, 6 and 7 s.

## The requests behind a response are discarded when ffmpeg exits

**Cause.** ffmpeg pipelines each variant's files and playlists on one connection. `strace` shows one read after each request, which does not block, and the exit 5 ms after the last.
The next response reaches a closed socket, which resets the connection. The write of the following one fails, and net/http closes the connection without reading the remaining requests.
So at most two requests per connection outlast the exit: the last file and its playlist, if every earlier one was answered. The others are lost, with the broadcast's end, and nothing is logged.
ffmpeg 9 lost its end too, in one run. The [loss over HTTPS](bug-ffmpeg-persistent-https-loses-its-end.md) is another one.

| Paused | Pause | Runs that lose files or their end | With the change below |
|---|---|---|---|
| Both servers, 5 to 7 s after a run's start | 0.8 s | 1 of 20 | Not run |
| | 1.1, 1.5 and 2 s | 3, 7 and 12 of 20 | 0 of 20 each |
| etcd, 0 to 4 s after it | 2, 2.5 and 3 s | 0 of 16 each | Not run |
| | 3.5 s | 2 of 16 | Not run |
| | 4 s | 7 of 16, none with a rejection | 0 of 16 |

The delay that suffices is about the duration of the last file, so it is shorter for a shorter one.

**Fix.** `connection.Write` reports success after EPIPE or ECONNRESET, on a connection of `mayPipelineUploads`. Linux still delivers the received bytes after the reset.
In an independent, model-run test with pauses of 2 s or more, no run of 32 at up to 1.5 Mbit/s lost a file. Before, 6 of 16 at 100 kbit/s did.

**Open for large files.** At 4 Mbit/s, 3 of 8 runs still lost their last file and their end, against 4 of 8 before. Its body was truncated at 196 to 661 kB.
A node reads nothing while a handler waits, so the rest stays in ffmpeg's closed socket, which the next response resets. Reading ahead was not tried. `TestLargePipelinedUploadOutlastsItsSender` is the expected failure.

**Test.** `TestPipelinedUploadsOutlastTheirSender`. Before the fix, 2 of 4 requests were served.

## A file waits for a playlist that is behind it on its connection

**Cause.** Once a server has two playlists, `waitForListing` refuses a file after 2 s unless a playlist lists it, or the run's record has its prefix. Its playlist is read only after its response.
Only a variant's first file gets the early 202, and not if that wait has failed.

- If etcd has not stored the renditions 2 s after a variant's second file, that file gets 400 "is in no playlist". In virtual time that began at 2 s for each write. On real processes it took a pause of 4.5 s.
- If a third variant's first file follows the playlists of two others, it gets that 400, and its second file 409. In virtual time that began at a delay of 1 s.

No fix was attempted.

**Test.** `TestPersistentVariantsOutlastASlowStart`, an expected failure for each case.

## Other variants of the test

In one of the two runs, `hls-vod-mp4` got 409 for files 2 and 3 at both servers, after each had logged that it was cut off. That matches the known issue of a file that arrives after its successor.

Without `-http_persistent`, no run lost a file in single pauses of 1, 2, 3 and 5 s: 128 runs for etcd, and 192 each for the directory node, one server and all nodes.
A directory node that ran for only 5 ms between pauses, for 12 s, reproduced that 409, and a loss in `vod` variants, which an independent, model-run test had also seen at such a node.

| Length of each pause | 0.3 s | 1 s | 2 s |
|---|---|---|---|
| Runs of 32 with a loss or a discontinuity | 0 | 4 | 3 |

Such a node probably forwards requests seconds out of order. Their order was not logged, so this remains [a lead](leads-of-0.8.0.md).
