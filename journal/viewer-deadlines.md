# Resuming before the deadline

The viewer rules of this entry were replaced: see [viewer-retry-policy.md](viewer-retry-policy.md).

## Problem

A viewer on a link of half the bitrate needs 4 s for a segment, so its last byte arrives at an age of 4.3 to 5.75 s. If the
server pauses during that body, 2.9 s of silence end after the 6 s bound. [slow-viewers.md](slow-viewers.md) concluded that only
refusing every such viewer could help. That was wrong: it assumed that the client must detect the failure. The client only has to
know when its segment is due, and leave in time whatever the reason.

## Options

| Option | Result |
|---|---|
| A shorter silence timeout | Rejected without a run: the pause can come just before the last byte |
| A second request to another server while the first stays open | Not built. Both could deliver, the second moves the slot, and under overload it costs as much as a resume |
| The client predicts the last byte from its progress | Not built. A body that waits in the egress queue shows no progress, so a full server would lose viewers without a fault |
| **The server names the deadlines, and when to give up** | Chosen. It alone knows `SavedAt`, the proof and its own queue |

Details that matter:

- **Times count from the request.** The client adds them to its own send time, so no delay or pause can make a deadline too late.
- **`abort` is computed when the headers leave the queue.** Computed at selection, it had to assume the latest start, which left
  a viewer on a link of just the bitrate no reserve. Moving the scheduler's deadline forward instead would have taken 0.9 s from
  every catch-up.
- **An adequate link never skips for the reserve.** Its `abort` moves back instead. So a viewer that is over 4.85 s behind without a
  fault has less than 0.9 s to resume.
- **A resume carries its remaining time** (`Bitlark-Wait`), so a server whose replica is starting refuses in time.
- **The client reports its transfer time.** It replaces the guess between a pause and a slow link, and tells a new server of a link
  that has just turned slow.

## Results

Measured with the lab on 6 or 7 cores: 14 to 18 servers at a tenth of their capacity in three regions, 3,000 to 4,400 viewers, 20 to
25% of them at half the bitrate. One run for each figure.

| Workload | Late segments before | After |
|---|---|---|
| Three pauses and a kill, 75 s | 45 | 0 |
| One region paused, then two of three, 85 s | 147 | 0 and 1 (22 ms, listed below) |
| `--random-faults 6s`, seed 7, 200 s | 27 | 0 |
| The same, seeds 8, 9 and 10 | not run | 0 (seed 9 first had 2, listed below) |
| `faults.yaml`; `pause-10s.yaml`; `kill.yaml`; `overload-slow-viewers.yaml` | not run | 0 |

The "after" runs include other changes of the same period, except the first, which has only the headers and the hedged lookups.

Slow viewers pay with more refusals during faults: 172 and 262 in the first row. Without a fault they get every second segment, as before.

## What the runs found afterwards

| Finding | Cause | Change |
|---|---|---|
| A slow viewer was refused 0.5 s after a resume, with 2.4 s left | It had the marker of a body that it lost, and the server judged by the segment before that marker | With `Bitlark-Wait`, the server trusts the client's deadline |
| One segment 6.75 s late in 310,000 | After a takeover `SavedAt` was about 2 s before the acknowledgement. The server took the deadline for missed and waited on | It never waits past the oldest marker |
| Two of three regions paused: 65 late, by up to 12 s | The third region looked isolated, and redirected its viewers to the others for 3.2 s each | `hops=3` on a lookup excludes such targets: 11 late, by at most 0.2 s |
| The same: 69 to 95 viewers returned over 10 s after the fault | Those redirects, and searches through dead directory nodes, counted as congestion | `hops=3` stays on after a lost target (6 left), and a lookup always includes the node that answered last (0 left) |
| Viewers on fast links were 6.02 and 8.2 s late after a resume | `abort` came 0.6 s after the start of a body, on a new connection or a busy link | It comes 1.5 s after the start at the earliest |
| A Go viewer on a 0.8 link was 6.04 s late without a fault | The egress queue used up the margin that selection had required | The scheduling deadline keeps it |
| A stock viewer was 11 s late after a refusal | The half-rate guess made it wait, a 204 made it served, and the next request did not guess | A guess never leads to a 204 |
| Slow stock viewers were late after an idle broadcast, or after a transfer of over 10 s | The sample expired during 204s; the replica had ended with the slot, so no segment size was known | A 204 renews the sample; the size is read once the replica is current |
| A slow viewer got a segment 6.17 s late after a partition | The backup dated a delayed append by its arrival, so `SavedAt` was too late | Fixed in ingest |
| Two of three regions paused: one fast viewer 22 ms late | It resumed at age 4.85 s, and slow start to a distant region took 1.2 s | A resume needs 0.9 s to spare, or gets a marker. Shown by a unit test only |
| 233,000 refused connections in a 5 s outage, against 65,000 | Every lookup tried eight nodes | Only the first lookup of a resume does |

## Lookups

