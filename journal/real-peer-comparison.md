# A raid against HAProxy and nginx, on real TCP

## Problem

The lab's baselines are our own implementations on emulated links. One comparison should use neither.

## Setup

`bitlark-lab peer-raid`, measured on 10 cores with HAProxy 2.6.12, nginx 1.22.1 and CUBIC. Eight
servers have 400 Mbit/s each, the most that the delay forwarder carries. Segments have 1.5 MB. 240
viewers watch 12 streams (45% of capacity), and 160 raid a thirteenth (75% in all). With 160 joins,
p99 is the second slowest one.

The setup favors the peer. HAProxy relays every byte over an unlimited link, its origin is unlimited,
and its viewers compute the newest number from the clock, so its floor is 225 ms against our 265.
Bitlark's server links also carry saves and copies.

## First results, distorted by the test bed

Times are in ms, for seeds 1, 2 and 3, at commit 3fda14e. Lag is from the encoder to a viewer.

| Raid over | Stack | Join p50 | Join p90 | Join p99 | Lag p50 |
|---|---|---|---|---|---|
| 10 s | Bitlark | 285, 284, 285 | 722, 294, 297 | **1527**, 320, 610 | 550, 632, 534 |
| | HAProxy, factor 102 | 237, 236, 239 | 346, 356, 386 | 699, 658, 866 | 771, 682, 762 |
| | HAProxy, factor 110 | 238, 238, 239 | 372, 670, 512 | 737, 924, 750 | 843, 834, 828 |
| 3 s | Bitlark | **784**, 288, 286 | 1726, 593, 310 | **2018**, 917, 391 | 957, 657, 574 |
| | HAProxy, factor 102, no cache lock | 248, 241, 249 | 453, 552, 729 | 667, 902, 888 | 485, 733, 768 |

At commit 83241f3, over 10 s, p99 was 372, 304 and 1166 for Bitlark, 857, 998 and 669 for factor 110,
and 1222, 1211 and 1237 for factor 150. Five more Bitlark runs of seed 3 at d37ffa3 gave 320, 329,
658, 698 and 961. Up to 4.5% of packets left the forwarder late, most in Bitlark's worst runs.

## First reading, partly wrong

There is no clear winner at this size. Bitlark's good runs are 2 times better than the peer's best
setting at p99, and its bad runs are 2 to 3 times worse. The peer is steadier, and has the lower median
because it needs no redirect. HAProxy balances every request, so it spreads each burst over all caches.
The lab's `bounded-load` baseline places a viewer once, and is weaker for that.

In three traced runs, the slow joins came in clusters on one server. In the worst, eight joins within
0.6 s of each other took 389 to 747 ms there. A 400 Mbit/s link carries only four reference clients at
full rate, where 25 Gbit/s carries 250, so a few simultaneous redirects exhaust the share for first
segments. In all three, 17 or 18 of the raid's first 20 joins went to two of the eight servers.
The router weighs free slots, not first segments in flight. The runs with 1,527 and 2,018 ms
were not traced, so they may have another cause.

A wrong guess was that 100 viewers for each replica is too many for a server of 66. The planner at
d37ffa3 already scales that limit with capacity, and setting it to 10 gave 535 and 634 ms.

## The bad runs were stalls of the forwarder

The router was changed to count first segments ([small-servers.md](small-servers.md)). That helped in the simulator,
and seemed to make the real runs worse. Join p99 for seeds 1, 2 and 3, alternating:

| Raid over | Old router | New router | HAProxy, factor 102 |
|---|---|---|---|
| 10 s | 320, 317, 508 | 543, 326, 1019 | 866, 740, 788 |
| 3 s | 436, 399, 426 | 383, 372, 658 | 711, 909, 1001 |

The seed that had given 2,018 ms now gave 358 and 436 with the old router, so the variance was not in the routing.
A trace of each join's phases settled it. In a run with a p99 of 1,266 ms, the ten slowest joins were in progress at the
same instant on four servers, and three of them took 635 to 828 ms for the TCP handshake with the directory node, whose
link is not shaped. The share of late packets had hidden this: one stall of 0.8 s is 2% of a run.

