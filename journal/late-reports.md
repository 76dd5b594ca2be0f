# Late reports are no evidence of missing capacity

## Problem

At `1924d69` a server without a report for 0.7 s had no capacity. A directory node that woke from a pause of 4 s
answered its queued resumes before it read the queued reports. It found no capacity, and set an admission hold that
refused every join of the viewers' region on an idle fleet. A CPU shortage has the same form: all reports are late, so
the planner replaced the replicas of every server, and viewers were spilled or refused.

## Options

| Option | Result |
|---|---|
| A longer timeout | Not built: each second of it sends another second of joins to a server that has really failed |
| No admission hold without a current report | Necessary, but leaves the replacements, spills and refusals |
| **Compare a server's silence with that of its region** | Chosen. Most servers do not fail at once with their connections open. While the median report is late, the last reports stay valid and the planner starts nothing |

The first version (`4075868`) applied the median to a region of one server too, which then got joins for 3 s of a pause instead of
0.7 s. Now that case counts only a pause of the directory node itself. Report sessions expire after a number of planning
rounds instead of a time, so a node's own pause expires none.

The cost: if most servers of a region do pause while its directory nodes run, new viewers are sent to them for up to 3 s.

## Results

`TestPausedDirectoryNodeStopsNoJoinsOfAnotherRegion` fails with the binary of `1924d69` and passes now.

The rule does not cure a shortage by itself. In one measured run of `raid-after-shortage` at scale 0.003, replicas rose from 459 to
546 and 8 requests got `no-capacity`, but 46,000 viewer attempts timed out, and deliveries needed about 18 s to recover. The load
generator fell behind, so that run is invalid as a benchmark.

## Returning capacity

An admission hold covered only the displaced viewers' own region, and that region's summary still offered a restarted
server to new viewers of other regions. Now the hold also covers the region of the lost server, and a region under a hold offers
nothing. Measured on nine full servers of 400 Mbit/s, with one killed for 25 s and over 400 new viewers waiting, seeds 1 to 3: every
displaced viewer that was still watching had a segment within 4.8 s of the restart, and no new viewer came first. None was admitted
in the remaining 25 s either, although the viewer count fell by about 3%; [the cluster was still full](delivery-rules.md#the-original-failures).
