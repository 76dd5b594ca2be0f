# One CPU queue, and the limit of a shortage

## Problem

[Four mechanisms](cpu-backlog.md) ordered CPU work: permits for each stream's wake-ups, a count of runnable grants, a backlog of woken requests, and a delay
of handshakes. A delivery woke for its request, its segment and its grant. A third of the CPU gave 7 to 10% of the deliveries, and 2.1 new connections a viewer.

Figures are measured with `raid-after-shortage` at scale 0.005 over TLS, cut to 22 to 32 s, and are **one run each** unless several are listed. "8 cores" were part of
a busy host and also ran the load generator, which was late in about half of those runs. "32 cores" were idle. Runs of one build differ by up to 10 points.

## Decision

The egress scheduler parks a poll. A new segment moves the stream's polls into the link's queue without waking them, and each wakes with its grant and then
chooses its segment (6de1250). One timer serves all holds. After 16 wake-ups the rest wait in `idle.Queue` for an idle processor, as handshakes do.

A poll that might not use a grant wakes without one: a first body, a slow link, a viewer beyond its rate, an announced raid, and a second request of one slot.
Otherwise a replayed token could use up link time.

| Server µs a delivery: plain, scale 0.002, both versions at once | Three runs |
|---|---|
| 873ff69 | 333, 328, 298 |
| 6de1250 | 319, 320, 289 |

That is 3%, where the [prototype](delivery-cost.md#viewers-without-goroutines) had saved 20%. The code is no shorter either: about 680 lines with the interim response,
against 610. Its real gain is that a wait no longer needs a goroutine.

## The loops that remained

| Loop | Change | Cores | Deliveries, % | Connections a viewer |
|---|---|---|---|---|
| | The queue alone, under `perf` | 8 | 16, 15 | 2.1, 2.0 |
| Accepting connections that get no handshake took 14% | Accepts wait for the handshakes' turn (6846c84), under `perf`; without it | 8 | 22; 29 | 1.8; 2.0 |
| | The viewer no longer suspends its timeouts (35002cf) | 8 | 20 | 4.3 |
| A silent server makes its viewers dial | `102 Processing` for a late poll, in the batches of 16 (7a1fc40) | 8; 32 | 24; 10, 14 | 3.0; 3.3, 3.1 |
| Those 102s were up to 8 s late | They wait for no processor (771724a), and replace 204s (b0fd1b6) | 8; 32 | 21, 23; 5, 8, 7 | 1.8, 1.9; 2.6, 3.1, 2.9 |
| Slow uploads and old proofs caused hedged lookups, probes and source changes: 12% | Fewer while saturated (4d623c7, 5b82dfc), alternating with the row above | 8; 32 | 18, 27, 21; 6, 10, 11 | 1.7, 1.6, 1.8; 3.0, 2.6, 2.8 |

An earlier attempt to delay accepts had gained nothing, because the emulated listener accepted every socket by itself.

Prompt 102s are a trade-off. On 32 cores they still come too late, and they take time from saves. They stay for milder shortages: with half of the CPU on 8 cores, the
fleet delivered 58 to 74% with 0.1 to 0.6 new connections a viewer in four runs. That was not run without them. nginx 1.31 as a proxy took a 102 for the final response, so only direct HTTPS gets one.

## Why a third of the CPU does not give a quarter of the deliveries

With 300 viewers instead of 13,000, the same fleet uses 0.9 cores instead of 2.15. **Saves, copies, proofs, etcd and directory nodes thus need 42% of the normal
CPU time, which is more than the quota.** They get cheaper in batches, but they come first, because a save never waits for a viewer. Uploads still take 8 s at p99.
A reserved share for deliveries would delay saves further, so promise 6 stays and the target is missed. A cheaper delivery makes it harder, since it lowers the quota.
The lab's segments have 1,500 bytes. With full-size ones, deliveries would be a far larger part; that was not measured.

## The `cpu_limit` event

It grants the stated share: 32 to 36% in every run. Two properties make it harsher than its description suggests, and both were left as they are.

- The quota is common. Directory nodes and etcd normally have a sixth of it, and took up to 44% once viewers dialed them. With one quota for each node (not committed:
  call `limitCPU` once for each), 8 cores gave 41, 40 and 37% of the deliveries and 1.1, 1.0 and 1.1 connections at dcd598f. Alternating runs with
  the common quota gave 16, 32 and 21%, and 2.1, 1.4 and 1.6.
- The nodes run together and are then stopped: for about 20 ms in 130 on 8 cores, and for less on 32. Each hop of a save waits for at least one such period. Traced hops took 0.1 to 2.5 s.

## After a shortage or a restart

Broadcasters then save their backlogs at once, and the links are full for about 8 s.

| Finding | Change | Result |
|---|---|---|
| Bodies with earlier deadlines kept a response waiting for 2.3 s after its headers | It precedes those that have not begun (ad94ce1, bc416a2) | Violations in `restart-all` at scale 0.002, cut to 45 s: 72, 2 before; 5, 0 after |
| After the jump in numbers, no segment counted as the successor, so a viewer got the newest | The first one after the jump does (f5c5fa9) | 0, 0 |
| In the raid's slow runs (p99 407 to 668 ms), nearly all of the slowest joins were on the only server of one region, and their bodies took 345 to 621 ms. We infer that overdue bodies, which start whatever the load, oversubscribed its link | The first row, whose second commit also stops a pause of the grants from delaying such bodies | 246 to 256 ms in the next six runs on 32 cores |

## What failed

- **Fewer threads in a shortage** (d825e11, removed by fd57d2b). An execution trace showed saves waiting for locks whose holders had no core. With `GOMAXPROCS` lowered
  to the cores received, saves flowed (143 `stale-replica` refusals instead of thousands), but a server then got no more of the common quota than a directory
  node: 13% of the deliveries and 1.5 connections, against 27% and 2.1.
- **Starting overdue bodies at the link's rate.** It would protect joins, but `TestFullServerSendsEveryOwedSegmentOfABacklog` showed late segments. Not committed.
- **Real-time priority for the process that enforces the quota.** I suspected that its delays caused the stalls of over 1 s. They remained: 14% against 16%.

## Open

- A shortage still causes a few takeovers: 0 in nine runs, and 6 and 18 in two. Ingest suspends them only at a queue delay of 100 ms.
- After a restart on saturated cores, broadcasters compete with all viewers for handshakes, and some lose segments. They would need a listener of their own.
- With all nodes on two cores, `restart-all` recovered in 32 s at 60 to 70% CPU (one run, scale 0.004), and not at all at 80 to 90%. There, the refusals of displaced viewers
  began about 30 s after the servers had started, which is a token's lifetime. One run had 93,000 refusals for capacity while no link was over a third reserved. A longer
  acceptance of old tokens after a start is the first thing to try. A repair reservation at its limit of 70% would look similar, and was not ruled out. [mass-resume.md](mass-resume.md) continues.
- One run with HLS viewers (scale 0.003, a late load generator) gave 15% of the deliveries and a raid join p99 of 462 ms. One viewer got a 404, which was not traced.
- Several runs on 8 cores with a late load generator had violations, 326 in the last one (bc416a2), after the shortage's excuse had ended.
