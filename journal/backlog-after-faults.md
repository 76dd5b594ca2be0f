# A backlog after a fault

## Problem

`api/upload-dropped` was the most frequent failure of the independent check (its findings 29, 31 and 34). A stock publisher drops a segment that is 15 s old.
With `--upload-stall 12s` that happens if it is over 5 s behind when a stall begins. [Saves wait for viewers](save-backpressure.md), so a backlog drains slowly.

Every trace began with a fault that left the publisher 11 to 15 s behind. The bottleneck then worked almost without a break, so saves could have been earlier by
the viewers' unused lag, and hardly more. The table gives the publisher's lag at the critical save, computed from each history's last bytes.

| Commit, seed | Bottleneck | Limit | Measured | With viewers 4.4 s behind | With viewers 6 s behind |
|---|---|---|---|---|---|
| 47d0ca9, 602, at 84 s | A full server | 5 s | 7.5 | 4.9 | 3.3 |
| 47d0ca9, 602, at 442 s | A link of 1.2 times the bitrate | 5 s | 5.5 | 4.1 | 2.5 |
| 756d07a, 502 | A full server | 5 s | 6.5 | **5.3** | 3.7 |
| 1e7ee44, 404 (121% of the declared bitrate) | Full servers | 15 s | 16.8 | 13.7 | 12.1 |
| 9b3b473, 1002 | Links of 1.2 times the bitrate | 5 s | 8.7 | **7.5** | **5.9** |

So four drops were not forced even without a skip, and the fifth only without one. Promise 3 allows a skip within 10 s of a fault, and all five had one.

In seed 404, saves stayed at real time for 20 s after the raid. The servers were idle, and three viewers on links of 1.2 times the declared bitrate needed 1.8 to
2.2 s for each segment. A link that needed over 1.8 s delayed the save until its next request, which fits the history. The servers' view of those links was not logged.

## Options

Simulated with a model of that publisher and one bottleneck: the share of 1,000 trials with a drop outside the fault's allowance, after one outage of 2 to 25 s.
A segment of 2 s needs 1.53 s of the link, or 1.62 s of the full server, as in the traces. The model's server is always full; the check's are for a third of the time.

| Viewers' lag | Link, no flush | Link, flush | Full server, no flush | Full server, flush |
|---|---|---|---|---|
| 3.1 s (before) | 33% | 8% | 94% | 69% |
| 4.0 s | 11% | 2% | 62% | 21% |
| **4.4 s** | 7% | **0%** | 39% | **12%** |
| 4.85 s | 4% | 0% | 22% | 5% |
| 6 s | 0% | 0% | 3% | 0% |

| Option | Decision |
|---|---|
| Flush the backlog of a fault, and let viewers without spare bandwidth skip | Built. The skipped segments stay in the window, whereas a dropped one is lost to everybody |
| More lag | Built, up to 4.4 s. A flush alone misses a stall that begins inside the backlog, because that ends after the allowance. Beyond 4.85 s less a quarter of the transfer, a body would use the time in which the Go client resumes after a crash |
| Reserve bandwidth for a backlog, and refuse new viewers | Not built. It helps only if the raid arrives after the backlog. In seed 404 the viewers had tokens, and in two traces the bottleneck was a viewer's own link |
| Let the owner flush without asking the replicas | Not built. It would not see a saturated server, or one that HLS players fill |
| Let a server infer a flush from the times of saves | Not built. A viewer that is moved during a fast drain looks the same, and may not skip |

## The flush

`docs/capacity.md` at 1924d69 has the rules. On one machine a backlog of 14 s passes in under a second, or about 2 s later if the restart has saturated a server.

Wrong guesses:

- **That a restarted owner knows of its recovery.** Two of six restarts had no flush, probably because another server had completed it first. The number jump in the record is the signal now.
- **That a pause leaves a gap between the send times of answered pings.** A paused partner answers all of them when it wakes. The gap is in their arrival.
- **That the rate limit needs no change.** A Go publisher that was 24 s behind got four 429s, because its credit had stayed with the former owner. A flush now brings its own.

A restart of the whole cluster in the lab recovers its streams 4 to 6.5 s after the processes start. A flush of 4 s from then could make viewers skip after the
allowance, so it also ends 7 s after the owner's start.

## The lag

Viewers were 3.1 s behind on average and up to 4.1 s, because the lead of 0.5 s added to each confirmation. That lead no longer applies after one. A server now confirms
while a viewer has yet to ask for the segment, if its link and the server's need at most 2.7 s.

