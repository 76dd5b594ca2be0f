# An HLS session's target duration can fall after a crash (partly open)

**Found by** an independent, model-run test of the connectors. The [other causes are fixed](bug-hls-playlist-continuity.md). So is the expiry, while a holder remembers it.

**How it shows.** The session's server crashes. Its longest segment has expired, or is lost with both holders. The second case is open. The next server computes a lower value, against RFC 8216, 6.2.1.

**Fix for the expiry.** A holder keeps the highest expired number of each duration, at most 61 numbers for a stream, and sends them with a listing. A session's `{first}` selects those that it has had.
On three servers, a session had one segment of 9 s, and its server was killed after that had expired. The next server sent 2 before the fix and 9 after it, in one run each.
The memory is in `held-streams.json`, and a new holder takes it from its partner's listing within about a second.
Tests: `TestListingKeepsTheDurationsOfExpiredSegmentsAcrossRestartsAndHandovers`, `TestTargetDurationOutlastsTheExpiryOfItsSegmentAndTheLossOfTheServer`, `TestListingHasTheDurationsOfExpiredSegments`.

**A regression of that fix,** which an independent, model-run test also found. The URL of a rewind session had no start. After a crash it got the longest duration that the holder remembered: 9 after 2, from a segment that had expired before the session.
The entry now lists the window, and writes its oldest number as `?start=` into the playlist and steering URLs. The steering manifest copies it into each pathway.
`{first}` could not carry it, because 074a7c2 takes any value but 0 for a live playlist. Test: `TestRewindSessionKeepsItsTargetDurationOnABackupPathway`.

**Cost.** The listing that a rewind session's first playlist waited for now delays its entry instead. If that listing fails, or a node of 074a7c2 writes the entry or the pathways, the URL has no start.
After a crash such a session gets the longest segment that its next server knows of the window, as in 074a7c2.

**Two more causes,** found by an independent, model-run test of the first fix:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A moved session got 2, 9, and 2 after a pause of 50 s | `?target_duration=` replaced the recovery, but has no rise after the move | It is only a lower bound. A moved session whose start its new server does not know now waits for a listing too | `TestMovedSessionRecoversALaterRiseOfItsTargetDuration` |
| With segments of 0.1 s, a session got 1, 9, and 1 after a crash | The index keeps 1,000 segments, and the long one had not expired yet | A trimmed segment counts like an expired one | `TestTargetDurationCountsASegmentBeforeTheIndex` |

**A viewer that entered again with its token** got 9 from its earlier session, and 2 after a crash. A later model-run test found that, also at 074a7c2. The server remembered one value for each viewer.
It now remembers the start from which the value counts, and recovers the value for any other start from the window. Test: `TestSessionsOfOneViewerKeepTheirOwnTargetDurations`.

**Attempt: the session's URL.** Before a playlist with a higher value, the server sent a cacheable 301 to itself with `?target_duration=`. After a segment of 9 s, in the package's fixture:

| The next server is asked for | Its value |
|---|---|
| The redirected URL | 9 |
| The URL of the multivariant playlist | 2 |
| A pathway of the steering manifest | 2 |

Only hls.js and the watch page outlast a crash, and both use a pathway. A directory node writes those from a URL that the player has had since its start, so no later value gets into them. A token has the same path.
The redirect also ended blocking reloads for the session. It gained nothing, and was removed.

**Why the next server cannot know.** Take two histories that differ only in the duration of one segment, 9 s or 2 s. Once the server and the segment's holders are gone, the request and every surviving node are the same in both.

| Same answer in both | Result |
|---|---|
| The highest possible value, 30 s | Players that poll wait 30 s between reloads, after each failover of a session of over 5 minutes |
| 503 | It never ends, because the fact does not return. Every such session stops at a crash, which it outlasts today |

Writing each rise to etcd before a playlist shows it would make the histories differ, but would stop playback during an etcd outage. It was not built.

**Test.** `TestTargetDurationOutlastsTheLossOfItsSegmentAndOfTheServer` is an expected failure.

## After an incomplete listing

This was found by reading, and is open. `addListing` accepts a listing that lacks segments, so the value also falls if only a holder without the longest segment answers.

**Attempt: require a complete listing.** `continuePlaylist` compared `completeThrough` instead of `listedThrough`. The expected failure's request then got 503, and the package's other tests passed.
On three servers, a session had 40 segments, one of them of 9 s. All servers were killed, and both copies of one segment were damaged. After the restart, that segment was requested, and the session reloaded six times. One run each:

| Damaged segment | Without the change | With it |
|---|---|---|
| That of 9 s | 200, with 2 instead of 9 | 503 |
| One of 2 s | 200, with the correct 9 | 503 |

The 503 lasted until the runs ended, over 30 s later, although new segments were saved. By reading, it lasts until the damaged segment expires. One lost segment that no live player needs any more
would thus stop each older session that changes servers, for up to 5 minutes. That is worse than the lower value, so the change was removed.

No narrower 503 separates the two rows: the server lacks exactly the missing segment's duration, as in the two histories above.
Waiting only while one holder has not answered was not built. It would also wait while that holder is dead.

**Test.** `TestTargetDurationOutlastsAnIncompleteListing` is an expected failure.
