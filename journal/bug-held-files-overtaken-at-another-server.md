# Files at another server overtook the held files of a run

**Found by** an independent, model-run test of HLS ingest. After a restore of etcd that ended an outage of 40 s, 2 of 4 runs lost files: 7 of 25 of each variant of one stream, or 1 of 26 of another.

**Cause.** The directory node starts again at a restore. It sent the newer files to the first server that reported, or to the stream's new owner. There a file waited 2 s for its predecessor,
while the first server was still checking the key, or saving its backlog at 100 ms a file. A second cause within one server was suspected, because only one had logged a rejection. None was found.

**Fix.**

| Rule | Test |
|---|---|
| The wait for a predecessor starts again whenever the rendition has advanced. So does the wait of a final playlist | `TestFilesAtAnotherServerWaitForTheBacklogOfAnOutage`, `TestEndOfRenditionsWaitsForTheBacklogAtAnotherServer` |
| It lasts until 10 s after a restore, or after a wait for the key | `TestFileWaitsForAServerThatNoticesTheEndOfAnOutageLater` |
| For 2 minutes after a restore, a directory node keeps its former order of servers for ffmpeg's files, and waits up to 5 s for the first | `TestFileGoesToTheServerThatHadItsStreamBeforeARestore` |

Keeping a stream at each server that answers 503 was rejected, by reasoning: a server that cannot reach the owner would then keep it forever.

**Cost.** A file that misses its predecessor lists the window once, and again every 2 s. Directly after a restore, the successor of a lost file waits up to 10 s.

**Remainder,** by reasoning. If a proxy spreads the files over servers without a directory node, a later run waits at most 10 s for the backlog of an earlier one at another server.

## A restore ended ffmpeg with `-http_persistent 1`

Such an ffmpeg sends its next files without reading a response, so during an outage they wait in the socket. A node that stopped its services answered the running request with `Connection: close`, and dropped the rest. The stream saved 2 of 25 files.

net/http disables keep-alive only for a whole server. So a connection that begins with an upload directly from ffmpeg now has a second one. During a stop it closes a connection after 200 ms without a request.
At first only `User-Agent` identified ffmpeg, so one with `-http_user_agent` saved 1 of 15 files in an independent, model-run test. Its `Icy-MetaData` header now does too.
Test: `TestNodeThatRunsAgainAnswersPipelinedUploads`. The choice needs the request's first bytes, so it works only where the poller does, on Linux.

## Small held requests filled a stream's 64 MiB

Each counted 64 KiB for a connection that it no longer has, so 8 variants of 1 s reached the limit after 64 s. A held request now counts 16 KiB against its stream, and still 64 KiB against the node.
The bodies count in full, so a stream of 8 Mbit/s still reaches the limit after about a minute. Test: `TestStreamHoldsTheSmallRequestsOfEightVariantsForTwoMinutes`.

**Result with ffmpeg.** In 4 of 4 runs of the restore, all 8 streams are whole, including the persistent one. After an outage of 105 s, 8 variants of 1 s are whole, in one run.
