# Spill and displacement across regions

## Problem

A viewer whose region is full or cut off needs a server elsewhere. A detour through that region's directory
node costs two long round trips, so the viewer goes straight to a server, chosen from a summary that is up to
500 ms old and lists no replicas. Figures are simulated, seed 1, in ms.

## Full region: `raid-spill.yaml`

| Version | Scale | Spilled p99 above the floor | Raid p99.9 | Background p99 / p99.9 |
|---|---|---|---|---|
| A random server out of a sample of 64 | 0.25 | 101 | 456 | 467 / 1,010 |
| Likely holders, out of all servers | 0.25 | 42 | 455 | 440 / 608 |
| The same, and a reserve for small streams | 0.25 | 6 | 418 | 426 / 528 |
| Likely holders | 1 | 41 | 455 | 440 / 594 |
| **The same, and the reserve** | 1 | 6 | 418 | 425 / 512 |

The breakdown of the slowest joins showed two causes.

1. The slowest background joins waited 880 ms for a replica. Each spilled viewer of a small stream started one
   on a random server, over a cold connection to the origin. Placement is a rendezvous hash, so the sender can
   compute the other region's entry server and its next holders without being told. Summaries now list up to
   256 servers for that. The same change stopped a summary's capacity from being spent more than once by one node.
2. The slowest 1% of raid joins had 1.8 redirects. Churn frees a few slots in a full region, three directory
   nodes raced for each, and the losers bounced off the server before they spilled. Streams with several
   replicas now leave the last 1% of each server alone while they can spill. Small streams get those slots, and
   they are the ones for which a spill costs a new replica.

Spill goes to the nearest region with capacity, not to several in proportion to their capacity: a cold join pays
each extra millisecond of round trip about eight times. The raid's p99 of 416 ms is within 6 ms of a spilled
viewer's floor.

## Cut-off region

`faults.yaml`'s background at scale 0.25, with region 5 partitioned at 5 s. About 80,000 viewers resume within
100 ms.

| Version | Displaced viewers refused | Slowest resume | Copy bytes per byte |
|---|---|---|---|
| First | 368 | 8,704 | 0.137 |
| Likely holders; every displaced viewer counted against the target | 559 | 8,627 | 0.124 |
| **The same, within the other regions' budget for new viewers** | 0 | 6,694 | 0.125 |

The second row was the expected fix and made it worse. Six directory nodes in two regions each spent what they
took to be their share of the nearest region's displaced budget. The excess bounced from server to server until
it ran out of hops. Now the nodes aim at the smaller budget for new viewers while servers still admit up to the
larger one, and the difference absorbs the error. The larger budget is used only before a refusal.

The resume time includes the 4.5 s until a cut-off server gives up its viewers. The promise, a redirect or a
refusal within 6 s, is met by that step. On real hosts this burst dropped packets, and
[region-evacuation.md](region-evacuation.md) replaced it.

Counting displaced viewers conflicts with "a replayed token takes one slot": replays would fill the estimate of
their server and then move to the next. A direct-mapped table of recent viewer IDs lets a replay pass uncounted.

## Forwarding during a partition

A lab run with real processes showed window fetches hanging at directory nodes for over 15 s. A node that heard
no local server fell back to servers of other regions, over connections that the partition had silenced, with
20 s for each of three attempts. It now forwards only to servers that it hears, through reports or their
region's summaries, and aborts an attempt when they go silent.

Hearing a server is not enough either. Behind a one-way partition it keeps reporting, and would keep getting
viewers and uploads. Directory nodes now send heartbeats on the report session, and a server reports only while it
hears them.

Measured with real processes (9 servers, scale 0.005, one run) during a raid, with no violation and no refused join:

| Fault | Raid join p99 |
|---|---|
| A server that can send but not receive | 304 |
| A directory node killed and restarted | 274 |
| A directory node cut off in either direction | 947 to 954 |

The cut-off directory node is the slow case. It cannot tell whether it or its region is isolated, so its viewers
take a detour through another region's directory node. Sending them to a node of its own region would save about
600 ms here, and would get them refused when the whole region is down. That was not built.
