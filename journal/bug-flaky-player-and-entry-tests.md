# Three end-to-end tests read a state at the wrong time

**Found by** reading, and by repeated runs with the race detector, up to nine tests at once on four cores. Some runs also slept 1.5 s before a third of their waits.
In each case the test was wrong, and the product is unchanged.

## `TestWatchPageReturnsToTheNewestSegmentAfterAVeryLongOne`

**How it showed.** It failed once in a run with those sleeps. A sleep of 400 ms after the backlog's last upload also made it fail.

**Cause.** A segment of 28 s and a backlog of 22 s put the page 50 s behind. The test's precondition was a latency of 9 to 45 s, so it passed only if it read
the page's text before the whole backlog had arrived there. One passing run read 45.8 s, which the test truncates.

**Wrong guess.** That slow uploads suffice. With 150 ms more for each, the test passed.

**Fix.** The upper bound of the precondition is the sum of those durations and one segment: 52 s, and 34 s for the shorter case. The page must still return to 8 s.
Both cases pass with the sleep, and fail if the page never seeks forward.

## `TestBrowserPlayersDoNotHangAtTheJumpOfARestore`

**How it showed.** Only with a sleep of 3 s after its windows had opened.

**Cause.** The page's status is "Live" only while it plays the last segment of 2 s. The test opened two more windows before it waited for that status.

**Fix.** It waits until playback has begun, as it does for its other two players. It passes with the sleep.

## `TestEntryServersPackSingleViewersAndHostARaid`

**How it showed.** In one run, the first entry list had no server of the other region.

**Cause.** The test read the list once, directly after the start. A directory node waits only for the summaries of regions whose directory nodes have registered.
A late start of the other region's node, with a delay of the subscription, gave the same failure.

**Wrong guess.** That the first summary had listed no server. A node sends none before its servers have reported.

**Fix.** The test waits for the other region. The node's own four servers must be in every answer. It passes with those delays.

## Not changed

- `TestLabDropsNoViewerInOverload` failed twice while two other test processes shared its four cores. Its load generator was up to 466 and 818 ms late, and its processes got about 1.3 cores.
- `TestSlowStalledAndLyingViewersDelayNoSaveAndNoViewer` failed once in the same setting. Two saves of the control stream, which has no slow viewer, took over 1 s. It is unknown whether the cores or the shared disk caused that.
- `TestWatchPagePlaysPartsOfOtherFormats` waited up to 24 of 45 s for a latency below 2 s. The page remembers a late arrival for 20 s, and for 40 s after a second stall, so repeated stalls could make it fail.
