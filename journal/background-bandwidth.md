# Bandwidth for window fetches and repair

## Problem

Fetches had 3% of the link and repair 4%, as token buckets that bypassed the scheduler. Both were too small and too large:

- In the black-box check, fetches need about 7% of a 20 Mbit/s link: ten a second over nine servers, most of them over two hops. The rest waited for
  a gap between live bursts, and both hops had to find one within 2.5 s. A few fetches in a run got no answer in 15 s.
- A lost region of three needs 7% on average and 20% at the unluckiest survivor. Two copies took 26 to 90 s.
- Displaced viewers fill a server to 97%, so the two buckets could take it to 104%.

## Design

The scheduler gives both the share that declared bitrates leave free, ahead of live deliveries. That cannot overcommit the link, so it needs no
rule about urgent deliveries. Priority only shortens the wait, though. Throughput must come from admission, which now reserves the measured
demand for fetches and the rate that ends a repair in time. The rest of a window body precedes new bodies; before, its chunks had the
latest deadline, came last, and could expire in mid-response.

Considered and not built: a fixed 20% ahead of every live delivery that is not urgent. Under lasting demand it would hold live deliveries
at the edge of urgency, about 3 s old.

## Measured

Fetch attempts that were refused without a fault, in `blackbox local --faults '' --duration 150s`, seed 1:

| Load | Before | After |
|---|---|---|
| `--upload-stall 12s` | 43 of 1,299 | 0 of 1,244 |
| `--upload-rate-ratio 1.35` | 33 of 1,285 | 0 of 1,252 |

Both columns include the [pacing of saves](save-backpressure.md); the two were not measured apart.

For repair, the 7 servers of one region were killed after 295 s, so that every window was full. The load was `partition-region.yaml` with a tenth of
the capacity, streams and viewers, at scale 0.02. The 17 survivors were then 92% reserved. One run each:

| Rule | Two copies again | Displaced viewers resume, p99 | Violations |
|---|---|---|---|
| The requester names its rate in each fetch; target 40 s | 75.5 s | 5.3 s | 0 |
| Also reserved from the moment a partner is suspected | 59.5 s | 9.7 s | 36 |
| **Also: moves may use the reserve for displaced viewers; target 48 s; [new viewers are held back](displaced-priority.md#acting-before-the-first-refusal)** | **51.5 s** | 8.6 s | 0 |

In the first row, displaced viewers had filled the sources before the takeover ended. In the second, a source of many streams was probably still limited by
its earlier viewers, which had nowhere to move.

## Cost

The repair needed about 3 Gbit/s, and the fleet had 2.2 free. So some displaced viewers were refused for up to 10 s, and new viewers for up to
42 s. Redundancy was given precedence because its loss cannot be undone.

A source whose admitted viewers leave too little room, in a fleet with no room for them, still takes longer: no viewer is dropped for a repair.
Anybody can take up to 10% of a server's capacity from new viewers by fetching.

## A repair that needs more than 20%

In seed 604 of the [independent check](independent-check.md), nine acknowledged segments never answered again after both holders had lost their disks 60 s apart.
The logs show that the first survivor held four of the seven streams. By calculation their windows needed about 40% of its 20 Mbit/s link for 48 s. It
reserved 20%, and after 26 s a raid took the rest. The disks were not kept, so this cause is inferred.

| Option | Result |
|---|---|
| Raise the whole background share | Not run. It would also refuse more displaced viewers, move admitted ones, and let repair bypass live bursts |
| **Keep only new viewers out of the rest, up to 40% more** | Chosen. Repair already gets idle link time, so the queue is unchanged |

A server that is already full when its partner fails still repairs at 20% or less, until viewers leave or move.

## Reserving before the failure

That left two findings of one kind. A full survivor repaired too late, and in seed 702 five fetches got only 503 for over 15 s.
The trace of seed 702: a raid had filled a new holder, its partner was wiped, and it became the only source of two windows. It had 1 to 3% of its link
left, and fetches alone asked for about 10%. No segment was lost; the two that expired first were on its disk.

Every reservation above begins with the failure, and no admitted viewer may be dropped then. So none of them can be kept on a full server.

| Option | Result |
|---|---|
| Let a late repair precede live deliveries | Not built. It trades promise 1 for promises 3 and 5, on every viewer of that server |
| Keep only new viewers out in advance | Not built. The lost partner's viewers arrive within milliseconds, before it is suspected, and prefer the emptiest server |
| Reserve the declared bitrate's full window from the start of a broadcast | Not built. An undeclared stream counts as the cluster's maximum, so short broadcasts would close small servers |
| **Always reserve, against all viewers, what the stored bytes shared with the largest partner need** | Chosen. It also replaced the two tiers of the previous section |

Four smaller changes came with it. They follow from reading the code, and were not measured apart:

- Fetches got three of four background grants, so a flood of them left repair a quarter of its reservation. They now stop at their own 10% while repair waits.
- A holder granted a read until its caller's deadline. An overloaded queue grants everything at the last moment, so all of it would time out. It now stops 0.5 s earlier.
- Each new epoch restarted the 48 s of a running repair.
- Viewers that a grown reservation pushes out competed with a raid's new viewers, and used the reserve for displaced viewers only during a repair. They always do now.

Measured:

| Run | Before | After |
|---|---|---|
| `TestFullServerRepairsInTimeAndKeepsItsViewers`: four full servers, a window of 30% of a link, one run each | 9 of 14 segments missing after 60 s | Two copies after 43 s |
| `blackbox local --duration 9m --upload-rate-ratio 1.35`, seed 702 with `--faults wipe-holders` | 5 unanswered fetches | 0 |
| The same, seed 604 | 0 | 0 |

**Cost.** A new viewer's limit of 93% was already binding in the overload workload, where goodput has 1.3 points to spare. So the background
reservation has a limit of its own, 95%, and its first two points come out of the reserve for displaced viewers. `overload-slow-viewers` at scale 0.0075, with 40% of the
capacity, streams and viewers and the raid delayed until the windows were full, had a goodput of 85.9% (one run). Small clusters pay more: in the independent check each stream
takes about 12% of each holder's link. In those two seeds, 16 channel switches to the stream at 121% were refused, against none before.

A server that is already full when it *becomes* a holder still has no room until its viewers move or leave. That matters only if the whole fleet stays full until its new partner fails too.
