# Saves recover from an overload

## Problem

[A partition of 10 s left a lasting collapse](bug-saves-collapse.md) at 68% of the servers' CPU time. In one run, 2,257 broadcasts collapsed without an injected fault.

A profile of that collapse had 8,000 goroutines waiting for `Service.mu` on three servers. TLS handshakes of peers took 19% of the CPU time, reads of records 14%, and the node itself only 18%.

All figures are measured on real processes: three servers in three regions share three cores, segments have 1,000 bytes, and 60 viewers watch. Each is one run, on a machine whose other cores were busy.
*Recovery* is the time from the fault's end until three consecutive intervals of 2 s have 90% of the offered saves within 2 s, and at most 2% later.

## Steps

The fault is a region's partition of 10 s. Each row adds to the previous one. At 4,000 broadcasts only the sum recovers, so the rows show what limited each step, not its gain alone.

| Change | Broadcasts, CPU time | Result | Next limit, by profile |
|---|---|---|---|
| 03ac1ae5 | 1,600, 48% | Recovers at once | |
| | About 2,000, 68% | Never recovers | The mutex |
| Events by priority: heartbeats, begun work, requests, repair | 2,200, 63% | Recovers at once | |
| | 4,221, 92% | No save after 30 s | Ticks and pongs took all of the node's time, and 37,000 lookups of replicas waited |
| Heartbeats get half of the time; one lookup for a replica; budgets of reads, takeovers and repair | 4,000, 83% | 52 to 98% are saved after 22 to 30 s, most of them late | |
| A budget of the lookups of waiting uploads | 4,000, 83% | 19 to 77% then: no measurable gain | |
| Publishers stop hedging after a late refusal; directory nodes keep their connections | 4,000, 78% | About 70% after 14 s, late | 2 MB unread on the heartbeat connection |
| Pings and pongs overtake acknowledgements, and replace their predecessors; a partner that alone is silent is replaced; repair grows slowly | 4,000, 83% | All are saved after 10 s, but a third still late after 24 s | The returned server changed the voters of 4,000 streams at once |
| Budgets of those changes, and of useless hedges | 4,000, 83% | **12 s**, nothing lost | Ticks, 13% |
| Every other tick without CPU time; stale polls are dropped; starts are refused | 4,000, 88% | **8 s** | |

## Result

| Fault, at 4,000 broadcasts | 10 s: CPU time, recovery | 60 s: CPU time, recovery |
|---|---|---|
| Partition of a region | 88%, 8 s | 84%, 0 s |
| Pause of a region | 83%, 2 s | 84%, 0 s |
| Kill of a region | 81%, 0 s | 74%, **26 s** |
| Pause of etcd | 88%, 0 s | 82%, 0 s |
| Six busy loops on each core | 84%, 10 s | 83%, **22 s** |

The target is 10 s from 85%. The two misses:

- After the long CPU shortage the servers save at 1.5 to 2 times the offered rate, and every publisher has a backlog of 15 s. That takes 20 s.
- After the long kill no save was late from 8 s, but many from 18 to 24 s, while the servers' CPU time fell. That is untraced. The disk was shared. No segment was lost.

**With a third of the CPU time, nearly nothing is saved** until the shortage ends. In a profile of an overload, ticks, pongs and `held-streams.json` took 37% of the CPU time, and they grow with the streams, not with the saves.
Visiting only the streams that have a due timer would remove most of that.
That is not the only cause. `TestOverloadedServersSaveASixthInTime` gives only saves a cost, in virtual time. At 240% of the holders' time it had none of 600 saves in time,
and in four of five runs at most 10 within the backlog limit. It does not cover the recovery. No fix was tried.

## Twice the capacity

On two cores, with the priorities alone, 3,000 broadcasts are steady at 90% and 3,500 collapse. 2,000 run, and 5,000 more start within 10 s (7,000 in the first row).

| Rule | Broadcasts that save, after 30 s |
|---|---|
| A server refuses starts while it lacks CPU time, or its node is 85% busy | 120 to 160. A refusal cost as much as a save |
| Directory nodes repeat that refusal for 1 s, the hint grows to 30 s, and publishers keep it across segments | 4,500, but four in ten late: all waiting publishers started in the first pause |
| **For 30 s after an overload, 10 start each second** | 3,100 to 3,500, over nine in ten in time |

## Wrong guesses

- Strict priority for the failure detector. Its work grows with the streams, so it starved the saves that it protects.
- One bound for all queued messages. The reader of the heartbeat connection blocked at 1,024 acknowledgements, and pongs waited in the socket for 4 to 8 s while every queue looked short.
- No takeover at all without CPU time, as in [slow partners](slow-partners.md). The uploads that wait for the lost server are the load, so the pause sustained itself until the lease ended.

Hashing and copying stay inside the node. A pong waits for at most one such event, and 100 ms of others.

## Costs

- `BenchmarkOwnerFailover`, four iterations beside 03ac1ae5: a mean of 0.52 s against 0.67 s after a kill, and 1.02 s against 1.13 s after a pause. Under other load it had 0.67 s against 0.56 s, and 1.10 s against 1.11 s.
- By reading: if most peers in two or more regions are late, a server replaces 8 streams at once and then 2 a second, until those peers' leases end after 10 s, or [another region answers in time](bug-idle-server-delays-takeovers.md).
- A server with over 200 silent streams proves each less often than every 2 s, watched or not.
- Without CPU time, repair has 64 fetches in flight, so it can exceed its 60 s.
- After two useless hedges, a publisher hedges after 4 s instead of 1 s for up to ten uploads.
- At 88% of the CPU time, some starts were already refused. Their hint is 2 to 30 s.

## The takeover storm test

`TestOverloadStartsNoTakeoverStorm` allows two failovers. Of 400 seeds, 277 have none, 95 one, 23 two and 5 three, which is near a Poisson distribution with their mean of 0.39.
Eleven failovers of four such seeds were traced. In seven, two overlapping pauses of one holder merged into a silence of 1.5 to 2 s, above its damped timeout. The failovers are 5 to 52 s apart.
So the test's limit is a quantile, and its failures are no storm. It is unchanged.
