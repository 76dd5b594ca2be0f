# Congestion control

## Problem

With 1% packet loss a join's p99 on real TCP was over 2.5 s, and later segments took longer than they play. Servers used the host's
default, which is CUBIC on every distribution, with an initial window of 32.

## CUBIC and BBR

`go test ./internal/lab/realnet -run - -bench CongestionControl -benchtime 1x`: bare TCP through the forwarder, 1.5 MB from a request to the
last byte, in ms. CUBIC has a window of 32, and BBR (version 1, Linux 7.3) one of 64. **One run** of 44 s for each cell, three at a time on two cores of a busy
Zen 5 virtual machine, with 0.3 to 3.8% of late packets. A row has about 240 later segments, but the shared links have only 20.

| Path | Loss | First, p50: CUBIC; BBR | Later, CUBIC: p50; p99 | BBR |
|---|---|---|---|---|
| 100 Mbit/s, 20 ms | 0 | 180; 171 | 141; 151 | 141; 364 |
| | 0.1% | 181; 174 | 476; 996 | 142; 397 |
| | 1% | 1,114; 207 | 2,156; 3,166 | 157; 398 |
| The same with a queue of 5 ms | 0 | 204; 187 | 514; 585 | 142; 368 |
| 20 Mbit/s, 60 ms | 0 | 732; 726 | 661; 668 | 665; 973 |
| | 0.1% | 733; 726 | 1,384; 2,840 | 667; 970 |
| | 1% | 1,639; 784 | 5,922; 8,456 | 700; 1,023 |
| The same with a queue of 15 ms | 0 | 1,988; 745 | 1,863; 2,276 | 664; 968 |
| 7.5 Mbit/s, 60 ms | 0 | 1,675; 1,660 | 1,661; 1,665 | 1,661; 1,949 |
| 20 Mbit/s shared with a CUBIC download, queue of 20 ms | 0 | 2,109; 893 | 1,456; 2,261 | 730; 957 |
| Queue of 100 ms | 0 | 2,557; 1,785 | 1,594; 2,246 | 1,229; 3,736 |
| Queue of 400 ms | 0 | 1,864; 2,519 | 1,906; 2,140 | **2,635; 7,520** |
| 1 Gbit/s, 1 ms, four segments a second | 0 | 16; 15 | 14; 21 | 14; **182** |
| 1 Gbit/s, 150 ms, one a second | 0 | 905; 927 | 164; 305 | **231**; 262 |
| | 0.01% | 904; 927 | 167; 767 | 231; 622 |
| | 0.1% | 906; 984 | **2,265; 5,881** | 358; 467 |

What BBR costs:

- **Its probe of the round trip.** Every 10 s it keeps four packets in flight for 200 ms and one round trip. That delays a segment by 220 to 300 ms: under a tenth
  of them on the fast link, and over a tenth on a link that is busy for most of the time. It alone sets the p99 of later segments. The kernel has no setting for it.
- **A deep queue that a CUBIC download fills.** BBR keeps the round trip of the empty queue, so its window is too small, and the viewer falls behind. CUBIC just keeps up there.
- **The competitor in a shallow queue** gets 8.7 Mbit/s instead of 13.8.
- **Overflows of a shallow queue:** 1.6 to 1.7 times CUBIC's, which still takes longer.

## Decision

| Sender | Choice | Reason |
|---|---|---|
| Server to viewer | BBR, on the listener | Random loss is common, and CUBIC then fails outright. The deep shared queue is the price |
| Server to server, and the Go publisher | BBR from a round trip of 2 ms | CUBIC is slower than playback at 0.1% loss on the long path, and near it on the slow uplink. Without loss, a copy across 150 ms pays 67 ms, because BBR paces at the rate that one segment has shown |
| The same inside a site | The host's default | The probe raises the p99 from 21 to 182 ms, and CUBIC recovers within milliseconds |

The rule reads the handshake's round trip from the socket. Comparing regions would not cover publishers and ingresses, which know none.
I had expected BBR to win everywhere between servers, and to lose against CUBIC in shallow queues. Both guesses were wrong.

A kernel may lack the module, and only a privileged process loads one. So the server's unit requests `modprobe@tcp_bbr.service`, and the server warns and continues without it.
Setting the host's default would have been shorter, but it changes every other program, and the links inside a site.

## The rules that read the socket

The egress scheduler reads nothing from it. The slow-link rules read the acknowledged bytes and the busy time of one body, so a probe makes an adequate link
look up to 300 ms slower. Their margin is the path allowance of 400 ms. `peer-raid --client-mbps N` checks it with 6 Mbit/s streams, two servers and 30 viewers, one run each:

| Link | Algorithm | Later segment: p50; p99 | Lag: p50; p99 | Skipped, of about 400 |
|---|---|---|---|---|
| 6.3 Mbit/s | CUBIC | 1,917; 1,938 | 2,016; 3,782 | 0 |
| | BBR | 1,930; 2,110 | 2,496; 3,808 | 0 |
| 7 Mbit/s | CUBIC | 1,728; 1,752 | 1,803; 3,206 | 0 |
| | BBR | 1,739; 1,934 | 1,813; 3,221 | 0 |

The probe takes 2 to 3% of a link that is always busy (calculated), so such a link needs that much more than the bitrate.

## The tail of a join at 1% loss

With BBR alone the p99 was about 500 ms. Traces of 600 joins had three causes:

- A lone unacknowledged packet of the server, for which Linux adds its minimum timeout of 200 ms to the probe.
- The same in the client's handshake, which no server can change. It hits about 1% of joins.
- BBR leaves its start at 30 to 45 Mbit/s, because losses and the client's small receive window hide the link's rate for three rounds. Restarting BBR in mid-body might help; I did not try it.

`peer-raid --leave-after-join` as in [performance](earlier-figures.md#real-tcp), 700 joins in each of three runs, Zen 3, under 1% of late packets:

| Variant | Join p99 |
|---|---|
| BBR and a window of 64 | 504, 491, 493 |
| **With `TCP_RTO_MIN_US` of 50 ms** | **428, 442, 390** |
| Also delaying the acknowledgement of a ClientHello's first packet, so that the client probes sooner (`935952ba`) | 442, 435, 462 |

The last gained nothing and is removed. On two busy cores with 5% of late packets, the second had 470 to 489 against 480 and 512.
The forwarder cuts lost packets from the end of a burst, so it overstates the first cause. The shorter timeout was not tested on a link with jitter, where it causes needless retransmissions.

## CPU

In `tls-cadence` on a Zen 3, a core sends 8.2 Gbit/s (7.2-8.4) with CUBIC and 6.1 (5.6-7.0) with BBR, in three alternating runs. nginx has 3.9 with both.
