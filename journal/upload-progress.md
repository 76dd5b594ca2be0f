# When the publisher gives an upload up

## Problem

With 10 s segments of 6 Mbit/s on an 8 Mbit/s uplink, `bitlark publish` reported "0 segments saved, 7 dropped" while
viewers received some of them. Progress meant a read of the body by the transport. After the last read, the socket still
held seconds of data, so the publisher sent up to two more copies over the same uplink, and ended each attempt 5 s after its
last read (last in 1924d69). The same timeout made a slow cluster slower.

## Options

| Option | Consequence |
|---|---|
| Scale the timeouts with the segment's size | Guesses the link's rate, and delays the failover from a paused owner. Not built |
| `TCP_NOTSENT_LOWAT` | Reads follow the link, but the bytes in a router's queue stay hidden. Not built |
| **Ask the kernel what the peer has acknowledged** | Measures the link. Needs Linux or macOS, and cannot see into a proxy |
| **Never end the oldest attempt before the segment's deadline** | Covers proxies, other systems and busy nodes. A dead node occupies one of the two attempts |

The last two are combined. On Linux the counter is `tcpi_delivered`, not the length of the send queue, because that stands
still during the recovery from a loss.

| Case | Before | After |
|---|---|---|
| Seven segments of 10 s over `tbf` at 8 Mbit/s, with a send buffer of 8 MiB (measured, one run) | 0 saved | 7 |
| The same with the kernel's default buffer | 7 saved | 7 |
| Ten segments of 2 s at 4 Mbit/s (measured, one run) | 9 saved | 10 |
| Every node answers after 8 s (virtual time) | Dropped after 9 requests | Saved, at most 3 |
| Every node answers after 14 s (virtual time) | Dropped after 9 requests | Saved, at most 4 |
| Every node answers 503 for 15 s (virtual time) | 27 requests | At most 14 |
| A body that needs 10 s, begun 14 s after its segment ended (virtual time) | Dropped after 5 s | Saved |

The cost: with several silent nodes at the head of the list, the third is tried after 3.5 s instead of 2 s, and the
fourth after 8.5 s instead of 5 s. The second, which is the backup of a paused owner, is tried as early as before.

A segment that was sent whole and not acknowledged may be saved. It is counted as unconfirmed, not as dropped.
