# One retry policy for the viewer

## Problem

At 1924d69 the Go viewer kept the 6 s bound through a failure of its own server on any link. Each case that a check found got one
more timing rule ([viewer-deadlines.md](viewer-deadlines.md), [overload-recovery.md](overload-recovery.md)). The viewer had 1,171 lines and 32
tuning constants, and the simulator ran none of them. Measured at that commit:

| Case | Result |
|---|---|
| A third of the CPU for 8 s, 7,600 viewers | 71,000 connections to directory nodes; deliveries fell from 3,700/s to 15 |
| A raid meets a paused server; directory node; region | Joins took 3.97 s; 0.97 s; 2.5 s |

So it reconnected too early when nodes were slow, and too late when they were dead. A deadline cannot tell the two apart. A
handshake can: it costs a running node under a millisecond, and a paused node never completes one.

## Decision

`internal/delivery/retry` is a state machine, which the client and the simulator share.
[docs/go-client.md](../internal/delivery/retry/doc.go) has its rules. This entry describes its first version, up to d88aed5.
[retry-budget.md](retry-budget.md) has the second.

**The promise is weaker, deliberately.** After its server fails, the viewer keeps the 6 s only on a link of at least twice the bitrate,
and if nothing outstanding was over 2 s old. Otherwise it has another server's headers or a refusal within 4 s of its last byte.

## Removed mechanisms

Commit 1924d69 has each of them, and e02d5a8 removes them.

| Mechanism | File in `client/` | Why it lost | Now |
|---|---|---|---|
| The deadline D, the cutoff and the "last resume", from five fields of `Bitlark-Deadline` | `deadline.go` | In a shortage all viewers reach their cutoffs together, and each closes a working connection | One body timeout from the server |
| `Bitlark-Wait` | `deadline.go`, `poll.go` | It only fitted a hold into the cutoff | A server does not hold a resume |
| `reload`, and the exemption of slow first bodies | `watchdog.go` | They took 750 ms of silence for a failure, and left a first body without a deadline | The same rule for every body |
| Up to eight concurrent lookups, as little as 50 ms apart | `lookup.go` | Most of the 71,000 connections | Two attempts, and a budget of three |
| Every resume through a directory node | `poll.go` | Two handshakes, one of them on the scarcest nodes | Standby servers |
| Stall memory, doubled timeouts, and a backoff of up to 60 s | `timeouts.go` | It detected congestion only after three reconnects by each viewer, and then delayed recovery by up to a minute | The slow request stays open; a backoff of at most 4 s |
| `hops=3` from the client, and six retries at a stale server | `congestion.go` | It depended on that detection | The server knows when it lacks CPU; the viewer asks it once more |
| The rotation's memory of the last responder | `rotation.go` | Entry lists and standbys name another region | A fixed order |

## What was wrong at first

- **A completed handshake cancelled the other attempt.** On paper that livelocks a spill: the redirect to a distant server is overdue, the
  second entry completes its handshake first, cancels it, and redirects there again. It now cancels only a newer attempt.
- **A second slow node led to a third after 2.9 s.** With nodes that need 5 s for each response, the third attempt replaced the one that
  was nearest to its answer, and a join of 10 s took 17.9 s (virtual time). A running node now gets twice the timeout while another attempt is overdue.
- **Cancelling a request does not cancel its handshake in `http.Transport`,** which detaches the dial for later use. "Two attempts" would have left
  any number of handshakes queued at a slow node. `NewViewerTransport` binds them to the request.
- **Without TLS nothing shows that a node runs** before its response, so a plain join or resume is overdue after 400 ms. A first copy
  from another continent can take longer, and then costs a second request.
- **The abandoned body's measurement was stored after the next request had started.** Each read stores it now.

- **Earlier refusals had spent the budget when a body was lost,** so a slow viewer backed off for up to 3.7 s with 1 s left. Headers now restore it.
- **The repeat after a lost body restarted the 2.9 s** at a server that had paused. It now has the short timeouts of a resume.
- **200 ms was too short after a distant standby's redirect.** The next attempt replaced that resume: 18 late segments, and a resume p99 of 12.6 s
  in a paused region. No timeout is now below the duration of the redirect: 0, and 5.4 s.

## A shortage

Measured with `raid-after-shortage` at scale 0.005, with its counts and capacities at about 60%: 7,600 TLS viewers and six servers on 8 cores.
Each figure is one run. In all of them the load generator fell 54 to 506 ms behind at p99, so the lab marks them invalid.

| Policy | New connections for each viewer | Deliveries | Deliveries recover in | Skipped segments |
|---|---|---|---|---|
| The third attempt keeps the open connection (3c1e350) | 4.23 | 10% | 4 s | 16,194 |
| **Also suspends timeouts for 5 to 10 s** (3eb62fa) | 1.90, 1.91 | 12%, 16% | 2 s, 1 s | 7,767, 4,689 |
| Suspends them after the first standby (not committed: call `suspectOverload` when a poll is overdue) | 1.03 | 13% | 1 s | 6,989 |

**One connection for each viewer and the 4 s bound cannot both hold.** After 3.1 s of silence from its server and its standby, a viewer cannot tell
a starved cluster from a paused region. The bound needs the second standby then. The last row gains no deliveries, so the bound stays.

In a milder shortage (24 servers, 4,000 viewers, about 88% of the deliveries) a third attempt that always replaced the older opened
0.16 connections for each viewer, and one that kept the open connection 0.05.

The suspension has a price: a server that pauses during it is noticed only when it ends.

## Faults

Measured at 179a5f2 with 24 servers, 4,000 viewers and a raid of 1,500 over TLS, one run each.

| Fault | Raid join p99; p99.9 | Time until the viewer leaves the silent nodes | Resume p99 |
|---|---|---|---|
| A server and a directory node pause | 425; 489 ms | 200 ms | 2.9 s |
| One of three regions pauses | 2,162; 2,611 ms | 400 ms | 5.4 s |

In the second case the slowest joins then spend about 840 ms on handshakes and redirects in distant regions, and 820 ms on the body.

## Announced raids

The viewer has no timer for a raid. It switches after a response with `Bitlark-Raid-Delay: 0`. A timer would interrupt a poll, which costs
every viewer a handshake in the same instant, and it could fire after a cancellation. For the same reason there is no spare connection: it would
save 41 ms (calculated) on an unannounced switch, and double the servers' connections.
