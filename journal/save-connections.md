# Four connections for the saves of a pair

## Problem

`bitlark-lab run workloads/faults/renditions.yaml --scale 0.002 --warm-up 20s --parts --hls-share 0.1 --seed 5` has three servers. After its second kill, saves took over 2 s until the run ended, and uploads were dropped.

The logs show that all 120 streams then have their owner in Ashburn and their backup in Tokyo. They need 1.12 Gbit/s. All saves of a pair shared one connection,
which carries a TCP window of 16 MiB in each round trip of about 143 ms: 0.94 Gbit/s. `deploy/90-bitlark.conf` has the same maximum, so the lab is not the cause.

## Decision

A hash of the stream selects one of four connections, for saves and for uploads that a server forwards to the owner. The messages of one stream stay in order.

| Build | Cores | Violations | Upload p99, s | Failover p99 of the second kill, s |
|---|---|---|---|---|
| One connection, two runs | | 669, 934 | Unserved | 11.7, 11.9 |
| Four for saves | 12 | 0 | 1.6 | 4.4 |
| Also four for forwarded uploads | 12 | 0 | 1.5 | 3.9 |
| Without renditions, one connection | | 202 | 8.5 | 6.6 |
| Without renditions, four for saves | 5 | 0 | 1.5 | 3.6 |

Each figure is one run. The lab marks the two runs on 12 cores invalid, because its load generator was 0.1 s late at p99, as it does the run with 934 violations.
The repair after the second kill now takes 23.5 s instead of 19.5. The failover still misses its target of 3 s.
Without renditions the streams need 0.72 Gbit/s, which is under the computed limit. Why one connection was too slow there too was not traced.

## Wrong guesses

- No slow backup was replaced: each new epoch in the logs is a failover.
- The repair has its own connections, and its fetches and pacing are unchanged.
- The node's lock accounts for 14 s of CPU time in a profile of 70 s.

## Limits

- A pair now stops at four windows in each round trip, or earlier if the hash divides its bitrates unevenly. A larger window would need more kernel memory on every host.
- The first stream on each connection pays its handshake and slow start. That was not measured.
- The copies between two replicas' servers still share one connection, and so have the same bound. That was not tested.
