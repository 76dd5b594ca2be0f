# Clips and recordings read the window, not a replica

**Problem.** Everything expired after 5 minutes, and a window fetch had no time or duration. A clip made with ffmpeg from the rewind
playlist counted as a viewer, and started a replica.

**Rule.** One listing of the window serves both. A clip is a function of its URL and of that listing, and its files are window fetches.
The recorder polls the same listing as JSON, and its stored playlist is its only state.

## Options

Compared by reasoning.

| Question | Option | Verdict |
|---|---|---|
| The source of a clip | The HLS catalog of a server | It needs a replica and a session, which is the path of a join |
| | A cached listing | A clip of "the last 30 s" would lack the segment that its viewer has just seen |
| | A listing that begins after the request, shared by concurrent ones | Chosen. A server asks a stream's holders at most every 400 ms, as for the rewind playlist. The first version allowed 20 a second from each server, under the lock of the saves |
| The files of a clip | The URLs of window fetches | Newer ffmpeg releases check a segment's extension, and MP4 needs its initialization section as a file |
| The recorder's cursor | Program date time, by polling `clip.m3u8` | Dates can step back with a clock, and show no missing segment |
| | `previous_number` of a listing | Chosen. It tells a lost segment from a number that was never used |
| | The live endpoint | It takes a slot, and skips for freshness |
| The recorder's state | A local file beside the bucket | Two writes can disagree, and the machine may not return |
| An open recording | `EXT-X-PLAYLIST-TYPE:EVENT` | After a crash no player would reach its end. Each version is finished instead |
| A gap | `EXT-X-GAP` | It needs a duration and a URI for each lost segment, and both are unknown. A comment and a discontinuity mark it |
| The S3 server of the test | SeaweedFS from conda-forge | Chosen. It installed in 1 s from a nearby cache |

## Measured

One run with `bitlark dev`, three servers and the demo broadcast. The recorder was killed after segment 15, and started again 238 s later.
Its directory then had the segments 1 to 140 without a marker, and ffmpeg decoded 7,000 frames with consecutive timestamps.

## Costs

- Each commit writes the whole playlist, about 70 bytes for each segment. A recording therefore ends after 21,600 segments.
- A poll has the whole window, about 25 KB every 2 s, or 2% of a stream of 6 Mbit/s. Both figures are calculated.
- Segments are copied one by one, oldest first. A backlog loses nothing as long as that is faster than real time.
- An unavailable segment first blocked its successors until it was 285 s old. That [lost them](bug-recorder-omits-segments.md), so it is now a gap at once.

**A wrong guess.** The recorder first took any recent answer "offline" as evidence that it had missed nothing. After a stop that outlasted the whole window,
the next broadcast then had no marker. Only a process that has seen the window end, and has polled since, now omits it.
