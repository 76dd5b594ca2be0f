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
