# What grows at 6,000 servers

## Problem

The fleet for a record audience has 6,000 servers, with 780 in the largest region. The largest measured one had 1,200 and 156. Each structure and message rate of a node was read for a
term that grows with the region or the fleet, and then measured where one machine can.

## Findings

| Structure | At 6,000 and 780 | Change |
|---|---|---|
| Arbiters | A random viewer ID connected each server to all 780 of its region | The ID names the issuing server and its successor, so a server's own viewers need one connection. Each viewer who has moved there can add two |
| A region's first replica | Two rendezvous searches with one logarithm for each server: 10.2 µs for the mean lookup of a ramp, against 3.3 at 156 | A bound skips the logarithm of a server that cannot win: 3.7 and 1.9 µs. An evacuation's lookup fell from 14.5 to 11.1 µs |
| The membership relay | It scanned 12,000 keys for each of 780 subscribers every 2 s | It scans only after a change |
| etcd's transactions | Each server sent one for its access lease every 1.5 s, and one for the history every 2 s | The first stands for the second: 91 to 52 a second at 78 servers, and 147 to 125 millicores |
| `GetRetainedHistory` | Already cached between changes of the roster | None. Each change of the set of servers still rewrites its file on every server |
| The roster | 33 MB for a server instead of 11. Rebuilds are spaced by the fleet's size | None |
| Reports | 3,900 a second for a directory node: 0.44 cores when idle | None. A raid can quadruple the rate |
| Summaries | At most 256 servers and one page of offers, so their size is bounded | None. A spilled viewer of a small stream finds the region's gateway in only a third of the samples. That was not measured |
| The entry list | All servers of the region: about 75 kB, calculated | None. A sample would send a site's whole raid to a third of the servers |

A viewer ID now has 39 free bits, which a server fills from a counter. Random bits would have given two of a fleet's viewers one ID about 1% of the time.

**The access lease stays one read for each server.** A node of the region could read for all. But that read is also each server's own check of etcd's history, and a takedown would then depend on one more
node. Lease renewals grow with the fleet anyway. 4,000 reads and 3,000 renewals a second are an estimated 5 cores, divided among five members.

## Measured

Idle, with one directory node in each region and one etcd member, on a busy shared host. One run each. Rows with a dagger precede the change to etcd's transactions.

| Regions x servers | Server: millicores; MB; sockets | Directory node: millicores; MB | etcd: millicores; transactions a second |
|---|---|---|---|
| 1 x 78 | 7.1; 11; 7 | 73; 29 | 125; 52 |
| 1 x 78 † | 7.1; 11; 7 | 68; 29 | 147; 91 |
| 1 x 780 † | 6.6; 15; 8 | 442; 154 | 960; 927 |
| 14 x 9 | 8.1; 12; 15 | 28; 29 | 195; 91 |

Three real nodes, whose roster also has the records of absent servers:

| Servers in the roster | Server: millicores; MB | The same with ten changes a second | Directory node: millicores, without and with them |
|---|---|---|---|
| 120 | 7.0; 11 | 17; 14 | 11; 16 |
| 1,200 | 7.7; 15 | 19; 20 | 13; 18 |
| 6,000 | 8.0; 33 | 22; 48 | 22; 29 |

## 1,200 servers did not fit 12 cores

1,204 idle servers at 8 millicores need 9.7 cores, and etcd and the directory nodes about 2 more. While servers join, each one needs twice that. Three attempts failed:

1. All at once, with three directory nodes in each region: etcd's leases expired, and the fleet was not healthy after 2 minutes.
2. In batches of 100, with one directory node in each region: 1,194 of 1,218 nodes started.
3. The same, with the servers below etcd's priority and fewer transactions: 1,201 started. The first 700 took 30 s.

So the ratio of a server's cost at 1,200 to that at 120 is known only in parts: 1.10 for the roster alone, and 0.92 for a region ten times as large.

## What still grows

Under load, a server's connections follow the number of regions and its own streams. In the simulator a server sends copies to 25 others at a tenth of the scale, where regions are merged, and to 66 at full scale.
Without [relays](backbone.md) it is 19 and 44. The target for connections is a ratio of 1.2, which this part misses.
