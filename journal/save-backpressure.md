# Saves wait for viewers

## Problem

Three known violations had one cause: more bytes per second were saved than some link could deliver.

| Case | Evidence |
|---|---|
| A broadcaster sends its backlog at once | `blackbox local --faults '' --upload-stall 12s`: 717 skips in 150 s |
| A stream rises to 124% of its declared bitrate after the fleet is full | Three servers of 20 Mbit/s, 70 s: 343 skipped segments on that stream and 59 on another |
| The whole cluster restarts | `restart-all.yaml` with a tenth of the capacity, streams and viewers, scale 0.02: 513 skips and a late segment after the 10 s allowance. The history showed all 120 broadcasters sending a backlog of 8 s within 3 s, and every link saturated for 10 s |

A save starts a 6 s deadline for every viewer. Seven segments saved in one second need 12 s of a link of 1.2 times the bitrate,
and 13 s of a full server. No scheduler can meet that, so the saves must be spaced. The API allows it: it promises that a
backlog gets no 429, not that it is acknowledged at once.

## Options

Measured with `blackbox local --faults '' --upload-stall 12s --duration 200s`, seed 1, one run each. The broadcaster stalls for
12 s in every 40 s and sends 88% of its declared bitrate on average. Its lag is from a segment's end to its acknowledgement.

| Rule | Skips | Segments saved | Mean lag | Lag before the next stall |
|---|---|---|---|---|
| None | 348 | 95 | 1.8 s | 0 s |
| At most 125% of the declared bitrate | 4 | 94 | 4.7 s | 0-1 s |
| At most the declared bitrate | 0 | 84 | 8.8 s | 7-10 s |
| That, or as soon as all adequate viewers have received the previous segment | 0 | 90 | 7.9 s | 4-7 s |
| **That, or as soon as their transfers have started** (a later version of the test; seeds 1 to 3) | **0** | 93-97 | 5.6-6.9 s | 1-7 s |

A fixed 125% is nearly as good here, but it is above what a full server or a link of 1.2 times the bitrate carries, and it would
also slow a stream without viewers. A fixed 100% never lets a constant-bitrate stream catch up. The closed loop costs nothing in
normal operation: the owner sends a query only while an upload waits. A lost query or a dead server only leaves the stream at its
bitrate.

Not built: a rate that each server computes from its reservations. It needs reports all the time, and does not see a viewer's link.

## Streams above their declared bitrate

**Wrong first design.** The floor was the declared bitrate for every stream. One viewer on a link of 1.2 times that held a legal
stream of 121% to about 110%, with no server full. After 140 s its publisher was 15 s behind and gave up every upload. The owner
still saved those, so each later upload waited behind two abandoned ones and missed its limit too.

Now the floor is real time up to 125%, which admission reserves, and a link must carry that rate to count as adequate. Only a
server that is both overcommitted and continuously busy lowers the floor to the declared bitrate. An abandoned upload is dropped.

| Run | Before pacing | Declared floor | Now |
|---|---|---|---|
| `--upload-rate-ratio 1.35`, 200 s: dropped uploads; broadcaster's lag | | 20; 15 s | 0; at most 1 s (seeds 4 and 5) |
| Rise to 124% on a full fleet, 70 s: skipped segments; broadcaster's lag | 402; 0 s | | 0; 12.7 s |

## What else a restart needed

Seeds differ between the rows, so they show the order of the findings and not the gain of each.

| Change | Violations | What the trace had shown |
|---|---|---|
| Before | 514 | |
| Saves wait for viewers | 1 | A viewer was taken for slow after one transfer on a congested link, and no longer held the stream back |
| A link stays adequate for 10 s; after an unavoidable gap a viewer gets the newest segment | 0 | Resumed viewers had each asked for two or three old segments |
| Evacuation of a cut-off region was added | 1, 4, 32 | Every region looked degraded until its streams had recovered. 45% of the viewers resumed in another region, which filled to 90% |
| A new directory node gives replicas 10 s | 0, 0, 0 (seeds 1 to 3) | The last viewer resumes 8 to 11 s after the restart, on 7 cores that are saturated meanwhile |

The checker rounds its allowance up to a whole second, so the margin is thin, and it depends on CPU time. One run between the last two rows, whose load
generator ran out of ports for hedged lookups, had one skip. The workload was not run at its full density of 2,500 viewers for each server.

`holdout/full-fleet-switch.yaml` once had 420 violations, all dropped viewers or skips, on the slowest machines. At a tenth of its density it has none, before or
after these changes, on 4 cores. On 2 cores both versions collapse with the same symptom, silent connections from the warm-up on. That points to CPU time
and not to the link; the original run was not repeated.

