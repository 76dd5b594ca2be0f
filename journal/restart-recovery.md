# Returning after a restart of the whole cluster

## Problem

`faults/restart-all.yaml` had skipped segments more than 10 s after the outage. A restart jumps above the ceiling, so each viewer's
first new segment carries a gap marker. A viewer that is not back within 10 s therefore counts as a skip.

All figures are measured with the lab on 8 cores of a shared machine, in seconds after the nodes were started again. The workload was
that file, shortened to 45 s with the kill at 12 s.

## Where the time went

With a tenth of the viewers the cores were half idle, and the last viewer still returned at 7.2 s. So the first cause was round trips, not CPU
time. Scale 0.0075, one run each:

| Step, median and last | Before | After |
|---|---|---|
| etcd has a leader | 0.7; 0.8 | 0.7; 0.8 |
| A server has registered | 1.7; 2.2 | 1.7; 2.2 |
| A stream has its `restart` epoch | 4.3; 5.1 | 2.6; 4.1 |
| First acknowledgement | 4.5; 5.4 | 3.6; 5.1 |
| First delivery | 4.7; 7.2 | 4.0; 4.8 |
| Refusals for a stale replica | 782 | 0 |

| Change | Why |
|---|---|
| A tail report omits a body that the asking holder stores, and proves that the sender stores it | Each stream sent its tail four times over connections in slow start, before its epoch. Only then could replicas start, on cold connections of their own. Now both slow starts overlap |
| A node refuses public connections until it has registered | It used to accept them and stay silent. In one run 40,000 lookups of 16,000 viewers timed out or were canceled, and those viewers then backed off as in an overload |
| A server that lacks CPU time confirms no delivery | Every publisher has a backlog of 10 s. Passing them raised deliveries to 150% while a part of the viewers was still connecting |

The three were not measured apart. The table above shows mostly the first, because no server lacked CPU time there. The Go viewer's
slower retries in an outage are part of the "after" runs too.

## With scarce cores

Scale 0.00625: 8 servers and 16,500 viewers keep the 8 cores 77% busy before the fault, and saturate them after it. The load generator was
behind its schedule in all six runs, which alternated.

| Seed | Viewers back, before: p50; p99; last | After | Violations before | After |
|---|---|---|---|---|
| 3 | 10.3; 13.1; 15.0 | 7.6; 10.3; 12.5 | 5,711 | 78 |
| 4 | 7.9; 12.4; 14.8 | 6.2; 9.2; 10.7 | 902 | 16 |
| 5 | 6.9; 9.3; 11.1 | 6.4; 8.0; 9.3 | 1 | 0 |

With the cores 65% busy, seed 2 had its last viewer back at 7.4 s and no violation.

A profile of those 10 s has no hot spot: 29% is system calls, mostly for new connections, and 8% page faults of new processes. The late viewers of seed 3
had waited up to 1.5 s for their own worker process between a redirect and the next request, and then timed out once.

## Two more causes

**Wrong guess:** that the rest was only CPU time. Two traces said otherwise.

- **Viewers went to the wrong region.** In one run 85% of Tokyo's viewers were sent to other regions, which they filled. Tokyo registers 0.9 s after the region
  of etcd's leader, whose directory nodes had no summary of it yet. Tokyo's own nodes spilled too, probably because its origins had been current before
  the first viewer came, which ended the grace for stale replicas. Viewers of other regions now wait 1.2 s longer for the summaries, and only
  replicas with viewers end that grace. While a region is down, that wait also applies to a directory node that restarts alone.
- **Copies were up to 7 s late, 20 to 30 s after the outage,** on servers that were 62% reserved. Backlogs kept the link at 98%. Viewers' connections are
  limited by their own links, so any excess in the network probably ends up on the connections for copies. Those carry about 5% of the link, so an excess of
  150 ms is 3 s for them. A server now confirms no delivery once its live queue has been non-empty for 1 s. By itself, on two seeds, that left no copy
  over 1.3 s late in that phase, against 3.4 and 7.4 s. Its cost for the backlog on a full server was not measured.

With both, at the same scale and load (seeds 3 to 5 as above, but not alternated with those runs):

| Seed | Viewers back: p50; p99; last | Violations |
|---|---|---|
| 3 | 6.0; 8.1; 9.3 | 0 |
| 4 | 5.7; 7.8; 9.3 | 0 |
| 5 | 5.4; 6.6; 9.0 | 0 |
| 7 | 5.1; 6.3; 8.7 | 0 |
| 8 | 4.9; 6.4; 6.9 | 0 |

The load generator was behind its schedule with seeds 3 and 4. All five had a leader within 0.9 s; a slower election would use up the margin.

The unchanged file at scale 0.0075 is still too much for 8 cores, which it keeps 81% busy before the fault. One run had 906 skips and 8 late
segments, and the p99 of the return was 12.3 s.

## Not done

| Idea | Why not |
|---|---|
| Fewer etcd calls before registration | It would save one or two of five round trips, but a read before the generation is known could mistake a restore for a lost history |
| A faster first election | It took 1.6 s in two of the six runs and 2.7 s in an earlier one, probably after split votes |
| A directory node that listens only once it has all summaries | Other regions forward viewers to it before that, and a stock client does not retry a refused connection |
| No backlog for the first 10 s of a process | It would only move the load to after the allowance |
