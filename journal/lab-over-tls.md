# Measuring joins over TLS

## Problem

Every raid figure up to 1924d69 was for plain HTTP and the Go viewer. Audiences use HTTPS, mostly with HLS. The link
emulator finds a scaled body by a marker in the byte stream, which encryption hides.

## Charging encrypted bodies

| Option | Result |
|---|---|
| Add a round trip, without a handshake | Not built. It omits the handshake's CPU time, which is most of a join's cost |
| Decrypt in the emulator | Not built. It doubles the cryptography that is charged to servers |
| Only tell the emulator each body's size | Not built. A scaled response is one record, so its headers would arrive with its last byte |
| **The emulator wraps the plaintext writer** | One hook in the listener. Headers and each piece of a body get records of their own |

In one profile of `raid-click` at d65e9dc, the emulator had about 6% of the servers' CPU time. That leaves out its socket
calls, which a server makes anyway, and its timer's part of the 16% in Go's scheduler. Rounding arrivals to a coarser
grid would save wake-ups, but was not built: it adds error to joins, and would pass for a gain of the product.

## Against real TCP

`bitlark-lab validate-links`, CUBIC, 8 cores of a busy machine. Medians in ms, of three alternating runs. Idle runs have
8 joins and loaded ones 24.

| Join | Model's floor | Emulated | Real TCP |
|---|---|---|---|
| At the entry server, window 32 | 217 | 222, 221, 221 | 233, 234, 234 |
| The same with HLS | 258 | 263, 264, 264 | 279, 281, 280 |
| Redirected, window 32 | 278 | 286, 285, 284 | 299, 297, 299 |
| Redirected, window 10 | 309 | 317, 315, 316 | 325, 326, 325 |
| The same with HLS | 350 | 359, 359, 359 | 369, 369, 372 |
| Entry server of 1 Gbit/s, 80 unpaced viewers | | 271, 271, 270 | 286, 283, 284 |
| Its p90 | | 930, 930, 930 | 942, 950, 936 |

**Emulated joins are 8 to 17 ms too fast**, and a window of 32 gains 31 ms there against 27. The cause was not traced; the
model has no serialization within a slow-start round, and no receive window after the first. It was left, because every
policy and the simulator share it.

## The start

The start is **f3c8bc6**: the product of 1924d69 under this lab. Measured: `raid-click`, scale 0.005, 1,500-byte segments,
`--entry directories --warm-up 28s`, seeds 1, 2 and 3, on 14 cores (18 with HLS). The HLS players are those of 0632402, with
`--node-executable`. No run violated a promise.

| Viewers | Window | Raid join p50 | p99 | p99.9 | Spilled joins |
|---|---|---|---|---|---|
| Go | 10 | 316, 315, 314 | 358, 340, 343 | 1,408, 346, 1,404 | 45, 0, 27 |
| Go | 32 | 284, 284, 284 | 321, 316, 327 | 1,220, 322, 1,235 | 44, 0, 27 |
| HLS | 10 | 358, 356, 355 | 1,693, 401, 1,691 | 1,698, 1,691, 1,694 | 85, 34, 85 |
| HLS | 32 | 325, 324, 325 | 1,506, 404, 1,506 | 1,510, 1,506, 1,512 | 88, 32, 84 |

The values above 1 s are spills, and an effect of the scale: six servers leave Tokyo one, which fills. Compare tails at a
larger scale.

A stock player reloads every 2 s, so its lag from the encoder was 2.4 s at p99. No server can bring that to 1.5 s.

## Failures

- **The first TLS run collapsed in its warm-up**, with 32,149 violations. It still admitted 2,000 viewers a second, each
  with two handshakes, on 8 cores. The ramp is now 400 a second, or 40 s at most.
- **HLS on 8 cores** gave medians of 431 and 615 ms. The stages showed the machine: TCP handshakes took 108 ms, not 41.
- **Spilled HLS joins seemed 292 ms above their floor.** The floor lacked their two playlists.
- **One certificate for all hosts** stopped working when nodes began to check that theirs names their URL. Hosts now derive
  a common authority from the secret.

## Limiting CPU time

A control group needs privileges, outlives a killed lab, and takes the nodes out of the group in which a supervisor has put
them. Affinity has whole cores only. So `cpu_limit` stops the nodes with a signal when their quota is used. The quota is
common to a host's nodes, because one time slice is seconds of a nearly idle node's own quota, which would make it a pause.
A share of 0.33 measured 0.32 in one run at scale 0.001.

## Size of a host's result

A synthetic result of one of 256 hosts in `full-scale-host-lost.yaml`, without violations, has 106 kB: 41 for three fault
snapshots, 20 for joins by server and stage, and 14 each for histograms and the history. Joins are kept in latency buckets of
1%. Keeping each worker's slowest joins instead would lose the case of interest, in which one host has the whole tail.
