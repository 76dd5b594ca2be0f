# Saves on an oversubscribed link

## Problem

After a fault, uploads of untouched streams took 2 to 4 s on servers that were about 90% full (`isolation/save-delayed`). Saves never wait in
the egress scheduler, and they are charged to it when they are queued, so its accounts showed nothing.

## Cause

A temporary sampler recorded the emulated link every 50 ms and the scheduler every 100 ms, in `pause-10s.yaml` at scale 0.005. After the first pause:

| Seconds after the pause | Viewer flows on the link | Unsent bytes to other servers, MB | Rate of the longest of those queues, Mbit/s | Scheduler's debt, ms |
|---|---|---|---|---|
| 3.5 | 204 | 22 | 1,540 | 1 |
| 3.9 | 875 | 69 | 28 | 1 |
| 4.1 | 1,010 | 79 | 25 | 1 |
| 5.1 | 727 | 110 | 34 | 0 |
| 5.7, after the live queue has emptied | 184 | 19 | 1,540 | 0 |

The link carries 250 flows at their full 100 Mbit/s. The scheduler charges a body at its grant, but some bodies use the link later:

- A viewer that has resumed from another continent spends about a second in slow start. The link time of its grant is lost, and its bytes meet those of later grants.
- After a late timer, up to 100 ms of credit is granted at once. In an overload without a fault, one stall raised the flows from 380 to 655.

Pacing at 98% drains that excess at 2% of the link. Meanwhile all saves to one partner share a connection, which needs about 300 Mbit/s at this scale and gets one flow's share.

The emulator is right about that share. On real TCP, 20 connections through one `tbf` link of 500 Mbit/s each got 24 to 25 Mbit/s with CUBIC, at round trips of 20 and of 150 ms.
With BBR they got 21 to 78, but 12 to 16% of those packets were forwarded late. Mixed round trips were not measured. They would disadvantage a distant backup further.

## Options

| Option | Result |
|---|---|
| More cores | Wrong guess. `kill` had the same violations at the same instant on 16 cores, of which it used 5 |
| A credit of 20 ms for late timers | Upload p99 of 300 ms instead of 306, in one shortened overload each. It leaves slow start |
| 16 save connections, by a hash of the stream | `kill` cut to 32 s, one run: 0 violations instead of 5. Each connection has its own slow start, and copies and joins still share the excess |
| Sustained pacing halfway between the reserved share and 98% | Likewise 0 and 0. It failed two tests of the share of repair and window fetches |
| Pacing at 86% while a save is over 0.4 s old | `pause-10s`, one run: 0 instead of 5. But 350 ms of excess would need 2.5 s, and a backup with a slow disk would keep a full server's viewers near their deadlines |
| A socket priority for saves | Not built. It depends on the host's queueing discipline, and on the bottleneck being there |
| **Pause grants for as long as the delay of a save grows** (`5b82bb3`) | Chosen |

While the link has an excess, a pause costs no throughput and drains it at the full rate. The risk is a delay with another cause, so only growth beyond
a decaying peak counts. That bounds one episode to 2 s, and a lasting delay to 10% of the link time. A save does not count if its backup has answered no later ping, if it
is an epoch's first, or if the server lacks CPU time. The rule has no constant of its own.

Measured with `pause-10s.yaml` at scale 0.005 and `439f812`, with only this rule switched. Three pairs of 6-core virtual machines each ran both builds, in alternating order:

| | Without | With |
|---|---|---|
| `save-delayed` | 44, 33, 42 | 0, 0, 0 |
| Other violations | 0, 0, 0 | 1 drop during a planned move, 0, 0 |
| Upload acknowledgement p99, ms | 518, 561, 502 | 441, 358, 383 |
| Resume p99 of the worst fault, s | 5.9, 5.3, 5.9 | 5.4, 4.9, 6.2 |

In one sampled run, six servers paused for 1.8 s in all during 140 s.

## Remainder

Only saves are probes. A server that owns no stream does not notice an excess, which then delays its copies and joins.
