# A slow partner is not a failed one

## Problem

With a third of their CPU time for 8 s (`workloads/raid-after-shortage.yaml`), six servers started 171 to 208 takeovers of 300 streams, although none had failed.
Each adds etcd writes and a window's repair. The timeout allowed for 2 s of recent round trips and stalls. But messages waited up to 5.4 s for a processor, and a
process that handles some event every 100 ms sees no stall.

## Options

| Rule | Result |
|---|---|
| A longer timeout | Not built: it delays every real takeover |
| No takeover for a timeout while the server's own queue delay is above 300 ms | 24 and 0 failovers in two runs. A server at 250 ms suspected slower ones. Another handed 24 streams over, as for a hung disk, while its queue delay was 5.4 s |
| **The same above 100 ms throughout 300 ms, and for the write timeout too** | 0 in three runs |

The delay comes from the saturation monitor's probe, which waits in the same queues as a message. The rule uses the server's own delay, not the partner's: if only
the partner is overloaded, a takeover moves work to a server that has CPU time.

Measured alternately, with only this rule switched, at scale 0.005 on 8 cores, seeds 1 to 3. The load generator missed its schedule in five of the six runs, so the
join times are upper bounds.

| | Without | With |
|---|---|---|
| Takeovers | 208, 204, 171 | 0, 0, 0 |
| Violations after the shortage's allowance | 125, 96, 463 | 52, 0, 2 |
| Joins are normal again after, s | 11, 10, 12 | 3, 8, 1 |
| Raid join p99, ms | 1,437, 1,470, 3,158 | 903, 1,254, 1,172 |
| Deliveries during the shortage, % | 11, 11, 14 | 12, 12, 14 |

## Cost and remainder

A partner that pauses while the server lacks CPU time is replaced after its 10 s lease instead of 1 s. A killed one closes its connections and is replaced as before.
[Later](save-overload.md), the answers of other peers have shortened that to 3 s.

I expected more deliveries too, and was wrong. Uploads still take 8 to 9 s at p99, probably because a save waits in the run queues of two servers several times, so
there is little to deliver. Go has no priorities, so only shorter queues can change that.