Asking directory nodes in turn cost 0.7 s for each silent one. They are now hedged: earlier requests stay open, so a busy node is
never abandoned. The delay is a quarter of the time that the viewer can spare, so only a viewer near its deadline multiplies lookups.

## The hold stays at 2.1 s

A shorter hold would allow a shorter timeout. With 1.1 s, 2 s segments took 1.9 requests each instead of 1.002, and servers 0.19 cores instead of 0.15
(one run each, 14 servers, no fault). It was not chosen, because the timeout is not what the slowest resumes wait for. After 12 pauses of one server,
resume p99 was 2.4 to 5.1 s, and over 4 s in four. Those viewers waited for the takeover, or for a new replica in another region.

## Stock clients

[stock-viewer-links.md](stock-viewer-links.md) replaces the rules for restarts and expired slots below.

A client without the headers cannot be told from one that pauses by its requests alone. The kernel can: `TCP_INFO` shows whether
bytes are still unacknowledged. The server reads it once before each such body, and again only if the body may be slow.

It sees nothing if the body fits the client's receive buffer. On loopback with the default 128 kB, a reader that takes 7 s for 80 kB
and one that reads at once produce the same acknowledgements and windows; at 200 kB the slow one shows a zero window throughout.
For such a hidden first sample of 5.75 to 10 s, the contract asks for a gap if it was a pause, and the promise for a refusal if it was
the link. Sending the gap cost 15 and 17 late responses in two runs of 150 s, against 1 or 2 with a refusal (readers throttled in the
application, segments of 100 and 200 kB). So the server refuses once in this case only: a first sample, a rate of at least a fifth of
the declared one, and a body under four receive windows. Any other single pause gets its gap.

Stock viewers still got a second 100 kB segment after a first one of over 6 s. **Wrong guess:** that their connections had advertised an
outdated, small window. A window now counts as at least 64 KiB, but the next runs had more such cases. In the three that were then compared with the
fault list, the server had been killed and restarted while the body sat in the viewer's buffer, and had lost the slot with its measurement.
A restarted server now takes the age of its own token for a sample, if that is 5.75 to 10 s.

Rejected: redirecting such a viewer to the same server. It would satisfy both predicates, because a redirect restarts the 6 s, but
the viewer would get the same bytes at the same time.

**Wrong guess:** that the sample of an expired slot had become unnecessary. Without it a link that needs 13 s for a segment was never
measured, and a run had 49 to 93 late responses.

## A link of a quarter of the bitrate

Random faults with seed 5 at scale 0.01 gave 14 late segments, none near a fault. Half-rate viewers of a 3 Mbit/s stream had switched to
one of 6 Mbit/s, and needed 8.3 s for a segment. After each refusal a server measured the link again with a first segment, which no rule
aborted, and which arrived when its successor was over 6 s old. Judging a first segment at its headers would have hidden that. Instead the
server names an abort time for it, which only a client with a slow measurement applies: a join on an unknown link, or under fair-share
sending, must be allowed to finish.

## Random faults after these changes

Ten seeds at scale 0.01 gave 2 late segments; seed 5 had none. Before, ten seeds at scale 0.02 gave 162 violations. The next section closes both:

| Seed | Trace | Remedy proposed then |
|---|---|---|
| 3 | A viewer with a recent stall waited 4.2 s for a paused server, until 0.9 s before its deadline. The next server needed 1.4 s. Late by 0.1 s | Reserve more for a second resume; it may weaken the recovery from congestion |
| 7 | A slow viewer left a server 0.5 s into its pause. The directory sent it back there, and it waited 3.2 s more. Late by 1.7 s | No return to the token's server after a timeout, when the deadline allows only one attempt |

## One invariant instead of one rule for each trace

Those two cases, and a third from the independent check (a link of 1.2 times the bitrate, 6.6 s), had one cause: after the first
resume nothing bounded a wait. Four paths had no timeout before the deadline: a body without `abort`, a request to a new server
with under 1.8 s left, a resume after a third timeout, and a poll after `next` had passed.

The rule now is that **every wait ends by a cutoff that leaves one more resume, or is that last resume**. The last resume has a
`Bitlark-Wait` that ends before the deadline. Its server has a marker, or a body that fits the reported link, or nothing newer (204), or
it refuses. So any sequence of failures ends in time, if the last server is running and within reach. A test draws 2,000 sequences of
hangs, slow and stalled bodies, redirects and errors.

Ten seeds of random faults take 70 minutes and found two cases. A load with a fault every 5 s and 30% slow viewers found two in three runs of
150 s. `workloads/faults/dense.yaml` is one of its fault schedules. The runs before the last changes had servers a quarter larger.
All figures below are measured at scale 0.01 (12 servers, about 1,500 viewers, 3 cores), one run each.

### Rejected: a refusal that the client asks for

The first version ended in a lookup with a header `Bitlark-Overdue`, which any directory node refused at once. That needs no server,
and the lab reported no violation in three dense runs. It was removed (commits dca9413 and 1aac886), for two reasons:

