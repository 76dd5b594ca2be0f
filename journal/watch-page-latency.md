# The watch page's latency

## Problem

The page played whole segments with hls.js, 5.7 s behind the camera. The target is 750 ms, and no more than MediaMTX. Its first frame took 479 to 532 ms for a target of 450,
and 231 to 333 ms after a raid for a target of 200.

All figures are medians in milliseconds from `TestMeasureLatency` on loopback: one run of 25 to 40 s each, on a machine with a load average of 20 to 90.

## The player

| Candidate | Parts of 500 ms | Of 250 ms | Also |
|---|---|---|---|
| hls.js on Low-Latency HLS, with a distance of one part and 300 ms, and catch-up (commit "Play Low-Latency HLS on the watch page") | 1,137 | 753 | Two requests for each part. With distant regions 1,236 and 1,175 |
| The streamed response, with the demuxer in its progressive mode | | 619 | Two requests for each segment |
| **The same, flushed at the end of each part** | 784 | 496 to 529 | |
| hls.js with its defaults | 2,037, 2,134 | 1,370 | |
| MediaMTX 1.17 in the same runs | 694, 812 | 766 | Parts of 200 ms. Its range in all runs was 694 to 907 |

The second candidate needs a transmuxer. mux.js lacks HEVC, MP3 and MP4 input. hls.js ships its own as a worker of 118 KB, which the page drives by messages that are no public interface.
The version is pinned, and the browser tests cover each message. That demuxer keeps two video frames and one audio packet until their successors arrive. A streamed body does not mark its parts, so the page
flushes when the latest transport packet of every track is padded. It is wrong for a muxer that pads inside a frame, of which none is known.

hls.js could have stayed for rewinding. The page reads the rewind playlist itself instead, in about as many lines as its corrections of hls.js had. Both sources then share one buffer, so a failure
or a pause no longer reloads the video, and the page loads no library of 625 KB.

## The part's duration

| Duration | Page, with a margin of 250 ms | Writes for each segment of 2 s |
|---|---|---|
| 500 | 784 | 4 |
| **400** | 734 over 10 minutes | 5 |
| 334 | 622 | 6 |
| 250, which is 233 at 30 frames a second | 496 to 529 | 9 |

400 ms is the longest that meets both targets, and a whole number of frames at the usual rates. The margin then fell to 200 ms, because MediaMTX was only 49 ms slower in that run.
[parts-log.md](parts-log.md#cost) has the cost at 500 and 250 ms. One run of `BenchmarkIngestParts` each, at 100 streams on a server, has 356 writes a second and 0.46 cores for 400 ms, and 286 and 0.42 for 500 ms.
Its syncs fell from 262 to 237 a second, probably because its parts then arrive in groups of five. Independent streams need up to a quarter more. The CPU time for a viewer at 400 ms was not measured here.
In the run with 734 ms, MediaMTX's player showed only 6,489 of 18,000 frames, which is not traced.

The change broke two things. The lab took a synthetic part's index modulo the part count with a flag in its top bit, which is right only for a power of two. And video.js failed every join: it starts one
`PART-HOLD-BACK` before the end of the newest whole segment, and steps back at most one part to a keyframe. 1.5 s had landed in the second part by chance, and 1.2 s lands in the third.
A hold-back of 3.4 parts fixed that only for segments of 2 s, and hls.js had already measured 1,995 with 3. Now the two playlists have different `EXT-X-START` tags. hls.js and Shaka prefer the
multivariant one, 2.5 parts from the end: five joins of hls.js had 1,355 to 1,638, and two of Shaka 938 and 1,055. video.js reads the other, just after a keyframe. It then still freezes for about 3 s at a time,
in nine of nine runs, also with parts of 500 ms and without the tags. That is not traced. The earlier test looked only at its playback time.

## The buffer

Each arrival has a lag: the clock minus the media time that it continues. The page keeps its own lag one margin above the greatest of the last 20 s. That one rule replaces settings for parts,
whole segments, long segments and bad links. A join plays the newest whole segment at once, and seeks when the first part has arrived after a wait.

A broadcaster's stall counts like the link's, because the page cannot tell them apart in time. In one run on a shared disk, both the page and hls.js were about 2 s later from their first seconds on, probably after a slow sync.
The page then counted its own join as a second stall, and stayed at 2.7 s for the whole run. Stalls now count only from the live edge on.

## First frame

The join is one request instead of three, and the first bytes are decoded while the rest arrives. The page starts it and the worker from an inline script. A raid needs no early cancellation, because the
server ends the held request at the switch. The gains were not measured separately. [Performance](earlier-figures.md#sites-and-browsers) has the result.
The old page, in the same job, took 533 to 546, 508 to 535 and 240 to 251 ms.

## Renditions

Measured with `TestMeasureAdaptation`, at 3, then 12, then 3 Mbit/s.

| Rule for a rise | On a rate limiter without delay | On real TCP with BBR and 50 ms |
|---|---|---|
| If the rate inside bursts allows it | Highest after 5.3 s | Never reached the highest in 90 s: BBR paces bursts at its old estimate |
| Also a probe after 10 s | After 14.4 s, but each failed probe cost 8 to 12 s in the lowest | After 8.3 s, with 6 s in the lowest for each |
| **A probe only if bursts exceed the rate at which the link was last full, or after 2 minutes** | | See [performance](earlier-figures.md#latency) |

A fall needs media that arrives slower than it plays on a busy link. A declared bitrate above the measured rate is not enough, because a still picture would then look like a slow link.

## Other findings

- The live endpoint answers a takedown like an end, with 410. A page with a long buffer played on for 32 s. It now asks for its last segment, and a paused page moves to the rewind playlist.
- After several underruns Chromium waited with 2.3 s in the buffer, which never grows at the end of a broadcast. The page now seeks to its own position.
- Wrong guess: that a clip's time follows from the node's clock. Program date times run ahead of it after a backlog, so the page reads the window's listing.
- A pause of the audio is filled with silent AAC in the player. The ingress cannot do that without dropping late audio.
- hls.js on Low-Latency HLS continued through a crash of its server in three of three runs. When both holders then restarted inside a segment, it continued once, after 2 s, and stopped once, with all its pathways failed.
  These runs did not check whether the media sequence numbers had jumped.
