# Link emulation

## Problem

Join time is decided by round trips, slow start, and a joiner's share of a server link during a
segment burst. Loopback has none of these, the test kernel has no netem, and one machine cannot carry
1.5 MB segments for 60,000 viewers. The emulator must also span hosts and 3 million connections.

## Options

Only the chosen column was built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Where bytes wait | At the sender, until their arrival time | At the receiver, with timestamps: needs a shared clock and framing. In a proxy: doubles sockets and system calls |
| Who the peer is | A 15-byte preamble each way. The reply acts as the SYN-ACK, so a partitioned acceptor can make a dial hang by itself | An address table: cannot identify a client, and needs a partition told to every process |
| Fair sharing | Connections with the same rate limit form a class with one virtual time and one heap. An event costs O(classes + log n) | Recomputing every flow's rate: O(n) for each of thousands of events in a burst |
| Full-size charging | The body states its own real and full size after a marker | A global factor: would charge headers too, or need an HTTP parser |
| etcd peers | Peer URLs are Unix sockets relative to each member's working directory, so each member dials through its own proxy | A proxy at the advertised address only: the victim cannot cut the streams that it opens to other members |

The model applies each event at its own time, so a late timer delays a delivery but does not distort
the shares. Go timers fire up to 1 ms late, so chunks may leave 0.4 ms early. That centers the error,
and a write inside a region needs no timer.

Measured on one core of a loaded machine (`go test -bench . -cpu 1 ./internal/lab/linksim`): the
error of a one-way delay is +0.18 ms at p50 and +0.46 ms at p99. A request and its response cost 57 µs
for both ends together, with real sockets.

## Agreement with real TCP

Measured with `bitlark-lab validate-links` on 10 cores. Times are in ms; each cell lists three runs.
The busy server's viewers all fetch each segment at once, which fills its link for 0.96 s of every 2 s.

| Scenario | Links | p50 | Mean | p90 |
|---|---|---|---|---|
| Idle, no segmentation offload, 8 joins | emulated | 272, 273, 272 | 272, 272, 272 | 272, 273, 273 |
| | CUBIC | 276, 276, 275 | 289, 276, 275 | **381**, 278, 276 |
| | BBR | 283, 282, 283 | 283, 282, 282 | 284, 283, 283 |
| 1 Gbit/s, 80 viewers, 32 joins | emulated | 345, 345, 345 | 500, 499, 500 | 951, 952, 951 |
| | CUBIC | 351, 361, 361 | 526, 507, 511 | 1014, 959, 966 |
| 250 Mbit/s, 20 viewers, 32 joins | emulated | 372, 371, 372 | 519, 519, 519 | 995, 994, 995 |
| | BBR | 333, 332, 326 | 526, 513, 530 | 978, 981, 968 |

The closed-form floor is 268 ms. The emulated median and mean are within 6% of CUBIC and 14% of BBR.
One of 24 idle CUBIC joins took 381 ms, and the slowest busy one 1,242 ms against 1,058. The cause was
not traced. The model has no random component, so it understates the far tail of real TCP.

## What went wrong in the measurement

The first forwarder sent 28% of the packets of the busy scenario more than 2 ms late. Each step below
adds to the one before it.

| Change | Late packets, CUBIC |
|---|---|
| One system call for each 1,500-byte packet | 28% |
| Less garbage collection, or more Go threads (wrong guesses, not kept) | 33 to 35% |
| Segmentation offload on the TUN devices, and polling instead of a wake-up for each packet | 25% |
| Real-time priority for the forwarder threads | 17% |
| `tcp_min_tso_segs=8` | 0.04 to 1.2% |

The real-time priority was later replaced by a nice value of -20, because it stalled the forwarder for up to 0.8 s
([real-peer-comparison.md](real-peer-comparison.md)). The table of agreement above predates that change, so such a
stall may explain its two outliers.

Offload alone did little, because TCP sizes bursts by its pacing rate and sent about two packets at a
time. A third of the CPU time went to thread wake-ups. BBR ignores `tcp_min_tso_segs`, so at 1 Gbit/s
33 to 38% of its packets stay late. Those runs gave a p90 of 501, 814 and 1,013 ms against an emulated
951, and first suggested that BBR favors a joiner. At 250 Mbit/s, where the forwarder keeps time, the
difference vanished.
