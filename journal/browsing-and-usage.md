# A ranking refreshed while in use, and usage kept by each server

## Problem

A site could not list streams by viewers, and the first page of the list by name polls every node. 20 playlist fetches counted as 20 viewers. Nothing counted bytes by stream.
The target is a page in 50 ms with 60,000 streams. Directory nodes are the bottleneck of a large fleet, so the added work must be bounded.

## The list by viewers

| Option | Result |
|---|---|
| Counts in the regions' summaries, twice a second | Not built. Every directory node would pay all the time, and the elements also need the owners' health |
| Every directory node polls on a timer | Not built. 42 nodes would poll for a site that asks one |
| A stale answer that triggers a refresh | Not built. After a pause, the answer is as old as that pause |
| **A node refreshes in the background for 5 minutes after a request** | Chosen. An unused node does nothing, but its first request waits for the poll |

The pause is 0.5 s, plus 0.15 ms for each stream and 1 ms for each server: 10.7 s with 60,000 streams on 1,200 servers, and 24 s with 150,000. A region also reuses its report for 0.2 ms for each entry.
Without that, a load balancer that spreads a site's requests over 42 nodes would make each of them poll every server.
A cursor names its ranking, whose order stays for a minute, because a cursor of count and name alone repeats and misses streams whose counts change.

`BenchmarkListByViewers` has 1,200 servers in 14 regions in one process on 6 cores, without a network. Other nodes repeat recorded answers, so the CPU time is that of the node that is asked.
It reads pages of 1,000 for 30 s, and their time includes the client's decoding.

| Streams | Decoding of the regions' reports | Page: p50; p99; worst, ms | First request, ms | CPU time of a ranking, ms |
|---|---|---|---|---|
| 60,000 | All at once, one run | 6.6; 16; **73** | 239 | 911 |
| 60,000 | **On a quarter of the processors**, three runs | 5.6-6.0; 9.1-9.2; 15-26 | 486-518 | 623-696 |
| 150,000 | All at once, one run | 6.6; 12; 24 | 770 | 2,221 |
| 150,000 | **On a quarter of the processors**, three runs | 5.9-6.4; 9.0-9.7; 13-32 | 1,488-1,522 | 1,809-2,141 |

The two builds did not run alternately. I had thought that a bound on the average was enough, but 14 decoders took every processor, which would delay lookups too.
The limit doubles the time of a first request, also of the list by name. A ranking now takes 6 to 9% of one core, and a region's poll 20 to 59 ms, which includes its servers' work.

## Who counts as a viewer

Placement must count every slot, so a replica's report has a second figure, the slots without video. It is 0 in a steady state, and then takes no bytes.
My first version counted those slots in the maintenance loop, which lagged by 0.5 s; now the first body updates a counter after its write. A viewer that moves to another server is missing until its first body there.

## Usage

| Option | Result |
|---|---|
| etcd | 60,000 rows a minute at 30 bytes are 2.6 GB a day, calculated |
| Events in the feed | 1,000 a second, or 50 times the rest of the feed |
| Servers push to directory nodes | Those have no disk, and a retry needs deduplication |
| A metric for each stream | 60,000 series that change with every broadcast, and no exact minute |
| **One file for each minute on each server, summed on request** | Chosen. No node works for it unless a site asks, and a repeated request cannot count twice |

A delivery takes two more locks and one map update, after its write. The file is replaced every 10 s, which is what a crash loses. There is one copy, so a lost disk loses the minutes that the site has not fetched.
One minute costs the node that is asked 0.2 to 0.4 s of CPU time with 60,000 streams, and 1.0 to 1.2 s with 150,000. It collects one minute at a time.

Viewer-seconds are the time of the counted slots, and not the duration of the delivered segments, so they agree with the viewer count. The first end-to-end run showed that slots outlast a broadcast by 10 s, which doubled the figure of a short one. An ended broadcast now counts none.