A viewer then asks for segments that are 2.8 s old, at which age one on a busy link used to skip early. Viewers of a 1 s stream beside the backlog had reached 2.7 s already.
A paced backlog now suspends that rule for viewers that have a slot.

## Results

Measured with `blackbox local` and a stock publisher, one run each, on two cores. No run failed `api/upload-dropped`, `api/rate-refused`, or a check of order or freshness.
Most earlier runs had no drop either, so these show more about safety than about the rate of drops.

| Version | Seed | Load and faults | Highest lag of the publisher before a stall; of an adequate viewer outside faults |
|---|---|---|---|
| Before | 42 | Stalls, 4 min, no faults | 2.8 s; 3.7 s |
| Flush | 2002 | Stalls, 6 min, 13 outages | |
| Flush | 2004 | 121%, 6 min, 13 outages and pauses | |
| Both | 2008 | Stalls, 6 min, no faults | 1.4 s; 4.5 s |
| Both | 2006, 2012 | Stalls, 6 and 5 min, 23 kills, pauses and drains | 2.7 s; 4.4 s |
| Both | 2010 | Stalls at 99% of the declared bitrate, 5 min, 9 such faults | 6.2 s, and a drop within a fault's allowance; 4.5 s |
| Both | 2014 | Stalls, 4 min, 330 background viewers, 5 drains | 4.5 s; 4.4 s |
| Both | 602, 1002, 2016 | Stalls, 9 min each; 121%, 8 min; all faults | 3.4 s |
| Both | 2018 | Stalls, 6 min, 8 outages | 0.5 s |

The first five runs with a change failed `overload/expired-token-outranked`, one of them without a fault. The later runs, on newer commits, did not. The two with the flush alone had six
`api/wait-exceeded`; five came in the second after a restart of all 16 processes on the two cores.

`restart-all.yaml --scale 0.0075`, with a twentieth of the capacity and the viewers, had no violation on four cores after either change.

## What remains

A publisher with a fixed limit still drops an upload if it stalls again while it is far behind, and no fault of the stream's holders allows a flush. With stalls of S seconds
in every P, the lag accumulates if the media needs more than (P - S + 4.4) / P of real time on the slowest adequate link or the fullest server. For 12 s in 40 s that is 81%, which is
about what a full server needs for the check's stream. Promises 3 and 4 alone would allow 85%.

A stream with under a fifth of a server's link gets no confirmation while that link has been busy for a second. On a fleet that other streams fill, it drains only by the difference
between its real and its declared bitrate.

## Review of the rate credit

The credit counted each wait, and each upload used up its own cost. The round trip between an acknowledgement and the next upload counted for nothing, although the bucket was full and
overflowed in it. With 0.5 s there, a stream at its declared bitrate gained no credit, and got 429 when its backlog could pass. The credit now counts the whole time between paced saves.
It is still lost in a planned handover, where a backlog of over 15 s can then get 429.

## A drain during a backlog

The longer lag used up a margin that had hidden another gap. A new owner did not pace its first save. In seed 1063 of the independent check, the owner was drained in the
middle of a backlog, two saves came 0.36 s apart, and a viewer on a 1.2x link skipped two segments. A drain is no fault, so that broke promise 3.

Asking for a confirmation would not do: replicas that still pull from the former holder are not in the new owner's tree, so it would come too early. The first save after a
planned change of holders now waits until the previous segment has had its time at the bitrate. A stream in real time does not notice. In the regression test the saves
are 2 s apart, where they were 0.2 s apart.

## Uploads in real time kept waiting

Removing the lead after a confirmation had a cost that no check saw, because it broke no promise. A save that waits delays the time from which the next may start. So a stream at exactly its
bitrate waited for a confirmation at every upload, and each confirmation removed the lead again. In the lab, the median acknowledgement rose from 160 to about 330 ms, and p99 without a
fault from about 300 to 500 ms. It was found in the reports of the fault runs, an hour after the change. The lead now returns once an upload arrives at most 0.5 s early.

`raid-click` at scale 0.02 for 20 s, on 30 cores, alternately with seeds 1 to 3. All six runs were valid and had no violation:

| | 9b3b473 | 07b4810 |
|---|---|---|
| Upload acknowledgement p50, ms | 159, 159, 159 | 159, 159, 159 |
| Upload acknowledgement p99, ms | 295, 273, 280 | 198, 194, 193 |
| Raid join p99, ms | 305, 293, 299 | 302, 297, 297 |
