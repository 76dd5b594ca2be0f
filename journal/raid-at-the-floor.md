# A raid's joins at the floor

## Problem

Each live join asked both holders for the newest number, which took the raid's p99 from 250 ms at `074a7c2` to 462. Even those 250 were 33 above the floor,
and only in the 5 s raids: the 60 s raids had 226. [The earlier explanation](raid-tails.md) was queueing for the hosts' cores.

Figures are measured with `raid-click` at scale 0.02, cut to 17 s after a warm-up of 25 s, on one 32-core AMD EPYC virtual machine, unless they say otherwise. Times are in ms.

## What each change gained

| Change | Raid join p99 before | After | Runs |
|---|---|---|---|
| `max_stale` | 462 | 250 | Earlier runs of `074a7c2`, which sent no query. It is a trade-off, and no gain |
| An initial window of 64 | 250 | 240, 246, 307 | The last lost 217 s of CPU time to other tenants. The link model's floor fell by 10 |
| A descriptor table of full size from the start | 240, 246, 307 | 216, 216, 217 | Alternating, `3536668c` and its parent, seeds 7101 to 7103 |
| Exact joins ask both origins at once | 440, 440, 442 | 386, 387, 391 | Alternating, seeds 7201 to 7203, with `--exact-joins` |

## The tail was the descriptor table

| Mean of the slowest 1% | Wait | Connect | Handshake | Redirect | Headers | Body |
|---|---|---|---|---|---|---|
| Before | 16 to 18 | 31 to 32 | 34 | 5 to 7 | 22 to 23 | 146 |
| After | 1 | 25 | 30 to 32 | 4 | 23 to 24 | 146 |

The stages that grew all open a socket, and the others did not grow, which queueing for cores does not explain. Linux doubles a process's table of descriptors on demand, and in a process with
threads it waits for an RCU grace period each time. A loop of `dup` stalled for 24 to 32 ms at each of 256, 512, 1,024 and so on. A raid crosses several of those sizes within 5 s.
One `F_DUPFD` at the limit sizes the table at the start, for at most 8 MiB.

Servers and the lab's workers were changed together. The workers grow from almost no connection and a server by only an eighth, so **most of this gain is probably the lab's**. A server has the
same stall whenever its connections pass a power of two, as after a restart.

The remaining p99.9 of 277 is the redirects before the directory sees the surge.

## max_stale

A first body needs evidence from `max_stale` before its request: a proof, or else the answer to a query. So an exact join is the case of 0, and a small value costs a query only if the proof is older.
A value above 2.5 s is reduced instead of refused, since the answer then satisfies the request. `Link` and redirects repeat the parameter, for the first body after a refusal.
A step of the wall clock still outdates earlier proofs. A virtual machine that resumes with all clocks stopped can answer such a join from its last proof, as it does for HLS.

## Exact joins

The simulator gave a p50 of 356 for the relayed query, as the earlier measurement had.

| Option | Verdict |
|---|---|
| A region's first replica asks both origins at once | **Built.** Only while its queries are under 500 ms apart, so small streams open no connection. The relayed query stays as the fallback |
| Leases, with acknowledgements that wait for their holders | Not built. It would reach about 220, but each save of a popular stream would wait for its farthest replica |
| Send the body at once, and hold its last bytes for the answer | Not built. The headers have named a segment by then, so each of the 3 to 5% of joins that meet a newer one would need a new connection |
| The nearer origin answers alone | Not built. A backup learns of an acknowledgement half a round trip late, and a replaced holder may not learn of it at all |

The target of 350 is missed. Without leases the floor is the join's 207 plus the round trip to the farther holder, which is 143 between Ashburn and Tokyo. The slowest 1% wait about 30 more,
probably for a segment that the owner has named and that is still on its way through the backup. Exact joins of small streams stay at 510.

## Hedged dials

The viewer's second attempt starts after 200 ms, goes to another node and spends its retry budget. Lowering that time would double TLS handshakes exactly when a server lacks CPU time for them.
The hedge is therefore in the dialer, and covers only the TCP handshake, which the kernel answers. It also covers redirects. A fixed 60 ms needs no estimate of the round trip,
which a first join lacks: on a longer path the second dial is canceled before it completes. Its gain by itself was not measured.

## Two errors of the lab

- `raid-announced` had a p99 of 175. The node counts the delay from the announcement's arrival, so each switch began 10 ms after the instant from which the lab timed it. With that corrected and the
  changes above, one run had 157.
- With HLS players the background p99 was 727 to 905, with a connect stage of 139 to 425, and two of four runs were invalid. A player costs its worker about twice a Go viewer, so it now counts twice when workers are sized.
  That gave a background p99 of 442 and 430, but a raid p99 of 412 and 350 instead of 296 and 284, and one run collapsed with a load generator that was 11 s late. The two series did not alternate,
  and both lost CPU time to other tenants, so the cause of the raid's rise is open.

## Other workloads

One run each. The tails of 1.2 to 2.3 s that were seen at `61c0118` did not appear at p99, and were not traced.

| Workload | Raid join p99 | p99.9 | Background p99 | The slowest 1% |
|---|---|---|---|---|
| `raid-chain` | 278 | 363 | 292 | Wait for the first copy of a nearly empty channel |
| `holdout/several-raids` | 341 | 345 | 323 | Wait for headers and the body |
| `raid-server-paused` | 411 | 437 | 412 | Enter at the paused server, and leave it after 200 ms |
| `raid-owner-killed` with a pause of 10 s instead | 464 | 748 | 416 | The same, or wait for headers. The background p99.9 is 3,178 |

