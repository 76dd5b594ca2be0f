# A node that is cut off from both holders saves no upload

**Found by** an independent, model-run test with partitions. Still open. The expected failure is `TestServerThatIsCutOffFromBothHoldersSavesAnUpload`.

**How it shows.** On real processes, one of three regions was cut off from the holders of three streams. Each publisher started at that region's directory node. In one run:

| Publisher | Result |
|---|---|
| One URL and no repetition, like ffmpeg | All 15 uploads got 503 after 6.0 s. The node's `/healthz` stayed 200, so a proxy would keep it |
| Repeats a 503 at the next node, and follows `upload_urls` | 19 saved, none dropped |
| `bitlark publish` | 21 saved, none dropped |

No answer is wrong, and 6 s is the documented wait. But ffmpeg loses every file for the length of the partition, which breaks promise 6.

**Cause.** A server forwards an upload only to the owner, and a directory node prefers the servers of its own region. The pair works, so no takeover starts. The 6 s cover a takeover, which the server cannot tell from this partition.

**If the region reaches no other, no fix exists.** Its servers could save only as a second pair, and they cannot exclude that the first still assigns the same numbers.

**If a third server reaches both sides,** it could relay the upload.

**Attempt.** In about 60 lines, `callHolder` repeated an upload, listing or read that had no answer after 500 ms through a third server, with the target in the gRPC metadata.
That passes the expected failure and the package's other tests. On real processes with four servers, one run of each case:

| Case | Present code | Relay |
|---|---|---|
| ffmpeg at a server whose packets to both holders are dropped | 28 of 28 files get 503 | All saved, in 0.5 s each |
| No fault. 15 segments of 1.5 MB and 2 s, at a server whose uplink is limited to 1 MB/s | 23 MB sent, each saved in 0.5 to 0.9 s | 40 MB sent. 9 of the last 10 took 2.4 to 3.7 s, so the broadcast fell behind |

A delay does not tell a cut link from a full one, and the second copy overloads the full one. So the relay fixes the partition but harms a cluster without any fault, and it was dropped.
By reading, a server of 074a7c2 would also ignore the target and answer from its own state. A fix is possible: it needs a failure detector for each path, and a call that earlier releases refuse.

These were not built:

| Option | Why not |
|---|---|
| A directory node repeats the 503 in another region | Each file would be 6 s late, and ffmpeg's run would alternate between servers, which [can lose files](bug-ffmpeg-fast-runs.md) |
| The node answers 503 at once | It saves nothing more, and would drop the files that it now holds through a takeover |
| `/healthz` fails | It is one answer for all streams, and the node serves those with a reachable holder |
