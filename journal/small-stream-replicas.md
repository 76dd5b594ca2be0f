# A local replica for every small stream, against a nearby holder

## Problem

At full scale there are 347,000 replicas, and copies are 9.9% of the delivered bytes. Raising the viewers per
replica from 100 to 1,600 only lowers that to 9.6%, so nearly all copies serve streams with one replica in a
region. The hope was to halve them by serving such viewers from a neighboring region.

## Options

- **Local replica.** The first viewer in a region starts a replica there.
- **Nearby holder** (`Settings.NearbyHolderRoundTrip`). Among the regions within the given round trip, the one
  nearest to the stream's origin takes the viewer. Neighbors agree on it from the roster alone. Exchanging lists
  of holders was rejected without a run: it makes each node's traffic grow with its neighbors' 45,000 replicas.
  After three such redirects by one node in 10 minutes, the stream gets a local replica.

Simulated, `raid-click.yaml` at full scale, seeds 1 / 2 / 3, in ms:

| Round trip limit | Copy bytes per byte | Replicas | Background p99 | Background p99.9 | Raid p99 |
|---|---|---|---|---|---|
| **Off** | 0.099 | 347,000 | 419 / 418 / 418 | 518 / 525 / 522 | 274 / 272 / 273 |
| 15 ms | 0.091 | 324,000 | 434 / 430 / 434 | 550 / 554 / 555 | 273 / 272 / 272 |
| 30 ms | 0.078 | 286,000 | 485 / 487 / 489 | 653 / 799 / 838 | 274 / 272 / 272 |

## Decision

Local replicas. The saving is 21% of the copies and not half, because only Europe, Tokyo with Seoul, and North
America have neighbors within 30 ms. That is 2% of all egress. In exchange:

- A cold client pays the extra round trip about eight times, in the handshake and in slow start. A warm server
  connection pays it once, and prefetch hides 40 ms of that. So the copy is the *faster* way to cross a distance.
- The bytes still cross between the regions, now once for each viewer and outside the operator's network.
- Such joins are 390 to 640 ms above their own region's floor at p99, against a target of 150 ms for spill.

The switch stays for a fleet whose egress is scarcer than that.
