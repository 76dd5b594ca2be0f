# What the size of the fleet costs a server

## Problem

A server among 1,200 had 3.3 times the connections and 1.6 times the CPU time of one among 120. The target for both is 1.2, and **it is still missed**. The changes below make a connection cheaper, and close none.

At [full size](where-the-time-goes.md) a server made about 800 writes a second to other nodes, most with a bare acknowledgement each. Of those, 56 were heartbeats of sessions, and 115 after the faults.
Reports and lookups had 21, and etcd 6. In its profile, reports took 2.3% and the comparison of a state file 0.5%.

An idle server makes 13 writes a second to directory nodes and 1.6 to etcd, and has about 140 voluntary context switches. An idle directory node with three servers makes 16 writes and has about 255.
Those are from one run of 9 servers with one stream, after the changes.

## Who the peers are

Simulated: the background of `full-scale-host-lost`, 40 s, as means over the servers. The report of `bitlark-lab sim` has these figures under `peers`. Each peer takes two connections.

| | Subscriptions | Sources | Peers |
|---|---|---|---|
| Between regions, 120 servers | 136 | 11 | 19 |
| Between regions, 1,200 servers | 178 | 26 | 48 |
| Inside regions, 120 servers | 18 | 10 | 12 |
| Inside regions, 1,200 servers | 20 | 18 | 32 |

At full size, 13 sources are the origins whose gateway the server is, one for each other region. I infer that most of the other 13 are [relays](backbone.md). Inside a region nearly every subscription has its own source.
These counts are bounded by the regions and by the server's replicas, and a tenth of the fleet is too small to reach the bounds. Partners, observers, arbiters and window fetches come on top.

## Changes

Measured on four shared cores: 24 servers in 4 regions, 240 streams and 2,000 viewers, with `--transport plain --segment-bytes 300 --coalesce-responses --warm-up 20s`, for 24 s.
Old and new ran in turn. Writes are those of all servers in a second. Other changes lie between the first row and the next two.

| Change | Figure | Before | After |
|---|---|---|---|
| Heartbeats for each peer, and one loop that checks all sessions | Heartbeats | 209, 211, 211 | 116, 122, 119 |
| | Transport, ms of CPU time a second | 107, 101, 95 | 87, 91, 90 |
| An answer shares the write of another session (4abfdc3f; undone) | Heartbeats | 78, 82, 88 | 65, 67, 62 |
| Static flow control windows for etcd | Writes to etcd | 94, 92, 91 | 40, 39, 40 |
| | The same, of directory nodes | 67, 66, 67 | 29, 25, 28 |
| One comparison of the replicas for all directory nodes | `BenchmarkSample`, µs | 149, 169, 188 | 20, 16, 17 |
| The retained servers keep their memory | Reflection over 1,200 addresses | Twice a second | After a change of the servers |

The second and third change were measured together, but have separate counters. Their second run had 1,298 violations, while the machine's disk was full. All other runs had none.
The lab's profile of reports is too noisy to show the fourth change, and the last needs a large fleet. None of them has run at full size.

**Heartbeats.** Each session sent one in both directions every 4 s, even beside a busy session with the same peer. [The monitor](../internal/transport/peer/monitor.go) has the new rules. A lost peer's sessions end after 15 to 17 s,
instead of 15 to 19. At first an idle session had no heartbeat while its peer was heard on another one, and the loss of its connection [went unnoticed for up to 79 s](bug-lost-peer-connection-noticed-late.md).
Now it has one probe and one answer in about 7 s, and ends within 20 s. **That gives back part of the gain in the table,** whose runs were not repeated:

| | Heartbeats for each session | For each peer | With probes of idle sessions (now) |
|---|---|---|---|
| Heartbeats of four idle sessions in 280 s, virtual time | 560, calculated | 162 | 360 |
| The same of three idle sessions beside a busy one | 420, calculated | 30 | 240 |
| All writes a second between three servers after nine broadcasts; one run of 56 s | 30.3 (21 connections) | 24.6 (22) | 28.4 (20) |

The first figure of the last row is that of the previous release. An idle session costs 0.29 writes a second at both ends together, instead of 0.5. Sessions with messages cost no more than in the first table.

**etcd.** With a dynamic window, gRPC answers nearly every message with a ping. 100 reads made the client write 210 pings and answers to pings, and 104 with a static window at its own end alone.
An external etcd keeps that half.

## Wrong guesses

- **That an answer may travel on another session.** After simultaneous dials each direction has its own connection. When one was lost, the shared answers hid that from both ends.
  An independent, model-run test of the peer transport found 5 of 11 such sessions still open after 75 s, and up to 49 failed uploads. The change had saved under one write a second for each server.
- **That the goroutines and timers of a session were much of a message's cost.** The writer lost its select, its timer and its deadline, and a message two of its four allocations.
  `BenchmarkMessage` took 22.3, 22.6, 23.5, 26.3 and 25.6 µs before, and 27.0, 24.3, 26.3, 23.9 and 23.5 after: no gain beyond the noise. System calls are over half of it, so only fewer messages help.
- **That a symmetric hash would let two servers be each other's gateways.** It already is symmetric.
- **That an answer is due 3 s after the last write.** With a message every 2 s, half of the answers then found no write to share. An answer now waits for one whole check.

## Not built

| Option | Why not |
|---|---|
| No heartbeats between idle peers | A partition would end only some sessions, at one end. The first message after it would be lost, or wait for TCP's backoff |
| `TCP_USER_TIMEOUT` instead of answers | It sees no proxy that accepts bytes and drops them, and one lost keep-alive probe then closes the connection |
| Gateways by a server's index in its region, so that relays use the pairs of gateways | An estimated 30 peers between regions instead of 48. But each added server would move about a third of its region's gateways to cold connections |
| The same by the nearest hash on a ring | It is stable, but the busiest gateway would have an estimated three to four times the mean load |
| One connection after simultaneous dials | 11% of the holders' control sessions and 17% of the segment sessions have two: about four connections for each server |
| Keeping surplus sessions with a peer that is in use | It saves dials, and adds an estimated 30 connections |
| A directory's heartbeat as the reply to a report | It would save 7.5 of a server's 47 packets a second for reports, by calculation, and delay heartbeats |
| A cheaper planner | It has 16% of a directory node's time, and all directory nodes together have 3% of the servers' |

## What stands in the way

The pairs. Each source sends proofs twice a second, and Linux delays an acknowledgement by only 40 ms, so each of those messages costs two packets. Fewer pairs need fewer relays, which cost backbone capacity,
or fewer replicas at entry servers, which cost redirects.
