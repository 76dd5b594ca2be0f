# The first copy into a region

## Problem

In `raid-from-cold` the slowest 1% of joins waited 1.1 s for their region's first segment (simulated, full scale).
The directory already put a first replica on the origin's gateway. But a viewer that switches channels is hosted where
it is, so in this raid an arbitrary server opened a new connection to the origin.

## Roofline

A region that lacks a stream must ask for it, so the floor is one round trip to the nearest copy, plus 0.5 ms for
1.5 MB at 25 Gbit/s. A new connection adds the TCP handshake, the TLS handshake, and five slow-start rounds from an
initial window of 32 packets: eight round trips, or 1.2 s at 150 ms. The lab and the figures below omit TLS between servers.

## Options

Simulated: `bitlark-lab sim workloads/raid-from-cold.yaml`, full scale, seed 1 only. The variants were temporary edits of 6cc2b8a.

| Join time in ms | Raid p99 | p99.9 | Background p99 | p99.9 |
|---|---|---|---|---|
| Before | 1,062 | 1,677 | 372 | 499 |
| Eight parallel ranges, modelled as eight times the initial window | 671 | 1,005 | 372 | 485 |
| Warm connections to the gateways | 1,032 | 1,677 | 368 | 451 |
| A gateway relays for a first replica on another server | 335 | 798 | 372 | 485 |
| **Relay and warm connections** | **327** | **416** | **367** | **450** |

Copy bytes per delivered byte stayed at 0.0965. The simulator does not count the warm-up, which is 6 MB once for each of a
server's 26 gateways.

Two more were calculated and not built:

- **Forwarding a segment while it arrives** saves one serialization for each hop inside the region: 0.5 ms, or 4 ms with eight
  subscribers. On a warm connection the whole segment arrives in one burst, so a viewer gains no more. It would also
  forward bytes before their digest is checked.
- **A nearer source than the origins** needs regions to exchange replica lists. In a cold raid all regions start at the same
  instant, so none has a copy to offer.

**Wrong guess:** that warming was the main lever. At full scale an origin has about 100 streams, whose traffic already warms
most gateway connections. Warming decides the p99.9. It also prepares the second gateway, which carries nothing until
[the first fails](replica-sources.md#a-silent-source-of-a-starting-replica).

Measured on 24 server processes in three regions, with 400 streams, 4,000 viewers, 3.5 Gbit/s links and 500 switching viewers, one run
each: raid join p99 fell from 977 to 327 ms. Copy bytes per delivered byte rose from 0.174 to 0.181. A relay stays for as long as it has a
subscriber, which costs one more copy inside the region.

## Real TCP

`go test ./internal/lab/realnet -run - -bench FirstCopy -benchtime 1x` starts a real replica 150 ms from its origin, at 1 Gbit/s,
after some seconds without traffic. The floors are 162 ms for one segment and 186 ms for three. The machine was busy.

| ms | New connection | Gateway |
|---|---|---|
| CUBIC, one segment | 1,061 | 165 |
| CUBIC, three | 1,224 | 310, 198, 237, 197 |
| BBR, one segment | 1,124 | 181 |
| BBR, three | 1,519 | 234 |

A warm-up of 12 MB instead of 6 gained nothing: 260, 191 and 222 ms for three segments. Packet loss shrinks a warm window, and
nothing reopens it but traffic. That was not measured.

The warm-up repeats a real segment instead of sending zeros, so its size follows the streams, and the link emulator charges
a scaled segment at its full size.

## HLS

A player starts two segments before the newest. A new replica learned their numbers from its first segment, and
fetched them in a second round trip. Sending three segments to every new replica would triple the first copies of a raid of native viewers.
So only an HLS join asks for them, with a prefetch that follows the subscription without waiting for its answer. The
ordinary fetch still follows, and the source ignores it, so a source of an older version costs no timeout.