- It only stopped the clock. The promise asks for a resume where there is capacity, and this refusal said nothing about capacity.
- It hurt. The client's deadline is a lower bound, so all 54 such refusals of two runs came with 0.2 to 4.2 s truly left. A lookup and a response in
  the same region take 85 ms. Instead those viewers waited 1 s, and 18 on fast links were then over 6 s behind.

### What each further change is for

| Trace | Change |
|---|---|
| Both late segments of the old client in the dense runs: pauses of different servers had added up to three timeouts, so it took them for congestion and dropped its deadline | A timeout that a prompt resume at another server follows is forgotten. A body that was still arriving is no timeout. The timeouts of a resume count only once it has ended |
| 1.2 times the bitrate, no newer segment: `abort` at age 5.1 s is too late to repeat a body of 1.65 s, and 2.9 s of silence is too | `reload`: from the last useful instant, 0.75 s of silence ends the body. A body that the server may still hold back is exempt, so a full server loses no viewer. Shown by a unit test |
| The same, for a viewer that is already behind | The next server refuses instead of starting a body that cannot fit by the client's own measurement |
| That refusal hit a fast viewer with 1.3 s truly left, because a takeover had made `SavedAt` early | It applies only while the computed deadline is open |
| Seed 7: a return to the paused server. By the code, the directory takes any later resume of a viewer for a repeated lookup | No early return for `hops=3` |
| Seed 3: a second timeout waited until 0.9 s before the deadline | Until 1.8 s before it |
| **Caused by the cutoff**, 35 ms late: a full region spilled the viewer 165 ms away. The hold of 360 ms and two round trips passed the cutoff, and the second attempt was too late | A new connection gets 450 ms beyond its hold, not 300. The price is a hold of 210 ms instead of 500 for a resume that starts with 0.9 s |
| 5.93 s: a slow viewer that waited for a fresher segment left its paused server with 0.2 s, and was spilled | A poll ends 0.5 s before the deadline where it can. A slow viewer's body is planned to end by 5.25 s, not 5.5 s |
| 30 ms late: a first segment from a stale replica outlasted `next`, so the following poll had no limit and was held for 1.9 s | A deadline that has passed on arrival counts as 200 ms away |
| By reading: a pause during a first segment on an unmeasured link | `first` applies there too, unless the body's own rate shows a slow link |
| `body` was 0.06 ms too late | It was negative, and rounded toward zero. Times are now rounded down |

**Wrong guess:** that the cutoff could only help. Ending a request is a loss whenever the next attempt goes to the same distant server.

### Results

| Workload | Before | After |
|---|---|---|
| Dense faults | 2 late segments in 90 faults | 0 in 254 faults (eight schedules, nearly full servers; longest lag 5.93 s, and 5.84 s in the three with the last change). 1 in 191 before the last three changes for late traces |
| Random faults, seeds 3 and 7 | 1 and 1 | Seed 3: 1 before those three changes, and 0 with them. Seed 7: 0 before them, and not repeated |
| One region paused, then two of three; 1,000 viewers | | 0 in two runs, longest lag 5.83 s. With 2,600 viewers on 4 cores the load generator fell 0.8 s behind, and that invalid run of the rejected version had 22 |
| `overload-slow-viewers.yaml` at a tenth of the capacity | | No viewer dropped, goodput 85.7% |
| [Packet limit](overload-recovery.md) with a dip that ends at 16 s: first 5 s at 90% of the deliveries | At 55 s, both runs | At 55 s, both runs; 60 s for an earlier version |

### Outages

A viewer that finds every directory node down made 1.3 refused connections a second, after a first sweep of eight. It now waits 1 to 2 s
instead of 0.5 to 1 s, which halves that rate while the nodes start, and delays the mean return by about 0.4 s (by calculation). The sweep stays: it
runs while the nodes are down and use no CPU, and a shorter one could miss the only live node before a deadline.

The directory's record of retrying tokens had one mutex. With 64, `BenchmarkLookupHandlerWithTokens` on 4 cores takes 2.8 to 3.0 µs for a lookup
instead of 3.0 to 3.5 µs, in three alternating runs each.

## Limits

- **Distance.** A viewer has 0.5 to 0.9 s to resume if its link is slow, and 0.2 s if it is adequate and nearly 6 s behind, plus the error of `SavedAt` (0.1 to 0.25 s in the traces).
  A resume in another region takes two round trips to it, and four if the viewer's own directory nodes are silent too.
- **The last server.** If it fails within the last 0.65 s, or so shortly before that the directory still names it (0.7 s), no attempt is left.
- **A lost body with no successor.** A link that needs T for a segment can repeat it only if the failure comes before age 6 s - T - 0.75 s less a lookup:
  3.5 s at 1.2 times the bitrate. A viewer that is further behind gets a marker, or a refusal if nothing newer is saved by then.
- **Congestion.** After three timeouts that no prompt resume explains, a viewer keeps no deadline for 20 to 60 s, by design.