At full scale the simulated background p99 is 361. Those joins are a region's first, and wait one round trip for the stream's origin. Only a copy without a viewer could avoid that.

## The watch page

Measured with `TestMeasureFirstFrame` on 6 cores, at 50 ms. The benchmark now has the servers' initial window of 64 instead of 10.

| Step | Cold, at a directory node | Cold, at a server | After a raid |
|---|---|---|---|
| The earlier page, with this window | 671, 684, 717 | 632, 654, 659 | 301, 307, 308 |
| One bundled script, the lookup inside the page, the segment requested with the playlist, progressive decoding | 571, 587 | 539, 550 | 305, 317 |
| And `startFragPrefetch` | 475, 511 | 466, 466 | 196, 207 |
| The same, repeated before the first row | 460, 494, 600 | 467, 490, 499 | 203, 213, 251 |

The first four were not measured separately. They seemed to gain little, and the trace showed metadata 110 ms after `loadstart` however the segment arrived: hls.js had its playlist before its
`MediaSource`, and waited for its next tick. A cold page now spends 106 on itself, about 190 on hls.js, and 85 on the decoder's first frame.

**The page sometimes stayed at "Joining" for good.** The inline script that starts the join was `async`, so the bundle, which now loads sooner, could run first and find no session.
That happened in 31 of 171 loads on busy cores. Without `async` the scripts run in their order, and the join still does not wait for hls.js. None of 323 loads then failed.

Three guesses were wrong: progressive decoding, the backup variants (2 failures in 96 runs without them, and 1 in 98 with them), and a reset of the MediaSource by hls.js.
**Progressive decoding was removed for the first guess, and is not restored;** `0f9b154` has it. The table was measured with it.

Not built: a session inside the page, since each link preview would take a slot; hls.js inside the page, which no browser could cache.

## Earlier figures

At `dcd598f`, three seeds each: HLS raids had 323 to 406 on nine 8-core hosts, and raids through directory nodes 318 to 356. `raid-from` had 247 to 249 there.
In `raid-region-paused` on 14 hosts, that region's joins were 1,588 to 1,631 above the floor at p99.

At `dcd598f`: measured at scale 0.02 on 14 8-core virtual machines with `--warm-up 25s --interleave-regions`, and simulated at full scale.

| Workload | Figure | Target | Measured | Simulated |
|---|---|---|---|---|
| `raid-server-paused` | Raid join p99.9 | 600 | 444, 441, 448 | 279, 279, 279 |
| | From the pause to a viewer's next segment, p99 | 4,000 | **4,890, 4,570, 4,605** | 3,038-3,125 |
| | Its maximum | 6,000 | 5,027-5,117 | 3,099-3,166 |
| | Promise violations | 0 | 0, 0, 0 | Not checked |
| `raid-region-paused` | That region's joins above the floor, p99 | 1,000 | **1,606, 1,588, 1,631** | 809, 794, 789 |
| | From the pause to a viewer's next segment, p99 | | 5,424, 5,520, 6,112 | 4,342-4,358 |
| | Promise violations | 0 | **1**, 0, **1**, of freshness | Not checked |

- A join of the paused region needs two timeouts of 200 ms and a redirect by a full neighbor: 1,025 above the floor at the median. The slowest need a second redirect.
  The measured floor is that neighbor's, 160 below that of the region with room, which the simulator uses.
- A slow resume mostly waits for the next save of a stream that the paused server had held ([one traced run](retry-budget.md#the-resume-target)).
- At scale 0.02 the paused region is a quarter of the fleet, and its resumes make the hosts drop packets.

At `8c6f5ed`, with exact joins only, `raid-click` had a p50 of 355 to 356, a p99 of 459 to 464 and a background p99 of 522 to 524, against 220, 250 to 251 and 296 to 298 at `074a7c2`. It used 12% more CPU time.

The manual had these at scale 0.02, before [the later series](remaining-join-targets.md):

| Workload | Commit | Target | Raid join p99 | p50 | p99.9 | Background p99 |
|---|---|---|---|---|---|---|
| `raid-click` | `61c0118` | 230 | **460, 466, 472** | 355-357 | 490-508 | 520, 634, 522 |
| `raid-click`, alternating with those | `d7cd317` | 230 | 220, **280**, 218 | 210 | 278, **347**, 277 | **307, 357, 308** |
| `raid-click`, other seeds | `3536668` | 230 | 217, 216, 216 | 209-210 | 276-277 | **314**, 288, **330** |
| `raid-click`, uncut, with `--warm-up 30s` | `585be53` | 230 | 219, 217, 218 | 210 | 276-277 | **318, 309, 306** |
| `raid` | `d7cd317` | 230 | 218 | 211 | 279 | **314** |
| `raid-regional` | `d7cd317` | 230 | 221 | 211 | **311** | **306** |
| `raid-owner-killed` | `d7cd317` | | 279 | 210 | 434 | 316 |
| `raid-regional-click` | `73f5764` | 230 | 218 | 210 | 278 | 292 |
| `raid-announced` | `73f5764` | 170 | 157 | 153 | 210 | **306** |
| `raid-click` with HLS players | `d7cd317` | 280 | **412, 350** | 254-262 | 389-482 | **442, 430** |
| `raid-click` with `--exact-joins` | `73f5764` | 350 | **387, 391, 386** | 343-345 | 422-424 | 509-527 |
| `raid-chain` | `3536668` | | 278 | 210 | 363 | 292 |
| `raid-server-paused` | `3536668` | 450 at p99.9 | 411 | 210 | 437 | 412 |