Two rules in the delivery of missed segments came from other traces:

- A viewer on a link of 1.2 times the bitrate stayed 3.7 s behind after a restart. It skipped 11 s later, when a raid made the link busy. Skipping
  early is now limited to the first 3 s of a lag, and to segments that were saved faster than the bitrate.
- Servers that took over a cut-off region's viewers started 249 transfers a second on a link that carries 208. A displaced viewer now gets
  its missed segments only while the link's backlog is under 1 s. This change was not measured by itself.

## Draining at the rate of the link

A second stall of 12 s made publishers drop an upload, because the first backlog had not drained. The stock publisher of the black-box check drops
one if it is over 5 s behind when a stall begins. The traces showed five things that held saves at the bitrate although no viewer needed it:

| Cause | Change |
|---|---|
| One HLS player was assumed to need the whole server's time for a segment | Players need only the time of their own reservations and the unreserved capacity |
| A full server confirmed when its queue was empty, and then idled | It confirms when the queue and the transfer need 1.8 s more |
| A viewer that left without `DELETE` delayed one segment. At the end of a raid one did so for each segment | Without a transfer, 0.25 s of silence ends the wait |
| A link of 1.2 times the declared bitrate counted as adequate for a stream of 121%, which then stayed 15 s behind for minutes | Above the declared bitrate, a link must carry the stream in 98% of real time on average |
| The Go publisher counted the cluster's pacing against its limit | It subtracts `paced_ms` |

Measured with `--upload-stall 12s --faults ''`. The rows add up, and the lag is that before a stall.

| Version | Load | Highest lag | Dropped uploads |
|---|---|---|---|
| Before | Seed 9, 300 s | Over 6 s | 3 |
| HLS players | A raid that never ends, 165 s | 8.5 s | 2 |
| Confirmation at a queue of 0.6, 1 or 1.5 s | The same | 5.8, 5.9, 5.3 s | 0 before the run ended |
| At 1 s | Seeds 9 and 20, 420 s; seed 42, 300 s | 3.9, 4.7, 5.8 s | 0, 0, 2 |
| At 1.8 s, and viewers that left | Seeds 42, 44, 46 and 48, 300 s | 3.0, 3.8, 2.5, 3.8 s | 0 |
| No confirmation after 1 s of a busy link, which protects the copies after a restart | Seed 42, 215 s | 5.8 s | 1 |
| **Except for a main stream of a full server** | Seeds 42 and 48, 170 s | 3.1, 1.3 s | 0 |

No run had a skip. With `--upload-rate-ratio 1.35` and faults, seeds 206 and 31 caught up after each fault and dropped nothing outside one.
The last change in the first table is tested only in a unit test, because the others kept the lag below its limit.

Wrong guess: that removing the 0.25 s tolerance would exclude the link of 1.2. The reserved rate follows a few segments, so the link seemed adequate
every few seconds, and counted for 10 s each time.

Not built: reserving more than the bitrate for a stream that has had a backlog. After a fault that is every stream, just when displaced viewers need the room.

## Cost and limits

- A backlog takes longer to clear: 12 s take 25 to 35 s with a full server or a viewer at 1.2 times the bitrate, instead of 1 s. The publisher's hedge
  sends some of those uploads twice.
- **Repeated stalls on a fleet that stays full cannot be carried.** In each 40 s, 35 s of the declared bitrate must pass in 28 s plus about 3 s of lag, which is
  113%. A full server carries 98/93 of its reservations, plus what other streams leave of theirs. The lag then grows by 1 to 3 s in each cycle, and a
  publisher with a fixed limit of 15 s drops an upload after about three. So does one that stalls before the backlog of an outage has drained. Some client must lose
  data here; this way every viewer gets the same marked discontinuity. The Go publisher falls up to 60 s behind instead.
- With 4 s segments, a paced upload takes over 3 s to be acknowledged.
- Not built: ignoring marginal links for the first seconds after a fault, so that the backlog clears sooner. Their skips would come 2 to 4 s
  after the saves that cause them, which after a restart is beyond the 10 s allowance. The later [flush](backlog-after-faults.md) makes them skip at their next request.

## The rate limit after a long wait

In the independent check a stream at 121% of its declared bitrate came out of a cluster restart 14.7 s behind, and full servers then paced it to 18.5 s.
When that backlog could pass, 21 uploads got 429, because the bucket holds 15 s and had overflowed during the waits. The bucket now keeps up to 45 s of
the rate that went unused while saves waited, so the mean stays within 125%. The same run's stock publisher passed its own 15 s limit 16 times.
[A later entry](backlog-after-faults.md) traces that, flushes the backlog of a fault, and raises the overlap from 1.8 s to 2.7 s.
