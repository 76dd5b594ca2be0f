# The watch page's first frame, raids and position

## Problem

A cold page needed 1.3 to 1.6 s for its first frame at 50 ms. A resource trace showed one chain: the page, 625 KB of uncompressed hls.js,
the lookup, two playlists, a segment in slow start, and the start of a worker. Every rejoin also took a second slot, and lost the position and the pause.

## First frame

Measured with `go test ./test/e2e -v -run TestMeasureFirstFrame -args -browser-samples 1 -browser-node-binary BINARY`: a new headless Chromium for
each sample, plain HTTP, 720p at 3 Mbit/s, and the lab's link emulator at 50 ms and 100 Mbit/s with an initial window of 10 packets.
The time runs from the navigation, or from the raid's instant, to the first presented frame. Each pair of rows ran alternately. Times are in ms.

| Version | Cores | From a directory node | From the stream's owner | After a raid |
|---|---|---|---|---|
| Old page | 8 exclusive | 1,552, 1,560, 1,494 | 1,378, 1,298, 1,429 | Does not follow |
| 228ec04 | 8 exclusive | 976, 1,140, 933 | 824, 1,021, 767 | 544, 590, 306 |
| Old page | 16 shared | 1,341, 1,322, 1,313 | 1,231, 1,223, 1,236 | Does not follow |
| cca89fc | 16 shared | 829, 782, 763 | 706, 732, 716 | 300, 321, 290 |

The old page was faster in the second pair, so compare only within a pair. The cold time fell by 41%, not by half.

- **Join in an inline script** while hls.js loads, with a loader that hands the responses over; gzip; no worker. These were not measured
  separately. In the trace the entry request starts at 136 ms instead of 519 ms.
- **Preload the entry** before the scripts. The inline script's request had queued behind seven scripts on six connections.
  The entry now ends at 284 ms instead of 403 ms (one sample each).
- **`startOnSegmentBoundary`** (cca89fc). Slow samples requested their second segment twice. hls.js aborts that load when a seek falls outside
  the buffer, as the nominal start of a segment can. With the option, none of 12 traced starts had the repeated request.

What remains from a directory node is 345 ms for seven round trips, 320 ms of slow start, and about 100 ms of transmuxing and decoding.
Not tried: one bundled script, and an entry server drawn into the page, each worth about one round trip on one of the two paths; progressive
loading, which hls.js disables for a custom loader.

## Raids and position

- The page opens the target's session before it destroys the old player, so a refusal costs nothing. It stops loading first, because a request
  for the source takes the slot back. Playlists reload every 2 s, so one more reload 300 ms before the switch detects a late cancellation.
- A position is a segment number and an offset. The earlier distance from the live edge moved forward during an outage.
- Wrong guess: that the rewind playlist would work with the live token. The server's floor for that viewer cut it to the live playlist's start.
  A live floor no longer bounds a rewind playlist.
- The stall timer took a silent broadcaster for a failed server, and each rejoin replayed the last segments. It now runs only while the playlist has unplayed media.
- A node may hold a join for 8 s, and a second join would take a second slot. The page therefore probes `/healthz` to tell a hold from a hang.
  A hanging target of a redirect still costs the 18 s timeout.

## Dashboard

`go test ./test/e2e -v -run TestDashboardAt1200Servers -args -browser-samples 6` renders a synthetic status of 1,200 servers in 174 to 241 ms
for each refresh, without a GPU. The status lists only the top streams, so the browser's work does not grow with the stream count.
[stream-health.md](stream-health.md) has the directory node's time at 60,000 streams.
