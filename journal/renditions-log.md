# Renditions in the log

## Problem

A viewer on 3 Mbit/s was frozen for 39 of 60 s of a 6 Mbit/s stream, and a broadcaster could not supply a smaller encoding. Renditions must share numbers,
discontinuities and failover, keep the promises each, and not wait for each other. The takeover's proof needs one log with one entry in flight.

## Options

The rejected ones were reasoned about, not built.

| Option | Result |
|---|---|
| One stream for each rendition | Numbers, failovers and jumps diverge, and each stream costs its own record and heartbeats |
| One rendition in each entry | Eight renditions with parts of 400 ms need 20 entries a second, so they fall behind above a round trip of 50 ms |
| All renditions in one open number | A lag of over one part either delays all others or gives the lagging rendition only gaps. After a stall, the smallest one's backlog would overtake the largest |
| **A section of each rendition in an entry, at any pending number** | Built. The entry's own number is the highest begun one, so numbers still rise with positions, and ranges, ceilings and repair are unchanged |

| Choice | Alternative | Why |
|---|---|---|
| Each entry has the state of all renditions | Only its own sections | The tail alone lets a successor continue, as with parts. It costs header bytes |
| A gap is a saved segment without content | An omitted number | Every rendition has the same chain, a stopped one keeps getting proofs, and HLS gets the gap's duration |
| A name that a broadcast lacks selects its default | An error | A replica and a viewer continue across broadcasts with other lists. The HTTP fetch stays strict |
| Names and default are fixed for a broadcast | Renditions that join later | A change of the default would give a number two contents. A late ffmpeg variant starts a new broadcast instead |
| Each upload declares the list | The open request declares it | ffmpeg has no open request, the ingress opens before it knows the tracks, and a new broadcast after a jump needs no further step |
| Lag is measured between saves, and starts again after a stall | A timer | A stall of the uplink, the owner or the backup would give gaps to renditions whose retries are on their way |
| Pending numbers continue only at the next position | By the epoch's first number | That is exactly the sealed case, and the first number is already above them |

A stream without renditions has none of the new fields, so its stored bytes are the same, and old data needs no migration.

## What the tests found

| Fault | Found by | Fix |
|---|---|---|
| A number that was closed in the entry being built counted as closed since the epoch's start, so a punctual rendition got a gap | The test of a lagging rendition | Only a saved close starts the time |
| At the bound of pending numbers, a lagging rendition's own upload caused the gap that refused it | The test of that bound | The oldest number is closed only when another begins |
| One rendition's burst filled the queue, and heartbeats got 503 | The ingress with eight renditions | The limit is for each rendition |
| After a restart or jump, a broadcast with other renditions could prove an older number than a selector had | Reading | No proof until that rendition has closed a number. The model now checks it |
| A rendition that skipped an index, or returned ahead of another, took the skipped indexes from the one that lagged | A model's review | Up to 10 such indexes get numbers, unless all renditions are level. A skip by all can then leave numbers that are gaps in each |
| A viewer that switches right after a segment that is closed short got no discontinuity | The black-box check, 4 times in 7 minutes | The `Link` names the previous rendition |

The schedules' checker decided by numbers whether a segment was lost with both disks, which is outside the fault model. A rendition can close a number after later ones have begun,
so with renditions it now decides by the closing position. Three of the first 1,000 seeds showed that.

The first two tests of expiry passed without the rule that keeps a pending number's entries, because the listing rule and the 15 s of extra retention hid it. The third fails without it.

The schedules ran with renditions for the seeds 1 to 15,000, and the model for 975,134 states at eight steps, both before the fix of the skipped indexes. Neither found a fault in the code.

## Cost

`BenchmarkIngestParts` and `BenchmarkIngestRenditions`: two servers and the load on six quiet cores. Each server writes 100 streams of 6 Mbit/s in all, in parts of 500 ms.
Measured, three runs each. The first two rows alternated, on the commit that added renditions to the log and on its parent.

| Renditions | Cores | Writes a second | Syncs a second | Upload to 201, p50 | p99 |
|---|---|---|---|---|---|
| None, before | 0.43 to 0.46 | 286 | 261 to 262 | 8.5 to 9.0 ms | 37 to 39 ms |
| None, after | 0.45 to 0.46 | 286 | 258 to 263 | 9.2 to 9.4 ms | 37 to 39 ms |
| 3 | 0.71 to 0.78 | 567 to 568 | 435 to 440 | 11.1 to 12.1 ms | 40 to 43 ms |
| 8 | 0.85 to 0.90 | 573 to 574 | 446 to 453 | 12.9 to 13.0 ms | 42 to 49 ms |

The median without renditions was 0.2 to 0.7 ms higher in each pair. No cause was found, and the order of the pairs was not reversed.
The benchmark's renditions arrive together, so the first starts an entry and all others share the next. Renditions that arrive apart need one entry each.

In a profile of a repair in virtual time, parsing the list of each entry was a quarter of the time under the node's lock. A cache lowered that time from 1.98 to 1.59 s, in one run each.

`TestEightRenditionsKeepUpWithADistantBackup`, in virtual time with parts of 250 ms that never arrive together. One rendition has 70 and 70 ms, and 600 and 800 ms.

| Round trip to the backup | Upload to 201, median | Maximum |
|---|---|---|
| 70 ms | 106 ms | 140 ms |
| 400 ms | 606 ms | 800 ms |

| Renditions, each with an open segment | Header of an entry | Record in etcd after a failover |
|---|---|---|
| None | 246 bytes | 1.6 KB |
| 3 | 1.1 KB | 4.1 KB |
| 8 | 2.9 KB | 8.8 KB |

Not measured: a fetch reads and verifies whole entries, so one of an audio rendition also reads the video that shares them. The holders keep every header in memory for the window.
A whole segment of a rendition has no observers, so a jump loses the upload in flight, as it does a part.