The forwarder now records its longest stall: 120, 771, 349 and 46 ms in four runs, of both stacks. A separate process
on the same cores never overslept by more than 44 ms, which ruled out the machine. `GODEBUG=gctrace=1` showed a mark
phase of 779 ms and a stop-the-world of 199 ms in the process that holds both the viewers and the forwarder. The likely
mechanism is priority inversion: the forwarder's `SCHED_FIFO` threads spin in the runtime while they wait for a thread
that they have preempted. With a nice value of -20 instead, Bitlark's twelve runs had stalls of 5 to 23 ms, and no more
late packets than before.

## Results on the repaired test bed

At commit e36a481 with that repair, alternating, and with the router's change reverted for the old rows.

| Raid over | Stack | Join p90 | Join p99 | Longest stall |
|---|---|---|---|---|
| 10 s | Old router | 292, 286, 292 | 327, 301, 310 | 13, 22, 11 |
| | New router | 296, 288, 290 | 316, 324, 316 | 10, 5, 23 |
| | HAProxy, factor 102 | 380, 468, 364 | 724, 661, 662 | 13, 8, 13 |
| 3 s | Old router | 306, 307, 316 | 370, 368, 402 | 9, 9, 7 |
| | New router | 292, 293, 287 | 316, 323, 311 | 8, 8, 6 |
| | HAProxy, factor 102, no cache lock | 490, 623, 739 | 713, 878, 939 | 53, 97, 39 |

The repair removed the runs above 500 ms. The router's change gains nothing measurable over 10 s, and 45 to 91 ms
over 3 s. Factor 102 was chosen as the peer's best setting before the repair, and 110 and 150 were not run again.

## With TLS, and the peer's viewers out of step

The advantage above came from the peer's viewers, who all asked at the instant of a new segment. Stock players do not.
Measured around d65e9dc with TLS, an initial window of 32, entry lists and factor 102, on 8 cores of a busy machine. Each row
is **one run**, with 1.5 to 6.3% of late packets, so small differences mean nothing.

| Loss | Peer's poll delay | Seed | Bitlark p50, p90, p99 | HAProxy | Lag p99: Bitlark, HAProxy |
|---|---|---|---|---|---|
| 0 | 0 to 2 s | 1 | 241, 272, 328 | 227, 233, **242** | 1,164, 2,130 |
| 0 | 0 to 1 s | 2 | 248, 310, **350** | 228, 296, 747 | 1,549, 1,342 |
| 0.1% | 0 to 2 s | 1 | 258, 448, 836 | 231, 324, 1,211 | 1,720, 2,757 |
| 1% | 0 to 2 s | 1 | 1,058, 1,946, 2,870 | 820, 1,824, 2,504 | 4,774, 6,618 |

With stock polling the peer has no bursts and **joins faster than Bitlark**, at a second more of lag. At about the same
lag, Bitlark's p99 is half of the peer's. At 1% loss TCP decides both.

Bitlark's tail is redirects. Of 480 traced joins, 55 were redirected, with a median of 318 ms. 19 of them came in a raid's
first 2 s, before all servers hosted the stream; among 160 joins those alone decide the p99. The others came later, presumably from
full entry servers: the test bed's entry list then predated the background load. It is now fetched just before the raid.

The guess that first segments compete with live traffic was wrong. Joins that their entry server served, after the raid's
first 2 s, from three alternating runs (two for the last row):

| Variant | p50 | p90 | Lag p50 |
|---|---|---|---|
| Unchanged; the fastest join takes 231 | 243 | 256 | 538 to 621 |
| A first segment's debit decays over 70 ms | 246 | 270 | 522 to 645 |
| Bursts paced at 70% instead of 86% | 239 | 263 | 703 to 774 |
| Copies on an unshaped second link, as the peer has | 241 | 254 | 528, 549 |

