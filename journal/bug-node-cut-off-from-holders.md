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

**If a third server reaches both sides,** it could relay the upload. None of these was built:

| Option | Why not |
|---|---|
| A server relays through another region | The ffmpeg endpoint also needs the holders' listings, and each path needs its own detection of failures. That is a new routing layer |
| A directory node repeats the 503 in another region | Each file would be 6 s late, and ffmpeg's run would alternate between servers, which [can lose files](bug-ffmpeg-fast-runs.md) |
| The node answers 503 at once | It saves nothing more, and would drop the files that it now holds through a takeover |
| `/healthz` fails | It is one answer for all streams, and the node serves those with a reachable holder |
