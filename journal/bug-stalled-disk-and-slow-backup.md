# A stalled disk hung fetches, and a slow backup cost uploads

**Found by** independent, model-run tests of ingest and of the history.

| Symptom | Cause | Fix |
|---|---|---|
| With the owner's disk stalled, its fetches hung for 30 s, although the backup had answered after 0.4 s | The request waited for its own `pread`, which ignores the context | Reads run in at most 32 goroutines that no request waits for. A read of 5 s hands the server's streams over, as a write does |
| With the backup's link at half the bitrate, 4 and 8 of 33 segments were dropped | A responsive backup was replaced only after one append of 10 s | The owner adds up by how much appends exceed their segments' durations. After at least two slow ones and 3 s in all, it replaces the backup |
| A segment that needs over 2.5 s between regions got 503 at every attempt in a region without a holder | The timeout covered the whole transfer, and each retry began again | Such a fetch gets a 307 to a holder that has the whole window |

The first version counted only the backup's time. A lead from the same review, an owner whose syncs stay just under 5 s, then reproduced: with syncs of 1.5 s the
backlog passed 15 s. The owner now keeps the same sum for its own writes, and hands its streams over. One sum for both holders failed
`TestSlowLinksStartNoTakeoverStorm`, in which every disk and link is slow. The first version also replaced the backup
of a burst of 1 ms segments, so a save under 0.4 s now never counts.

The owner cannot tell a slow backup from its own slow link, and each replacement adds a repair. So it replaces at most one backup a minute for lag, does not
count round trips, and does not count the time of a repair, which shares the path.

**Cost.** A stream whose owner has the slow link changes its backup once a minute, without benefit. The redirect comes after 2.5 s, and covers only window
fetches. An HLS player's request for such a segment takes another path, which was not tested.

**Tests.** In `internal/ingest`: `TestStalledDiskDelaysNoFetchAndLosesItsStreams`, those of `slowbackup_test.go`, and
`TestFetchThatIsTooSlowBetweenServersIsRedirectedToAHolder`.
