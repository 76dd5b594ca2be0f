# Drops and unanswered fetches on a nearly full cluster without a region

**Found by** an [independent, model-run test](independent-check-of-0.8.0.md#the-second-checker) under faults, seed 9122: healthy servers refused their own viewers 16 times and closed 3 responses, and 6 fetches were unanswered.
That record no longer existed, so these traces are of new runs of the seed: nine servers of 2 Mbit/s, and ten kills or partitions of a region in 270 s. Two runs at a time shared four cores of a busy machine.

| Run | Build | Refusals at healthy servers | Closed responses | Unanswered fetches |
|---|---|---|---|---|
| 1, 2 | a5c38dce | 16, 9 | 2, 0 | 1, 0 |
| 3, 4 | With the [fixes for seed 9111](bug-refusals-with-cut-off-directory-nodes.md), and a log line for each removed slot | 2, 14 | 2, 1 | 0, 0 |
| 5 | With all fixes | 5 | 1 | 0 |

## Traces

| Kind | Trace | Promise |
|---|---|---|
| 503 `no-capacity` | In runs 3 and 4, all 15 followed the viewer's eviction for a late repair, by at most 4.3 s. The lost region had held copies, and in one case a server's copies alone then reserved 2.96 Mbit/s | Promise 5 permits it if no server has room. The logs do not show whether one had |
| The same, after a planned move | Once in run 1, the target of a move refused a viewer, whose source served it 1 s later | **Broken, and fixed** below |
| 503 `unavailable` for a playlist | The sixteenth of runs 3 and 4. The stream's owner had been cut off 1.3 s earlier, and no holder described the older segments within 3.5 s | An upstream fault. The promises excuse its 503, although they name only `stale-replica` |
| 503 `unavailable` for an HLS segment | Once in run 1. The load fetched a whole segment after all of its parts. A repeat without credit is a window fetch, and the link was full. The player kept its slot, and its next parts came at once | Not broken, since it had those bytes. The manual did not say so |
| Closed responses | The five of runs 1 to 4 were streamed ones with `parts=1` and no `offset`. Two were ended by a takedown, one preceded a 410, and one an eviction ended. The viewer of the fifth was served elsewhere 20 ms later | Not broken: such a response [closes](../docs/reference/parts.md#watch-parts) if it cannot be completed, and counts as a 204 |
| Unanswered fetch | The owner was cut off for 24 s, and the backup's link was busy. The load gave up after eight answers of 503 in 23 s. The segment's next fetch, 42 s later, ended with 200 | Promise 1 has no deadline, and the load's is 20 s. It fits the known issue of `TestWindowFetchesAreGrantedWhileARepairNeedsTheWholeLink` |

## The move whose reservation was evicted

A late repair also evicts slots that are reserved for planned moves. The source did not know, and redirected its viewer. The target then took it for a displaced one and refused it, although the source still had its slot.
Run 1 had no log of evictions, so that cause is inferred. A unit test gives the same answers.

**Fix.** The evicted reservation leaves a forward to its source, which cancels the move as after any return. Its cost is one redirect.
If that source crashes meanwhile, a token that names the target is forwarded to it until its lease ends, as [after a move](../docs/known-issues.md#a-stock-player-stops). An independent, model-run test of the fix saw that for 77 of 77 such viewers. Without the fix, 37 of 37 reached a running server.

The case is rare: 3 of about 1,450 moves in runs 1 to 4 met a full target. So a patched build evicted reservations in every third round of maintenance, in a run of 150 s.
Of its 298 moves, 197 were forwarded back, and none got 503 at its target.

**Tests.** `TestViewerReturnsFromAMoveTargetThatHasEvictedItsReservation`, `TestPlayerReturnsFromAMoveTargetThatHasEvictedItsReservation`.

## Other observations of these runs

None is fixed, and only the last was repeated.

- On a full cluster without a fault, a viewer that changes its server by itself can be refused, although its last server has its slot.
- In run 1, a session's target duration fell after its stream's takedown and a new broadcast. The checker calls that a wrong answer.
- In run 5, a 204 had `Bitlark-Missing` for the viewer's rendition of the previous broadcast, and `Bitlark-Rendition` for the default one of the next, which had that number. The checker calls that a wrong answer too.
- In run 1, one attempt had nine redirects, because each of its three counted ones passed two directory nodes.
- A run of seed 9111 with a5c38dce showed a [playlist that loses its last segment](bug-playlist-after-a-new-default-rendition.md).
