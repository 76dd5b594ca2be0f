# An independent test of renditions and the site API

A model that wrote none of the code read the changes since 56604d12, and tried each suspicion on real processes. All runs had two cores of an
overloaded host (load 60 to 80 on 32 cores), so they show wrong answers, and no time bound.

## Method

A throwaway driver ran six servers in two regions, with three streams. Two of them started a new broadcast every 4 to 32 s, with 0 to 4 renditions in a random
order. Renditions lagged by up to 2.4 s, skipped indexes, cut segments short, and mixed parts with whole uploads. Each body named its rendition and index.
Go viewers with and without parts or switches, exact joins, HLS sessions, listings, window fetches, `bitlark record` and the event feed were checked against the uploads.
Partitions were real: each node had its own group ID, and `nft` dropped its packets.

| Seed | Faults | Seconds | Found |
|---|---|---|---|
| 1 | None | 60 | 1 and 3 |
| 2 | Kill, pause, wipe, both holders at once and in turn, drain | 130 | 1 and 2 |
| 3 | Jump, restore, etcd outage, restart of all nodes, pause of both holders | 140 | 4 |
| 4 | Changes of access during partitions and etcd outages, and with old disks | 200 | Nothing: no unsigned 200 later than 6 s after any of 13 confirmations. 8 further calls got 503 |
| 5 | Partitions, kill, pause, restart of both holders | 150 | 9 |
| 6 | Directory nodes, kill, pause, etcd outage, jump; broken connections, 145 changes of stream by raids and switches, a webhook | 150 | The default rendition, below. The webhook got all 99 events, in order for each stream |
| 4101 | `blackbox local --parts --viewers 30`, nine scenarios, 74,158 exchanges | 420 | 2 |
| 4102 | The same with the default scenarios, 50,593 exchanges | 300 | Two older mismatches, below. No wrong content, order or loss |
| 7 | After the fixes: jump, partitions, pause, wipe, restart of both holders | 120 | Nothing |
| 8 | Changes of access during a partition, followed by a restore of an earlier backup | 70 | Nothing, with 3 confirmations |
| 9 | Restores and jumps | 65 | The default rendition, below |

## Breaks

| | Break | Cause | State |
|---|---|---|---|
| 1 | After a broadcast that lacked a viewer's rendition or had it as its default, the viewer got the earlier broadcast's default. Its HLS playlist moved its gaps | The default replica's segments and index served every selector | Fixed |
| 2 | A switch after a segment that was closed short had no discontinuity | Only the short rendition had the mark | Fixed |
| 3 | A leading rendition that skipped an index took it from a lagging one | The skip gave the index no number | Fixed, up to 10 indexes |
| 4 | After a jump, the recorder omitted the last saved segment for good | The listing was complete despite an unresolved range, and `previous_number` was too low | Fixed |
| 5 | ffmpeg variants such as `720p` and `720p60` refused their run, there after 20 minutes | Segment 600 of one has the file name of segment 0 of the other | Fixed |
| 6 | With `-http_persistent 1`, a variant lost its first file | The files preceded their playlists | Fixed |
| 7 | A paused or rewound watch page stalled on each broadcast with renditions | It read 180 as the number of `180p~6.ts`. Its test played for only 1 s | Fixed |
| 8 | The recorder stored the default rendition under a missing name, and omitted the oldest segments if it started during a repair. A held HLS reload got its playlist after the stream became private | Missing checks | Fixed |
| 9 | Early in a partition, a complete listing lacked segments of the last 3 s | A former holder stays current for that long | Stated in `client.Window`. The recorder gets them with a later poll |
| 10 | The fix of 1 answered 503 while the substitute of a retained number was abandoned | It took that absence for a failed read | Fixed |
| 11 | After repeated underruns, Chromium waited with 2.3 s buffered, and the watch page then never changed its tracks | Chromium raises its audio threshold | Fixed |

For 4, a flag on the first segment after the jump would keep later clips without an `end` available. It needs a further field in the API, for at most 5 minutes after a double
failure, so the whole listing is incomplete instead. For 8, the recorder could have exited, but that would stop its other streams. It logs an error, and marks a gap.

## Tried without a finding

- A takedown with unclosed numbers, on every route and server, before and after the next broadcast.
- The read token on 20 admin requests, with bad cursors and limits.
- Events of eight broadcasts that ended without a write, two of them during an etcd outage and one without both holders.
- Data of 56604d12 with an open segment, continued after the upgrade. A broadcast that is live at the upgrade gets `broadcast.started` then. 61c0118 was not run here, and has its stored fixture.
- ffmpeg 5.1 with `-start_number`, `-hls_start_number_source epoch`, `-strftime`, directories, fMP4, `omit_endlist`, and names that differ only in case. Each clip had all frames.
- The changed and deleted tests. None is less strict without a reason.

Not tried: RTMP multitrack, renewal of signatures, S3, usage under faults, and renditions on a full server.

## Not breaks, or not traced

- Old disks on both holders at once gave one index two numbers, twice. That is the loss of both copies.
- Four times, at a new broadcast while a server was down, Go viewers got the default rendition instead of their lower one, with the right name and only briefly.
  `followRendition` keeps the slot's rendition if it cannot acquire the other, which would explain it. The manual states that only for a rise.
- `blackbox local --parts` with seed 4102 exits 1 in a restart of all nodes with a loss of etcd's data. A starting node answered 34 leaves with 503, where the API has only 204. A starting server now answers the leave of its own former viewer with 204; the seed was not run again.
  And 18 parts were dropped until the restore, a known issue that the check excuses only for whole segments. The checker is unchanged.
- hls.js stops while a later broadcast has only audio. In one of two runs it also stopped for 18 s after a new broadcast, in a test whose renditions had ended at different lengths.
- Once, a rewound watch page at the end of the window stayed at "Buffering" for 70 s after a new broadcast. Three further runs did not repeat that. It may be break 11.
