# Source changes kept a server's inbound link full

**Found by** an independent, model-run test of replication on real processes. A server copied four streams of 1.5 MB segments, 24 Mbit/s in all.
Its inbound link had 18 Mbit/s for 16 s, and then 40 Mbit/s. In the next 60 s it delivered 2 to 14 of 120 segments, and redirected all other requests.

**Cause.** A log of each arrival showed, in each 10 s of the collapse, 32 segments for 20 saves, and 3 to 7 source changes, all as `stalled`.
Of the 32, 14 to 22 came from a former source, 5 to 7 were still in the cache, and 25 to 29 were over 6 s old.

1. A late segment replaced its source, although the other source was behind the same link.
2. The former source kept its queue for 6 s, and the new one sent the same segments.
3. Those 6 s began when a segment was queued, which could be 7 s after its save. Parts never expired.
4. A socket took up to 4 MiB, which cannot be dropped. The recommended kernel settings allow 16 MiB.

**Fix.**

- The replicas of a server share which sources are late. A source whose bytes still arrive is not replaced by a late one. If several are late, and they are the majority,
  the server tries one unknown source in 2 s, and a fetch does not also read the window. After 10 s without a segment a replica moves in any case.
- A source drops the queue of a subscription that has ended. It drops a segment that has a successor, is 4.5 s old and has waited 1.5 s, with its parts unless the first has left. The answer to a fetch expires with the fetch.
- A segment connection keeps 1 MiB of unsent bytes in its socket (`TCP_NOTSENT_LOWAT`).

Each step includes those above it. The figures are the seconds from the end of the fault to the last redirect, one for each run, with up to six runs at once on four cores.

| Step | 18 Mbit/s for 16 s | 10 Mbit/s for 30 s |
|---|---|---|
| Before | Over 60 | Not run |
| Late sources are shared, an ended subscription's queue is dropped, and segments expire 6 s after their save | 7.3, 9.4 | 10.7 |
| Only a replica that has caught up shows a source to be on time, and segments expire after 4.5 s | 7.6, 7.7, 8.7 | 8.4, 14.8 |
| 1 MiB in the socket | 3.1, 4.4, 4.7, 7.0 | 4.6, 6.8, 8.5 |

At first any arriving bytes showed a source to be on time. Replicas then followed each trial: 32 changes in 20 s in virtual time, as many as without the rule.
[An earlier fix](bug-former-source-sends-expired-copies.md) rejected both counting bytes as progress and dropping an ended subscription's queue. The first now applies only if the alternative is late too, and that makes the second safe.

**Cost.** Silence and disconnection are handled as before. In six partitions of a source the longest delay of a segment was 0.37 to 0.84 s before, and 0.27 to 1.21 s after.
It depends on when a save falls in the 1.25 s of silence.
If most sources have full links of their own, a server finds a healthy one only at one trial in 2 s.
A segment above 1 MiB can need one more write where the congestion window is small. That CPU time was not measured.

**Still open.** While the link is too slow, the server keeps all streams late instead of some current. The directory can still move a replica then, which repeats up to 1 MiB.

**Tests.** `TestReplicasRecoverFromAFullInboundLink` and the others of `slowsources_test.go` and `expiry_test.go` in `internal/replica`, and `TestUnsentLimitAppliesToBothEndsOfItsProtocolOnly`.
