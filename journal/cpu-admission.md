# CPU admission without memory

## Problem

After a saturation, 1924d69 (`admission/cpulimit.go`) limited a server to 95% of its viewers, and doubled that over 20 s. A raid 2 s after a shortage of 3 s had
a join p99 of 11.4 s, and 275 ms with the limit off. The signal was a moving average that entered at 25% and left at 12%, so it also lasted for 4 s by itself.

## Decision

A server is saturated while it has had a CPU queue for two thirds of the last 2 s. These options were compared by reasoning:

| Option | Result |
|---|---|
| The delay of the latest probe | One segment's burst on a healthy server would redirect joins |
| No empty queue for a whole interval, as in CoDel | Admits until there is no idle time at all |
| **A share of one segment period** | Chosen. It starts after 1.3 s and ends after 0.7 s |

[A saturated server](../docs/design/capacity.md#cpu-limit) also starts no moves, stale redirects or early resets, because each costs a handshake. Their gains were not measured one by one.

## Result: the targets are missed

Measured with `bitlark-lab run workloads/raid-after-shortage.yaml --scale 0.005 --warm-up 20s` over TLS on 32 cores, three alternating runs each. The variant made a
saturated server hold each resume for 1.7 s, so that the viewer's own server would answer first.

| | Target | 1c6a411 | Holding resumes |
|---|---|---|---|
| Deliveries with a third of the CPU | 25% | 6.1, 3.1, 7.0% | 6.2, 4.3, 6.6% |
| New connections for each viewer | 1 | 5.5, 5.2, 5.6 | 5.0, 5.2, 5.5 |
| Deliveries recover | 5 s | 1, 0, 0 s | 1, 0, 0 s |
| Raid join p99 (p50 222 ms) | 400 ms | 2,389, 2,323, 2,030 ms | 1,623, 1,944, 2,384 ms |
| Unexcused violations: slow saves and skips | 0 | 532, 54, 35 | 75, 23, 66 |

The variant gains nothing and was dropped. The guess was that resumes cost the CPU time, but hardly any gets past handshake admission. What the runs show instead:

- Saves fall from 150 a second to under 12, so there is little to deliver. Ingest waits in the same run queue as every viewer's request.
- Every response is later than the viewer's 2.9 s, so every viewer opens further connections. In a profile, accepting them took 13% of the servers' time, with
  the link emulator's part.
- The slowest joins take about 2.1 s plus an idle join. That is the longest wait of a first body, which suggests that the viewers of the backlog keep the egress
  queue urgent. It was not traced.

On 8 cores that the load generator shares, the machine stays saturated after the shortage, and the run is invalid. [cpu-backlog.md](cpu-backlog.md) continues.
