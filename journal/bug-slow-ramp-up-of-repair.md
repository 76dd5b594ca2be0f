# A window of 39 s took 68 s to repair at a round trip of 600 ms

**Found by** an independent, model-run test of [earlier repair fixes](bug-repair-of-a-full-link.md). Two servers had 16 streams of 30 segments of 1 MB, and 64 of 150 segments of 1 kB, on a link of 100 Mbit/s.
A second disk loss at 60 s lost segments.

## Causes

The guess had been too few fetches at the start. Samples of the source's grants, its interface counters and its sockets showed that 16 MB were granted by second 11, twice what the path holds. They waited in TCP.

1. **The connections passed slow start one after another.** A segment's number modulo 4 selected the connection, and the large streams had equal numbers. So a whole round of fetches used one
   connection, and the next round began again on another. A connection that was slow for any reason also kept its quarter of the window.
2. **The small streams ended last.** Each had one fetch in flight, which waited behind the large segments. They got more only once the link was idle, and then needed 5 s.

## Fix

1. A fetch uses the connection that owes the fewest estimated bytes. The request has always named the connection, so the protocol is unchanged.
2. A stream gets one more fetch with each answer while it needs more rounds of fetches than the mean missing byte of its source. That at most about doubles the bytes that the base limits keep in flight.
   It uses no measured time, so congestion adds no fetches. A refusal halves the addition, as before.

## Measured

Real processes, with a shaped link and two to four clusters on two cores. The backup restarts with an empty disk. One more stream saves 0.4 Mbit/s, and a client fetches. Each figure is one run, with BBR or CUBIC.

| Version, at 600 ms | Repair, s |
|---|---|
| Before | 64.5, 65.5, 68.0 |
| Fix 1 alone | 64.5 |
| Fix 1, and from the start the fetches that two round trips call for in 48 s | 60.5 |
| Fixes 1 and 2 | 57.0, 57.0, 57.5 |
| Both, with the [larger share of window fetches](bug-fetch-starved-by-repair.md) | 55.6, 58.0, 58.5, 58.5 |

With fix 1 the link was full from second 14 instead of 22, but the small streams used up most of that gain. The limit from the round trip was dropped: it gained less, and by its formula little on shorter paths.

| Window | Link, Mbit/s | Round trip, ms | Before, s | After, s |
|---|---|---|---|---|
| 44 s, mixed | 100 | 600 | Not run | **60.0** |
| 39 s, mixed | 100 | 170 | 47, in the earlier record | 46.5 |
| 54 s | 100 | 170 | **60.6** | 59.0 |
| 54 s | 20 | 300 | **66.0** | **63.0** |
| 32 s, mixed | 25 | 170 | 40.0 | 38.5 |
| 41 s, mixed | 25, declared as 100 | 40 | 45.5 | 44.5 |

Runs in which compilers and tests shared the cores took up to 78 s with either version. Four such runs at 20 and 170 ms are omitted, and the figures before the fix in the last table had some such load, except in its last row.

**Cost.** The repair keeps the source's queue full for more of its time, so window fetches get fewer idle moments. With fixes 1 and 2 alone, 9 fetches got 503 on the link of 25 Mbit/s, against none before; with the larger share none did.
At 600 ms the slowest save took 0.8 to 1.7 s, against 1.2 to 1.5 s before, and 2.2 to 2.3 s in two runs of intermediate versions, whose cause was not found. On the overdeclared link it took 0.36 instead of 0.28 s.

## Still open

At 600 ms the only other server needs 6 to 9 s to restart and become the backup, and TCP about 5 s more. A window above about 44 s is then late, as is one near 55 s on shorter paths.
Not tried: more connections, which would take more of a thin path from saves.

**Tests.** `TestOneSlowConnectionDoesNotMakeARepairLate` and `TestRepairOfSmallSegmentsKeepsUpWithThatOfLargeOnes` lacked 52 and 1,811 segments before the fix. A model of slow start in virtual time did not reproduce the first cause.
`TestRepairThatNeedsMostOfTheLinkEndsInTimeOnAnyPath` remains the expected failure.
