# The join and CPU targets that were still missed

## Problem

After [the raid reached its floor](raid-at-the-floor.md), HLS joins, background joins, exact joins, the comparison with HAProxy and a server's CPU time still missed their targets.
Figures are measured on 32-core AMD EPYC virtual machines, and times are in ms. Other tenants took up to 10 cores in some series, which is stated as *stolen*.

## HLS joins

`raid-click --hls-share 1` at scale 0.02, cut to 17 s. The floor is 248.

**The lab's extra workers were a wrong suspect.** Alternating runs had a raid p99 of 604, 320 and 461 before `d7cd317e`, two of them invalid, and 318, 367 and 374 at `56604d12`.
The background had 698 to 1,061 against 434 to 492. The second run of `56604d12` reported 2 violations, whose text was not kept.

The slowest joins clustered on single servers, and all their stages grew. `GODEBUG=gctrace=1` showed a collection every 2 s, which took 40 to 100 on the one processor of a lightly loaded server.
A late probe could not help, because `runtime.GOMAXPROCS` waits for the end of a collection.

| Variant, at scale 0.004 on 6 cores of a busy host | Raid p99 | Server's µs a delivery |
|---|---|---|
| Unchanged | 358, 358 | 341, 343 |
| Never fewer than two processors | 290, 300 | 373, 385 |
| **Sessions share their list of segments, and the server adds processors before a collection** | 304 | 330 |
| The shared list, and one processor only below 0.5 cores | 342 | 372 |

Two more runs, of the shared list alone and of all three changes, overlapped another benchmark and had 676 and 570. So the list's own gain is known only as a collection every 3 s instead of 2.

At scale 0.02 the chosen variant had 278 with nothing stolen, and 461 and 552 with about 4 cores stolen. A threshold of 0.45 cores on top of it had 353, 456 and 1,343 with 0.1, 0.9 and 7.6 stolen, and cost a tenth more CPU time.
The run takes 22 of the 32 virtual cores at its peak, so its p99 follows the host.

**A region's first player waited twice.** The directory's command copied the newest segment during the redirect, but the two before it were requested only when the player arrived, 62 later.
The command now names them. The background p99 was 422 in the one quiet run before, and 402, 374 and 411 after it, with other seeds. Those runs had a raid p99 of 343, 284 and 297.

## Background joins

A region's first viewer needs 207 and a round trip to the nearer holder, which is up to 143 here. The request names the stream only after the handshakes, so no copy can start sooner.

The slowest 1% also spent 66 to 120 on connecting, where a redirected join needs 41. I suspected the load worker, whose collections start 4 to 10 MB below its memory limit, on two processors.
`9640869c` starts it at 90% of the limit, on all processors. At scale 0.02, 3 to 10 cores were stolen in all six runs. The three without HLS had a raid p99 of 457 (invalid), 245 and 348, and a background p99 of 345 to 420.
With HLS they had 1,363 and 1,888, both invalid, and 518. The second dropped 5 viewers.

In one pair of HLS runs at scale 0.002 a collection took 21 to 30 instead of 46 to 68, but the raid's p99 was 278 against 271, and the background's 320 against 270. **It showed no gain, and is reverted.** The slow connects are not traced.

## Exact joins

One run had a p50 of 343 and a p99 of 374. The target of 350 equals the floor of a join that asks: 207 and the round trip of 143. Nothing was built.

| Option | Why not |
|---|---|
| Leases | They reach 220, but a clock would then grant the right to answer. An exact join is the one that stays right after a virtual machine has paused with all its clocks |
| Subscribing to the owner while queries are frequent | Calculated: about 357, because a named segment would no longer pass the backup. It needs the dearer link |
| Sending at once unless a segment is due | It lowers the median, and leaves the p99 |

## HAProxy over nginx

`peer-raid --raids 3 --congestion-control bbr --initial-window 64`, seeds 21 to 23, four variants at once on 8 cores each. It now prints the stages of the slowest 2%. The variants were temporary edits of `e15fce18`.

