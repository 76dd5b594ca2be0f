# A playlist is a function of its URL, the saved segments and the record

## Problem

Each server derived three facts from its own timers, and recovered them from the holders' listings after a fault. Four expected failures showed
the result: a playlist lost `EXT-X-ENDLIST`, its target duration fell in two ways, and the rewind playlist moved back.

## Decision

The owner decides each fact once.

| Fact | Stored in | Rejected |
|---|---|---|
| The end | The record, by one more epoch. Proofs carry it | A swap within the epoch has no seal, so the backup would keep proving an open playlist |
| Target duration | Each segment: the last number of up to four longer durations. The record has the epoch's longest | A list of up to 60 makes `segment.Info` incomparable. Merging only overstates |
| Rewind start | Each segment: the lowest number to list | Elapsed time in each segment needs the same scan and a second rule for old entries. The wall clock differs between servers |
| Date, peak bitrate, media sequence number | Each segment | |

The start moves only with a save, so a holder keeps every listed segment until the newest one expires, and 10 s beyond the save that delists it.

Deleted: `ended-playlists.json`, the holders' exchange of listings every second, four fields of a listing and four of `HeldStream`, and the 410 at a jump.
The commit added 525 lines and deleted 627, without tests and generated code. That includes dates, blocking reloads and the variant's attributes.
`segment.Timeline` and its message are 120 more. The estimate of 200 fewer lines was missed.

## Cost in availability

- `EXT-X-ENDLIST` needs etcd and a working pair. Without them, players of an ended broadcast keep waiting.
- One more etcd write for each broadcast, and one for each rise of the duration within an epoch.
- A stream that ends keeps its whole window for 315 s, instead of freeing it gradually. A holder whose disk is failing or full does not.
- A broadcast that ended under an earlier release lacks the tag for 15 s after the upgrade.

## Limit: a duration that only the lost holders knew

Take two histories that differ in one segment, of 9 s or of 2 s. It is saved while etcd is unreachable, and a player lists it. Then both holders and the player's
server are lost. The player's next request and all surviving nodes are the same in both histories, so the answer is the same.

| Answer | Result |
|---|---|
| The save waits for etcd | The histories differ, but running broadcasts stop in an etcd outage, against a promise. More copies only raise the number of losses |
| The highest possible value | Polling players wait a minute between reloads after every such loss |
| An error | It is permanent, and also stops every session of the second history |
| **The highest known value** | It falls in the first history |

The chosen answer is safe: the playlist starts afresh with a discontinuity, shares no segment with the previous one, and covers all that it lists.
`TestPlaylistStartsAfreshAfterTheLossOfAnUnrecordedDuration` asserts that.

## Number jumps

A cold start of etcd now raises numbers to about 1.8e15. On a mock server, a broadcaster returned after 8 s with such a jump; one run each, MPEG-TS:

| Jump of the media sequence number | hls.js 1.7 | Shaka 5 | `playbin3` | video.js 8, Chromium, ffmpeg, streamlink, `playbin`, VLC |
|---|---|---|---|---|
| 1.8e15 | Stops | Pauses for 12 s more | Stops | Continue |
| 286,400 | Continues | Pauses for 12 s more | Stops | Continue |
| None | Continues | Continues | Continues | Continue |

So media sequence numbers omit the jump to a floor. With a known tail they continue by one, and the playlist keeps the older segments. Otherwise they pass the reserved ones by 200,000.
The offset is in the record, because a later epoch must find it even if both holders are lost.

- **Wrong guess:** a bounded jump would do for all players.
- **An offset for each session** would keep both numbers equal for new sessions. But a cluster's numbers then stay above 2^31 for every player that joins.
- **A jump to the ceiling stays,** so that both numbers remain equal on a cluster without a cold start.
- If etcd and both holders' disks are all rolled back, the known tail is too old, and a surviving session sees media sequence numbers again, with other URIs. That is outside the fault model.

## Blocking reloads

The draft requires the segment or an error. A reload now alternates between a wait of 2.1 s and all checks of a plain request, so moves, refusals and the slot need no second implementation.
It gets 503 after three target durations. hls.js then repeats the request without the directive, and polls until a segment arrives.

The watch page and the lab's player notice a hung server by 2.5 s of silence, which a standard reload now exceeds. They send `poll_msn`, which has the former meaning.

## Dates stopped Chromium's own player

`TestPlayersContinueThroughFaults` failed at the broadcaster's restart with "Parsed buffers not in DTS sequence". Chromium's `segment_stream.cc` continues after a reload at the segment whose
date is nearest to its position, within 1 s. A last segment of under 1 s, as an interrupted encoder writes it, therefore matches again. No true date avoids that, so this player gets no dates.

## Codecs

The server that admits a viewer reads the newest segment's headers, once for each segment: 42 µs for 1.5 MB. Storing the result at the owner would cost every stream that time, watched or not.
With true `CODECS`, hls.js rejects a stream whose audio the browser lacks, so the watch page removes the attribute.

## Two leads

**A join got 204 after the end.** Reproduced: if proofs stop just before the join, its hold of 2.1 s ends before the last proof expires at 2.5 s. It is now redirected or refused.
`TestJoinIsRefusedWhileAnEndIsUnconfirmed` got 204 before the change.

**A 410 precedes the holders' writes of the end.** True by reading, and not run. It is no wrong answer: it follows a swap that etcd has committed, so the stream had ended after the viewer's last segment.
If etcd's data and both holders' memory are lost in the next 0.5 s, a restore can make the broadcast live again. Its publisher has had no confirmation of the end.
Its next segment follows a jump and has a discontinuity, exactly like the first one of a new broadcast, which may follow any 410.
