# Joins and CPU time with real bytes on real TCP

## Problem

Four targets were missed: the join p99 against HAProxy, twice nginx's TLS viewers at 20 ms, the CPU time of `parts=1`, and that of `mix`.
Figures are measured on 8 cores of a busy Zen 5 virtual machine, unless they say calculated. Times are in ms.

## Where a slow join's time goes

`bitlark-lab peer-raid --raids 3` has 480 joins, so its p99 is about the fifth slowest. The peer had 239 in one run. A temporary edit printed each join's stages.

| Joins | Count in a run | Time | Least time |
|---|---|---|---|
| Served at once on an idle link | Most | 213 to 220 | 180, and about 22 for the client's receive window (calculated) |
| Behind a queue on the server's link | About a fifth | Up to 340 | The same |
| Waiting for the server's first copy | 18 to 21 | 242 to 422 | **243**: the copy needs 30 at 400 Mbit/s |
| Redirected by a full entry server | 0 to 13 | 280 to 345 | **275**: three more round trips |

The last two rows each exceed 1% on average, and their least times exceed the peer's p99. **The target is thus below the floor of a server that admits viewers and forwards only whole, verified segments.**
The peer has no admission, and its caches fill over unshaped links.

The redirects need no fault of placement. The raid leaves about 6 free slots on each server, and random entry has a standard deviation of 4.
A Monte Carlo model of the draws gives 1.3% of redirects for the measured loads, and 1.4% for even ones.

## A limit of unsent bytes

**Undone; it is commit 1c0ef904.** An independent, model-run test of delivery found that viewers of a full server of 200 Mbit/s, with 6.6 Mbit/s for a stream of 6, skipped segments without any fault:
10 and 13 gaps, against none before it. Other mixes had 0.3 to 0.8 s more median lag. The measurements below had only fast viewers. Two quiet runs with it had a `peer-raid` p99 of 282 and 286 ms, against 316 and 311 at 03ac1ae5.

A body took all of its grants in 35 ms, and then left its socket at the viewer's rate for 120. So the queue's pause for a copy or a first segment came too late.
With `TCP_NOTSENT_LOWAT` of 1 ms of the link, the grants follow the viewer's rate. [An earlier trial](remaining-join-targets.md#haproxy-over-nginx) had dropped that, because it looked only at the p99.

Alternating runs. Each cell is without the limit, then with it.

| Loss | Seed | Join p90 | Join p99 | Lag p99 | Later segment p99 |
|---|---|---|---|---|---|
| 0 | 4 | 257; 247 | 316; 288 | 1,534; 1,482 | 387; **682** |
| 0 | 5 | 250; 234 | 308; 291 | 1,565; 1,464 | 376; 366 |
| 0 | 9 | 247; 236 | 286; 287 | 1,460; 1,451 | 366; 347 |
| 0 | 10 | 248; 238 | 328; 298 | 1,634; 1,634 | 433; 378 |
| 1% | 7 | 319; 302 | 426; 390 | 1,424; 1,354 | 387; **405** |
| 1% | 8 | 321; 308 | 443; **464** | 1,486; 1,361 | 391; **574** |
| 1% | 11 | 322; 308 | 444; **453** | 1,398; 1,357 | 394; 392 |

Two more pairs had up to 7% of late packets, because of other load: a p99 of 474; 300 and of 412; 393.

- A later segment's time counts from its headers. It can rise because a body that has begun now yields to copies. The lag, which ends with the same last byte, did not rise.
- The eight servers' processes used 26 and 13% more CPU time (seeds 9 and 10), or at most 0.02 of a core each, because a body needs a wake-up for each chunk.
  So the limit applies only up to 1.2 Gbit/s. That threshold is calculated: above it, a copy needs under 10 ms of the link.

| Other option | Result |
|---|---|
| Copies to subscribers leave one after another, and a first copy goes ahead | A prototype, in one quiet run beside the limit: the slowest first copies took 297, 281, 265 instead of 315, 315, 286, and 13 redirects set its p99 of 294. Two other runs were disturbed. Not kept: it delays copies by the declared capacity, also on a faster link |
| Entry weights of n − 2√n for n free slots | Calculated: 1.1% of redirects instead of 1.3%, and more of them in a larger raid. Not built |
| Planned moves from nearly full servers | Not built. A move takes 2 to 4 s, in which as many viewers arrive as the server has free slots |
| A full server sends the first segment, with a `Link` to a slot that another has reserved | Not built. It would remove the redirects, and leave a p99 of about 265, which one run without a redirect had (268). It is a new state of admission |
| Forwarding a first copy while it arrives | Not built. A tie with the peer needs both this and the previous row |

## TLS viewers at 20 ms

µs of the server's core for a segment, from `perf` samples of 4 s with BBR, three runs each. The benchmark's own figure counts the whole core, and gave nginx 0.39 and 0.94 cores for the same work beside other load.
These figures omit other processes. nginx is Debian's 1.22.

| Server | Interrupts: acknowledgements and pacing | Process | Sum |
|---|---|---|---|
| nginx, `plain-reference-link`: `sendfile` without TLS | 3,556, 2,522, 2,741 | 394, 374, 415 | 3,950, 2,896, 3,156 |
| nginx, `tls-reference-link` | 2,801, 3,049, 3,184 | 1,606, 1,755, 1,762 | 4,407, 4,804, 4,946 |
| Bitlark | 3,073, 3,085, 2,893 | 1,734, 1,799, 1,644 | 4,807, 4,884, 4,537 |

The last two plain runs shared their core with another process, so it was less often woken from idle.
The target needs at most 2,500, which is **less than a server without any encryption or copy takes.** Of Bitlark's process, AES-GCM has 550 to 610, two copies 250 to 300, and sending in the kernel 190.
The remaining 630 to 740 are the request, the replicas and the runtime, in which no function has 1% of the process's samples. Without them the ratio would be about 1.15.

## Parts

The same method, as µs for whole segments and then for `parts=1`.

| Scenario | Warm-up with parts | Sum | Ratio | Go code besides AES and copies |
|---|---|---|---|---|
| `tls-reference-link` | 6 s | 4,807; 5,235 | 1.09 | 529; 852 |
| | 24 s | 4,884; 4,712 and 4,537; 4,371 | 0.96, 0.96 | 616; 722 and 526; 643 |
| `tls-cadence-tail`, 3 cores | 22 s | 1,559; 2,027 and 1,672; 1,712 | **1.30**, 1.02 | 185; 358 and 193; 305 |

Parts add 110 to 170 µs of Go code, for four more grants and writes and the hash of each copied part. That alone is a ratio of 1.07 to 1.11 on a veth pair, and 1.03 at 20 ms. The rest of the range is in the kernel and in AES, whose work does not change.

**A short warm-up measures a backlog.** These servers are 87% full, and all viewers join at once, so they catch up on 11% of the link. After 6 s the p99 was 2,800 and about a quarter of the bytes were whole segments.
After 24 s it was 240, and every response was streamed. Earlier ratios had a warm-up of 10 s.

## Not measured

`mix` and the raids with HLS, exact joins and announcements need more than 8 cores.