| Variant | Join p99 | Slowest 2%: redirect | Headers | Body |
|---|---|---|---|---|
| The peer | 334 (CPU time stolen), 261, 269 | 0 to 1 | 50 to 210 | 158 to 170 |
| Unchanged, twice | 290, 288, 332; 276, 294, 298 | 0 to 30 | 42 to 65 | 157 to 237 |
| `tcp_notsent_lowat` of 64 KiB | 294, 306, 293 | 23 to 61 | 24 to 34 | 180 to 189 |
| Of 16 KiB | 281, 307, 307 | 7 to 45 | 23 to 26 | 189 to 239 |
| A fan-out of 2 | 308, 305, 305 | 23 to 61 | 31 to 49 | 166 to 186 |
| That, and 64 KiB | 264, 316, 291 | 3 to 36 | 33 to 43 | 164 to 227 |
| 64 KiB, and bursts paced at 65% | 297, 298, 298 | 13 to 45 | 24 to 39 | 165 to 210 |

A granted body waits in its socket for the viewer's link, so the scheduler's pause for a copy comes up to 100 too late. A limit of unsent bytes cures that, and the wait for a first copy nearly disappears.
**The p99 stays,** because about 1% of the joins meet a full entry server in a raid's last seconds, and a redirected join takes about 295. The peer has no admission. No variant was kept.

To win, a full server must serve a first segment for a slot that another has reserved, with the limit of unsent bytes beside it. That was not built.

## Hedged dials

The command of [joins with packet loss](earlier-figures.md#real-tcp) at 1%, with 600 joins in 40 s on 6 cores, alternating: a p99 of 402 and 408 with the hedge, and 464 and 478 without.
The Go viewer's second attempt, after 200, already avoids the kernel's second.

## One server

Shares of the busy samples in one profile of `mix` each, on five cores of a Zen 5. The first includes 3% for the process's exit, and the second ends with the server's saturation.

| Part, % | CUBIC | BBR |
|---|---|---|
| Software interrupts: acknowledgements, and with BBR the pacing timers | 32 | 54 |
| Sending in the kernel | 18 | 13 |
| AES-GCM | 21 | 10 |
| Copies in the process | 6 | 4 |
| Log, hashes, collections and Go's scheduler | 7 | 3 |

The first three are 71% with CUBIC, and the product cannot reduce them without its own cryptography. With BBR, 18% is the one call that enables interrupts again, apparently after the timer has been reprogrammed, which leaves the virtual machine.

On a Zen 3 with six cores, in turn. CPU time was stolen during the first two rounds.

| Busy cores with CUBIC | | | |
|---|---|---|---|
| `61c0118` | 4.17 | 4.00 | 3.48 |
| `9640869c` | 3.44 | 3.59 | 3.27 |
| Batches of 31 records | 5.15 | 3.62 | 3.38 |

The earlier ratio of 1.04 did not recur: these are 0.83, 0.90 and 0.94, without a further change to this path. Larger batches had seemed to gain a tenth (2.82, 3.53, 3.16 against 3.81, 3.51, 3.46) while two benchmarks shared a machine. They gain nothing.
In that shared series, two of three runs of `61c0118` failed.

**With BBR both commits saturate eight cores,** in two runs each; a third of each failed. With `--burst-packets 19` the new one needs 4.9 and 5.3, and one run failed. So the cost is about 25 µs for each paced burst.
A veth pair overstates the difference, since CUBIC sends a whole batch there at once, where a real path releases each burst with an acknowledgement. A prototype behind a delay line had 1.1 times CUBIC's CPU time.

| Option | Why not |
|---|---|
| The `fq` qdisc, which has one timer for all sockets | These kernels lack it, so it is untested |
| A higher `tcp_tso_rtt_log`, for bursts like those of 19 packets | Its effect on shallow queues was not measured |
| CUBIC for viewers within 2 ms, as between servers | It would change this benchmark's figure, and no real viewer's |

## Not done

The link model's p90 on a saturated link is still 900, against 500 on real TCP. `raid-after-shortage` was not repeated.