Neither change was kept. Copies matter only in the first 2 s, where the second link took p90 from 301 to 245 ms.

## Eleven milliseconds in the receive window

On idle links a body took 171 ms from Bitlark and 157 from HAProxy, at 400 Mbit/s and at 25 Gbit/s alike, so shaping was not the cause.
A packet trace in the forwarder showed the second round of slow start: 48 kB against 93 kB. The client advertised 48 to 51 KiB to Bitlark, and 86 to 103 KiB to HAProxy.

Our reading is that Linux scales its receive window by the ratio of payload to memory in the packet from which it learns the sender's segment size.
A post-quantum handshake of 1,801 bytes contains a full-size packet with a poor ratio. HAProxy's classical one has 741 bytes, so there the body's first packets set it.
With the handshake in writes of 1,200 bytes, three joins took 224, 227 and 224 ms instead of 236, 235 and 234 (one run each; HAProxy 225 to 226).
The ratio depends on the client's kernel and driver, so other clients may gain nothing. It costs one more write for each 1,200 bytes of the handshake.

## Seven raids in a run

A run now has 1,120 raid joins, and its background viewers enter at the directory node. [Serving first](hosting-rule.md#serve-first-move-afterwards) removed the
redirects at a raid's start, **but not the tail**: p99 was 316 ms against HAProxy's 268, in one traced run of four raids. Its 25 slowest joins had three causes:

| Joins | Cause | Extra time |
|---|---|---|
| 14 | The entry server was full, in a raid's last 1.2 s. A server has about 20 free slots, so random entry fills one early | A redirect, 75 ms |
| 7 | The first copy crossed a 400 Mbit/s link beside a live burst | 70 to 110 ms |
| 4 | The body shared that link | 60 ms |

All three shrink with the server's size. HAProxy has no admission, balances each request, and fills its caches over unlimited links.
Half of its p99 is below the 225 ms of an idle join, so no server can meet the target of 2x against viewers that poll like stock players.

## With BBR

Measured at `ef82525e` on 8 cores for each run, with seeds 21 to 23 and three raids, and 1.4 to 3.3% of late packets. The viewers of both stacks hedge their dials.
[Performance](earlier-figures.md#real-tcp) has the table. With BBR and a window of 64 for both, Bitlark's p99 without loss is 287 to 313 ms, and the peer's 257 to 280. So **the peer still joins faster**.
With CUBIC and 32 they were 316 to 325 and 267 to 278. Even as packaged, with a median of 255 against 220, the peer has the lower p99: 264 to 275 against 306 to 335.

One traced run at half the size, before the refund below, had 320 joins. Its 18 slowest, from 276 to 352 ms:

| Joins | Cause | Extra time |
|---|---|---|
| 6 | A redirect in a raid's first 1.2 s, because the entry server had no move credits | 70 ms |
| 5 | The first copy, which shares its source's link with live bodies | 55 to 80 ms |
| 4 | The entry server was full, in the raid's last 1.5 s | 75 ms |
| 3 | A queue on the server's link | 60 ms |

A raid's first viewers look like turnover, so each cost its server 8 credits, which a fleet this small earns in two minutes. A surge now refunds them.
Simulated, that adds 0 to 1.4% of copies and changes no p99 (`many-small-servers`, `raid-chain`, `channel-surfing`). Its own gain on real TCP was not measured, and is small: such a join then waits for a first copy instead.

The rest follows from the test bed. Six of eight servers each need a first copy, so up to 4% of a raid of 160 wait for one: 30 ms on an idle link of 400 Mbit/s, and the p99 is among them.
The peer's caches fill over unshaped links and stream as they fill, and HAProxy hides a cache's queue behind the viewer's slow start. Two changes would close the gap, and I built neither:

- Sending a copy's first bytes before its last has arrived. At 25 Gbit/s it gains 0.5 ms, and the integrity check would come after the delivery.
- Serving a first segment from the reserve for displaced viewers. That reserve is two or three slots here, and a promise depends on it.
