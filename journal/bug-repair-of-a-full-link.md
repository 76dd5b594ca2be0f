# A window that needs 50 to 54 s of the link was not repaired in 60 s

**Found by** a model that ran the controls of [another repair fix](bug-repair-of-short-segments.md). Promise 1 allows a window of 55 s.

## Causes

The pacing at 98% makes 55 s into 56.1 s, which leaves 3.9 s for everything else. Samples of the source's counters, twice a second, showed three other uses of that time.

1. **The newest segment of each stream crossed the link twice.** The new holder is an origin, so its hub read that segment from the other holder, while the repair fetched it too. Such a read is not paced, and
   precedes repair. With 25 streams that cost 2 s. Where those reads together needed more than their timeout of 2.4 s, they failed and were repeated, and the repair had under a third of the link for most of a minute.
2. **Window fetches kept 10% of the link**, whatever the repair required. In its last 5 s the required rate also falls with the missing bytes, so fetches got ever more.
3. **The start.** At a round trip of 170 ms, the restarted server had its role after about 2.6 s. TCP's slow start followed.

## Fix

1. An origin without viewers, subscribers or a hold reads its newest segment only once its own server stores it.
2. While a repair with a deadline waits, new window fetches get what its highest required rate and the copies leave, and at least 1%. A body that has begun keeps its former share, so it is not cut off.
   The first version followed the current required rate. In virtual time, a window of 55 s under a flood of fetches then still lacked 37 of 2,750 segments at 60 s.

## Measured

Two servers as real processes on busy shared cores, with a shaped link. The backup restarts with an empty disk. The streams are idle and have segments of 1 MB; one more stream saves 0.4 Mbit/s. A fetching client asks the source for one segment
after another, with pauses of 0.5 s. One run each.

| Window | Link, Mbit/s | Round trip, ms | Fetches | Before, s | After, s |
|---|---|---|---|---|---|
| 50 s | 100 | 170 | Yes | 61.8 | 54.6 |
| 52 s | 100 | 170 | Yes | Not run | 56.6 |
| 54 s | 100 | 170 | Yes | 66.1 | 58.9 |
| 54 s | 100 | 170 | No | 62.6 | 59.8 (first version) |
| 54 s | 100 | 20 | Yes | Not run | 57.7 (first version) |
| 54 s | 20 | 170 | No | 58 of 135 segments missing at 75 | 58.9 (first version) |
| 54 s | 20 | 170 | Yes | Not run | **60.4** |
| 54 s | 20 | 300 | No | Not run | **62.0** |

The first version differs only in the share of fetches.

**Cost.** During such a repair most window fetches of the source get 503: 11 to 16 of about 20 in these runs, against none before. A segment near the end of its window can expire meanwhile. Declared bitrates count for the copies,
so a server whose declarations exceed its link gives fetches 1% during any repair with a deadline. The first viewer of a new holder can wait one tick and one read longer.
A [later fix](bug-fetch-starved-by-repair.md) replaced this rule for the share.

## Still open

The third cause. The detection, the takeover and new connections take several round trips before the link is full. On a long path, or with a few percent of other traffic, a window near 55 s is then late by a few seconds.
Not tried: pacing a repair at 100%, which would gain 1.1 s and queue saves behind it, and copying before the takeover. Neither is enough on the longest paths, where 5 s are under two round trips.

An independent, model-run test found that a round trip of 600 ms makes even a window of 39 s late, and once one of 30 s. It had 16 streams of large segments and 64 of small ones, and a second disk loss at 60 s lost segments in 3 of 3 runs.
With both fixes the window of 39 s took 67.8 and 68.9 s:

| Seconds | What happened |
|---|---|
| To 8 or 10 | The only other server restarted, reached the distant etcd and became the backup |
| To about 24 | 60 to 84 MB were sent, under half of the link. The connections were new, and each stream had few fetches in flight |
| To 60 or 62 | The link was full |
| The last 7 | The small segments that had waited behind the large ones followed, limited by round trips |

A [later fix](bug-slow-ramp-up-of-repair.md) shortened the second and the last phase.

**Tests.** `TestOnlyAUsedOriginReadsASegmentThatItsRepairLacks` and `TestWindowFetchesDoNotMakeARepairLate` fail without their fixes. `TestRequiredRepairDelaysNoFetchThatHasBegun` checks the shares.
`TestRepairThatNeedsMostOfTheLinkEndsInTimeOnAnyPath` is the expected failure.
