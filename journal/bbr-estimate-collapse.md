# Saves that stall on a path with little loss

## Problem

The first [run with power failures](scale-after-the-redesign.md#power-failures-with-full-size-segments) lost nothing, but had 50 violations of time bounds. In 45 of them a part of the stream with renditions took 2 to 5 s,
in three episodes in which no fault touched its servers. Each began with one save of about 2.3 s, and the next ones took 1.0, 0.7 and 0.5 s. No test on one machine had shown this, because only viewers' links lose packets there.

## Wrong guesses

- A disk stall at the server that all three episodes shared. Its other stream kept saving in 0.2 s.
- Saves that overtake each other on the four connections of a pair. A stream uses one, and has one entry in flight.
- A rendition that waits for another. The entries were as large as the rules allow.

## Causes

`ss -ti` on every host, ten times a second, showed two.

1. **BBR's estimate collapses.** One packet at the end of a burst was lost. With its retransmission, the estimate of the connection fell from 37 to 2.1 Mbit/s, and in another case to 0.7.
   Our reading: BBR ignores low samples while the sender has no data, so its maximum of ten round trips has long expired, and the first sample that it does not ignore replaces that.
   It then gains at most 25% in a round trip. The connection stayed under 10 Mbit/s for over 3 s.
2. **A new connection is limited by its receive window.** With the default buffer of 128 KiB and packets of 9,000 bytes, the window stayed near 80 KB for the first round trips. BBR ended its startup at 7 Mbit/s,
   and a first segment took 1.7 s. Whether packets of 1,500 bytes have this effect was not measured.

## Options

Measured on nine hosts in three regions, 100 ms apart with 0.1% loss and no fault, one run each on the same hosts: `blackbox record --parts --bitrate-bps 6000000 --viewers 6 --raid-viewers 4 --seed 4301`.
Times are in seconds. The longest save includes the opening of the broadcast.

| | Duration | Violations | Save of a rendition's part: p99; longest | Slowest 1.1 s of a backlogged connection, Mbit/s |
|---|---|---|---|---|
| 9424fe2 | 140 | 52 | 3.47; 5.43 | 0.7 |
| Restart BBR when its estimate is under a third of its peak | 280 | 7 | 1.00; 1.94 | 5.5 |
| **And a default receive buffer of 2 MiB** | 200 | **0** | 0.58; 1.59 | 7.2 |

- The restart selects Reno and then BBR again, which begins a new startup from the current window. It costs one `getsockopt` before each write of 8 KiB or more, on sockets with BBR only.
  Viewers' and the Go publisher's sockets have it too, because they send the same bursts. Their gain was not measured apart.
- CUBIC is [slower than playback](congestion-control.md) on this path. Linux has no lower bound for BBR's pacing rate, and a new connection for each collapse would cost two more round trips.
- `SO_RCVBUF` on the peer sockets alone would end their autotuning, and is capped at 208 KiB on a host without our settings. So the buffer is in `deploy/90-bitlark.conf`.
  A client that sends without being read can now occupy 2 MiB instead of 128 KiB, within the kernel's total of `tcp_mem`.
- An estimate that falls by less than two thirds still recovers slowly. A smaller factor would restart BBR on links whose rate really varies, and was not tried.
