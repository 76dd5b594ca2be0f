# A mass resume on busy cores

## Problem

At 7d0e157, a restart of all nodes on two cores that they had kept 80 to 90% busy stayed at half of the deliveries.

Figures are measured with `scripts/run-on-few-cores.sh` and `restart-all`, cut to 56 s, at scales 0.0035 to 0.005, and are **one run each** unless several are listed.
Other work changed the machine's speed by up to a factor of two, and the load generator was late in every restart. So the changes were not measured one by one.
[docs/performance.md](earlier-figures.md#overload-of-cpu-or-packets) has the result. A temporary wrapper of the transport logged each exchange of every 11th viewer.

| Finding | Evidence | Change |
|---|---|---|
| Most handshakes were lookups, whose viewers then queued at a server, timed out and asked again | Handshakes took 28% of the CPU time. 830 ended in a lookup's redirect, and 740 at a server that served | The viewer returns to its server and first standby, and waits longer while it has two positions in queues (0c296fa, d0871cd) |
| Publishers got no connection | 422 dropped segments. By the code: a full queue served each newly accepted connection, and closed the first 1,024 after 10 s. Publishers come first | One queue, in order of arrival: the listen backlog (6e75936) |
| A dropped SYN made a viewer retry sooner than an accepted one | 800 connections a second, for good | Both count as queued (0c296fa) |
| An idle Go processor is no idle core | Handshakes alone kept servers saturated | The CPU probe limits them, on every node (88f90d8) |
| Tokens expired in the queue | Refusals of displaced viewers began 30 s after the start | They outlast a shortage (88f90d8) |
| Moves began while thousands still queued | 94 drops in one run; those printed followed a redirect | No move while handshakes are limited (88f90d8) |
| Refused viewers asked as often as served ones | 1,500 refusals a second beside 2,000 deliveries | They slow down (d0871cd) |

**Wrong guesses:** token expiry came last, and was an effect. Repair reservations were not needed to explain the refusals, which also occurred without any fault.

## The limit of handshakes

| Rule | Deliveries are normal after | Uploads that were dropped | Refusals for capacity |
|---|---|---|---|
| 7d0e157 | Not in 40 s | 147 | 6,368 |
| One handshake for each probe, while saturated | About 30 s | 11 | 1,926 |
| Eight | About 25 s | 3 | 1,501 |
| 16, divided by the age of the queue; the viewer asks a directory node every second time | About 35 s | 89 | 7,519 |
| **Halved by a late probe, doubled by a prompt one**; every fourth time; scale 0.0035 instead of 0.004 | About 25 s | 44 | 164 |

A limit that starts at saturation keeps the server at that threshold, where it refuses new viewers after their handshakes. With the third rule, a warm-up of 10,000 viewers stayed at 4,200
with 60,000 refusals. The last rule settles where half of the probes are late, and saturation needs two thirds: the same warm-up reached 9,300, with 2,300 refusals.

Order of arrival costs something in `handshake-burst`. Against 7d0e157, two alternating runs completed 89 and 79% of the capacity instead of 97 and 78%, and recovered in 1.9 and 1.5 s instead of 1.1.
Raid join p99 was 249 and 240 ms, against 250 and 252.

## A third of the CPU time

`raid-after-shortage` at scale 0.005 on 8 cores. A viewer dials if its `102 Processing` comes after 2.9 s. Those came up to 1.4 s after their time, although they took only 5% of the quota:
each step in a server waits for one to four periods of it. Three alternating runs each, with a late load generator:

| Version | Deliveries, % | Connections a viewer |
|---|---|---|
| The changes above | 27, 29, 32 | 1.7, 1.2, 0.8 |
| 102 is sent 1 s earlier after two probes that were 50 ms late | 22, 27, 22 | 0.7, 1.0, 0.1 |
| A late proof also gets a 102 (not committed) | 20, 26, 20 | 0.9, 0.6, 0.4 |
| **The first row, after 056f2fc had lowered the normal CPU time and so the quota** | 29, 11, 25 | 1.6, 1.8, 1.4 |
| The second row after that, with a longer hold (57a673d, removed by f57c9a5) | 11, 13, 12 | 1.0, 1.0, 1.9 |

Staying on one processor under the quota gave 3.8 and 4.1%, against 9.9 and 14.8% at the same time, and was not committed.

With a fifth of the CPU time, most polls end in `stale-replica` as the shortage ends. During that hint, the handshakes at distant standbys completed. Canceling them (8b2b7a2) lowered
the later moves from 2,028 to 77, and the skipped segments from 52,756 to 18,035.

## The limit of a restart

Measured at dfa5b9f with all nodes on two cores, seeds 1 to 3 side by side. The machine's speed varied, so the scale does not fix the load. Scale 0.0055 had used 70 to 75% on a quiet one.

| Scale | CPU use before the restart | Afterwards | Violations |
|---|---|---|---|
| 0.0046 | 45 to 60% | All viewers back after 30, 55 and 35 s, and then 75 to 95% busy | 8,264; 7,018; 6,992 |
| 0.0055 | 80 to 100% | 32, 28 and 21% still joining after 85 s. All runs are invalid | 13,434; 14,528; 12,474 |
| 0.0066 | 85 to 100% | 28, 26 and 48% still joining. Two runs are invalid | 26,154; 23,650; 28,658 |

The workload's raid adds 15% of viewers meanwhile, so the last two rows need more CPU time than exists even without a restart. No run of this commit held a steady 80%.

## Open

- The final runs reached only 70 to 75% of the cores. 7d0e157 at 80% recovered there too, after 57 s. So they show the protection of uploads and displaced viewers, and not the end of a collapse.
- On 32 cores, a third of the CPU time gives no more deliveries than before. The nodes of 1924d69 had given 6 to 8%, 3.4 connections, and a raid p99 of 1.6 to 5.7 s.
- The raid after that shortage has a p99 of over 1 s with seed 2, also at 7d0e157. That was not traced.
- A resume takes longer than the 10 s that a fault excuses. A handshake costs about three deliveries, and only the spare CPU time is available for it.
- At scale 0.007, where we calculate 90 to 100% of the cores, the warm-up stayed at half of the viewers. Nine directory nodes get as large a share of the cores as nine servers.
- Publishers still queue behind the viewers that came before them. They would need a port of their own.
- The branches on saturation remain separate, and `retry.Policy` has grown: an attempt's three flags became one stage, but it gained a time and a score.
