# Parts in the log

## Problem

A segment was the unit of saving, so a viewer got a frame no earlier than the end of its segment: 5.7 s from camera to screen. Parts must keep the
promises: two durable copies before any delivery, one content, and no silent skip. They must also survive a takeover inside a segment.

## Design

The ownership protocol is unchanged, but orders *positions* instead of numbers. An entry is a whole segment, or all waiting parts of one segment.

| Choice | Alternative | Why |
|---|---|---|
| Dense positions, one entry in flight | Keys of (number, part); several entries in flight | The seal, the tail copy, the ranges and the repair keep their proofs |
| A position is stored as an offset from a number | A position field | All offsets are 0 in old data, so neither the log nor etcd needs a migration |
| A part waits for its predecessor unless it has `Bitlark-Discontinuity` | A timer after which a later part passes | The publisher knows what it has dropped; the owner can only guess |
| The tail has the state of SHA-256 and CRC-32C | The new owner reads the earlier parts | A takeover can close the segment before its repair has ended |
| An entry has parts of one segment | Entries across segments | One number for each entry; it costs at most one more round trip for each segment |
| An owner closes a segment short only for a later upload, an end, or 90 s | A timer of a few seconds | A stalled publisher could otherwise not send its backlog |
| An epoch without a seal starts above the open segment | Close it with the surviving parts | Viewers may have had more parts: two contents |
| The receipt and the next entry are written together | The next entry waits for the receipt | They can share a sync. Not measured alone |
| No assignments for parts | 400 more messages a second | A retried part cannot restore an entry with other parts |

Each stored part has a rendition, always 0. An entry with several renditions needs further protobuf fields for their segments' state, which old entries simply lack. None of that is built.

A restore assumes that no stream uses a million positions a second. A day without etcd at 250 ms needs 691,200 reserved ones, so a loop of takedowns could outrun that.
An epoch therefore gets over 100,000 only after 10 s, and at most 2 million. An outage that begins within those 10 s is covered for 6.9 hours at 250 ms.
A jump then raises the media sequence number by up to the reservation: 345,600 at 500 ms instead of 86,400. No player was tested with that.

## Cost

`BenchmarkIngestParts`: two servers and the load on six quiet cores, with one shared disk. Each server writes 100 streams of 6 Mbit/s and owns 50. Measured, three runs each.
Messages are the appends and acknowledgements that a server sends, derived from its writes. Runs with parts last up to 1.8 s longer for the same bytes, so their rates are 5% low.

| Upload | Writes a second | Syncs a second | Messages a second | Cores | Upload to 201, p50 | p99 |
|---|---|---|---|---|---|---|
| Whole, 2 s | 75 | 75 | 50 | 0.31 to 0.33 | 12 to 15 ms | 56 to 77 ms |
| 500 ms | 286 | 239 to 242 | 190 | 0.48 to 0.50 | 13 to 14 ms | 43 to 48 ms |
| 250 ms | 567 | 372 to 432 | 378 | 0.64 to 0.67 | 10 to 14 ms | 39 to 46 ms |
| 200 ms | 707 to 708 | 234 to 252 | 472 | 0.52 to 0.54 | 13 to 17 ms | 38 to 60 ms |

The benchmark's parts arrive in groups of 4, 2 and 10 at the three durations, which helps group commit and probably explains the low figures at 200 ms. Independent streams need up to one sync for each write.
The owner hashes each byte twice, for the part and for the whole, and the second hash runs under the node's lock. That was not profiled.

`TestPartsKeepUpWithADistantBackup`, in virtual time with parts of 250 ms and an instant disk:

| Round trip to the backup | Part's end to 201, median | Maximum | Back to that maximum after a stall of 1.5 s |
|---|---|---|---|
| 70 ms | 70 ms | 70 ms | 0.25 s |
| 300 ms | 450 ms | 600 ms | At once |
| 400 ms | 600 ms | 800 ms | At once |

One part for each round trip cannot keep up at 300 ms.

## What the tests found

The schedules run with parts (`TestPartSchedules`), and `TestModelOfPartsHasNoViolation` runs the real numbering code through every sequence of steps: 582,775 states at eight steps.
Both were written after the code. The schedules found two errors in it:

- After a jump, the first part of the next broadcast made the tail newer than the unresolved range, so the holders proved an old segment to be the newest whole one. A proof now needs that number to be above every unresolved range.
- An outdated record in a restore sent a segment's first entry to the holders and its last to the retainers, so no second server had the whole. The last entry now decides for all.

Other changes had shifted the random draws, and 3,000 schedules then found five older faults. Each has a test that fails without its fix.

| Fault | Fix |
|---|---|
| A backup's failed write reappeared after a restart and was served, although that backup's report had helped to close the range | A witness with a failed write counts as an empty disk |
| A pause past the timeout erased the overdue mark: 90 s more | The mark outlasts the pause |
| A pause during a recovery made a reported idle time outdated | A report that answers a query from before the pause is ignored |
| A jump without a witness restarted the 90 s of an overdue broadcast | The record has the mark, at two swaps for each stall of over 10 s. Only such a jump reads it, so a wrong clock ends no broadcast that could continue |
| Lost segments of an earlier broadcast kept the uploads of an ended later one at 503 | The order of the ended broadcasts excludes those positions |

Each of three shifts of the draws has shown a new rare fault, so more seeds will probably show more.

## The division of the stream's state

`ownership.stream` had 177 methods. They now belong to ten components, each with its own fields and its own reset for a new epoch. The move was mechanical, so components
still reach each other through the stream, and a few write a neighbor's field. The timings are still constants, not a struct.

The design page has lost these details, which still hold:

- The failure timeout adds up to 2 s of recent round trips and own stalls. A backup that reaches no other region waits 2.5 s more, so the owner keeps the stream if only the link has failed.
- A server is saturated once its events have waited over 100 ms throughout 300 ms, and for 3 s afterwards.
- The 90 s omit a holder's failure that begins within two segment durations and 6 s of an upload. A later failure keeps the broadcast until one duration and 6 s after its end.
- Repair fetches first what a retry waits for, then what earlier holders have lacked too, on four connections. A backup expires a segment itself 315 s after its retention, or at once if the owner has restarted.
- After a jump, the new owner asks three servers in each of six regions for assignments. Each keeps eight epochs of 65,536 streams.
- If a holder has restarted too, only a restarted voter in that holder's failure domain is discounted.
