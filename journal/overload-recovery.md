# Recovering from a lack of CPU or packets

## Problem

Three large runs collapsed and never recovered ([scale-runs.md](scale-runs.md)). Admission counted only the link, so a
server also accepted viewers for which it had no CPU time. All figures here are measured with the lab, on 4 to 8 cores.

## Reproducing it on one machine

The cluster runs in a network namespace whose loopback has a packet limit:
`tc qdisc replace dev lo root tbf rate R overhead 60000 limit 700k burst 12m`, which charges every packet about 60 kB.
4,000 viewers of 90 streams on 8 servers need 8,600 packets a second. The limit is 14,000, and 4,000 for 6 s. The
sockets use BBR, which does not slow down on loss.

Before the changes, deliveries stayed at 1 to 3% of normal until the end of each run, 55 to 115 s after the dip, also with a limit
of 17,000. The product needed no further cause to stay down. A packet capture attributed 77 to 87% of the packets to viewers,
nearly all for new connections. One attempt to resume costs about 25 packets, and one segment 3.

## What it took

Each row adds to the ones above. Figures are the share of normal deliveries after the dip, from one run each unless stated.

| Change | Limit 14,000 | Why |
|---|---|---|
| The client remembers stalls across a success | 2% after 55 s | Longer timeouts alone leave one attempt per viewer every 10 s |
| Backoff up to 20 s if nodes answer between stalls | 37% after 55 s | Silence alone is an outage, after which viewers must be back within 10 s |
| A congested viewer forbids redirects, and waits at a stale server | 74% after 55 s; 17 to 66% in two similar runs | Loss stalls the servers' own connections, so every replica is stale at times. Each redirect for that cost two connections and gained nothing |
| Late reports extend a server's timeout; an upload gets at least 5 s | 75%; with 17,000, all after 30 s | Refusals for capacity fell from 6,227 to 1,078 and dropped uploads from 2,627 to 654. A publisher with a full queue had canceled every upload after 2 s |
| Slow responses keep the memory of stalls | 94% after 75 s | When it expired, many viewers returned to hedged lookups at once |
| Backoff up to 60 s; no detour through another region's directory node | All after 45 to 55 s, three runs | With a queue of 150 kB: 25% before, all after 90 s |
| Backlogs pass faster (a change of ingest) | 20 to 80%, four runs | Catching up adds a quarter to the deliveries |
| Up to 46 s for an open connection | All after 85 s | At 20% loss, 85 polls a second outlasted 12 s on connections that were alive |
| No hedge while the owner itself is slow | **All after 39 and 44 s**; 60 s with the short queue | 57 of 108 uploads a second were canceled duplicates on new connections |

The promises do not hold while packets are lost at this rate. The margin is narrow, too: 14,000 is 1.7 times the steady
load, and we did not find the lowest limit from which the cluster recovers.

### Wrong guesses

- **Directory nodes that shed lookups.** A refusal costs the same connection as a redirect, and its viewer comes back. Not built.
- **Mass resynchronization of control connections.** Nodes made up 13 to 30% of the packets of the collapse, and no
  takeover was logged. Their session timeouts are unchanged.
- **Forgetting all stalls after 20 s of service.** It helps a viewer that meets two faults in a row. The cluster then relapsed
  from 70% to 0%. Only up to three stalls are forgotten that early.

## CPU

18,000 viewers raid four servers within 30 s. The links have room for all, and the servers share one core.

| Guard | Viewers admitted | Violations |
|---|---|---|
| None, six runs | Collapse at about 13,000 | 45,001 to 67,140, of every freshness, order and overload clause |
| 20 of 32 probes late by 10 ms | Collapse | 55,502 |
| Probes late for 70% of the time | Collapse | 59,599 |
| 25% of the time; admission closed, then fully open | 9,500, then 10,800 | 15,077 |
| The same with a slowly rising limit, three runs | 7,500 to 10,500 | 13, 646, 1,497 |
| **The same with probes through the network poller**, seven runs | 6,700 to 9,700 | 0, 0, 3, 10, 57, 433, 3,806 |
| The same at 18%, four runs | 6,200 to 8,400 | 0, 86, 144, 250 |

- A hot stream's viewers all wake at once, so the load is one burst every 2 s. Counting probes missed it, because a burst of any
  length delays about one probe.
- The limit that matters is not 100% utilization. A burst above 0.8 s makes a client's 2.9 s timeout expire.
- Opening admission fully let in every waiting viewer before the next signal.
- A goroutine that a timer wakes, or that yields, passes the requests that wait in the poller. A byte in a pipe does not.

With the guard no segment was late or skipped. The remaining violations are all `overload/dropped`: a timeout in a burst, after
which the viewer resumed. They appear when this ramp, 7% of the core's capacity each second, overshoots before the guard acts.
A lower threshold was not clearly better, and is nearer to the noise of healthy hosts. Waking a segment's viewers in the order of
their requests, instead of the reverse order of a closed channel, gave 0, 382 and 1,021, and was dropped.

In a region cut at scale 0.1 on 44 virtual machines, with up to 3.8 of 8 cores stolen, the guard did not fire.

### Ordered queues

A trace of each server's bursts showed why an earlier limit could not remove those timeouts. The probe sees nothing until the processes together need more
than their core. In one run the burst took 0.16 s, and the next 1.15 s. A limit on CPU utilization would be early enough, but it would refuse raids on any busy
host, and 25 Gbit/s of TLS on four cores. So the server has to survive a long burst.

A viewer's silence is 2 s, minus its position in one burst, plus its position in the next. It exceeds 2.9 s only if the order changes, or if the timer that
sends the headers at 2.1 s cannot run. Both happened, because thousands of goroutines became runnable at once, and the runtime's queues are not FIFO
under that load. That is also why waking them in order had failed. Now only a few are runnable at a time: 8 for each stream's new segment, and 16 grants of
the egress scheduler. The others wait in FIFO or priority order. The probe no longer sees those, so it asks for them.

The same raid, on 5 cores of a machine with other load:

| Version | Viewers that timed out, in each run | Viewers at the end |
|---|---|---|
| Before | 99, 111, 865, 2,753, 6,176; the last two with skips | 3,300 to 9,400 |
| Ordered wakeups | 41 | 8,000 |
| And bounded grants | 0, 0, 0, 1 | 5,500 to 7,600 |
| And the probe counts both queues | 0, 0, 2, 306 | 5,600 to 8,200 |
| **And the limit is applied with each load report; first segments pass the bound** | 0, 198 | 5,000 to 6,500 |

The host withheld up to 9 of its 32 cores in the runs with 1 and 306. The remaining timeouts were not traced. Earlier traces had stalls of a whole process for up to 0.6 s, probably
garbage collections on a quarter of a core, which no queue order can hide. With two servers of one thread each, bursts of 0.9 s caused no timeout.

On four servers with enough CPU time, a raid of 3,000 in 5 s had a join p99 of 292, 295 and 296 ms before. It was 297, 302 and 308 ms while first segments also
waited for the bound, and is 288, 292 and 303 ms now that they pass it. A server used 0.33 to 0.37 cores in all nine runs.

## Control traffic

Control traffic per server doubled between scales 0.01 and 0.5. A capture by protocol, with 20 streams and 350 viewers a server:

| Per server | 3 regions | 9 regions |
|---|---|---|
| Copied segments a second | 19 | 71 |
| Proofs and subscriptions | 1.4 kB/s | 6.1 kB/s |
| Reports, commands and summaries, both directions | 4.0 kB/s | 5.3 kB/s |
| Ownership heartbeats | 3.7 kB/s | 4.0 kB/s |
| All that a server sends, with segment headers | 8 kB/s | 16 kB/s |

What grows is the number of subscriptions, because a small stream has a replica in every region where it has a viewer. Each
costs 80 to 100 bytes a second, beside 750 kB/s of segments. The large runs agree: control traffic divided by copy bytes
per delivered byte was 423, 432 and 365 kB/s at the three scales. It is bounded by the number of regions and not by the fleet.
Fewer replicas would cost join time ([small-stream-replicas.md](small-stream-replicas.md)), and longer batches proof age, so neither
was changed.

The capture did show waste. gRPC answered nearly every report with a ping to size its window. A static window lowered the packets
between servers and directory nodes from 1,170 to 530 a second.

## Raid join time after the ordered queues

`raid-click.yaml`, cut to 20 s, at scale 0.02 with `--warm-up 16s` on 32 cores, alternating, seeds 1 to 3: join p99 was 318, 315 and 341 ms at cc7bf4b, and 310, 305 and 315 ms
at 47d0ca9. That was run because one full `raid.yaml` had given 314 ms, against 282 on an earlier commit. It shows no regression.

## Fault runs on too few cores

The fault files at scale 0.0075 had passed on 10 cores, which they kept about 72% busy. At a74e246 the first three collapsed there, with 9,999 to 42,184 violations, and the load generator
was 82 to 396 ms behind its schedule at p99. The cores were 82% busy before the first fault, and the host withheld a mean of 0.7 to 2.6 of its 32 cores.

Two alternating runs each of 20 s without faults separated the causes. A server took 0.54 cores at 9b3b473 and 0.56 at a74e246, with 19 and 31 kB/s of control traffic; the
[observers](upload-observers.md) are the likely cause. The earlier passing runs had needed 0.50, so the machine had lost about twice as much as the product. On 14 cores all ten files passed.
The older commit was not run with faults on the slower machine, so this does not show whether it would have collapsed too. One run of `partition-region` at half the density on 6 cores had
three viewers time out in its warm-up, at about 90% of those cores.

## Throughput after the ordered wakeups

cc7bf4b against 2a99de4, three alternating runs each of `bitlark-lab bench` on an idle 32-vCPU machine. Medians and ranges, in Gbit/s for each busy core:

| Scenario | Before | After |
|---|---|---|
| `plain` | 29.3 (28.7-29.8) | 29.1 (27.0-30.8) |
| `plain-cadence` | 14.9 (14.0-15.4) | 15.0 (14.7-15.1) |
| `plain-hls` | 25.2 (24.4-27.3) | 23.5 (22.8-27.1) |
| `plain-tail` | 25.3 (24.5-28.9) | 25.6 (25.5-26.6) |
| `tls` | 10.8, 10.4, and an error | 10.8, 9.5, and an error |
| `tls-cadence` | 7.6 (7.3-7.7) | 7.3 (7.3-8.0) |

No difference exceeds the noise. The closed-loop scenarios first failed on both commits, because the CPU limit refuses new viewers on a saturated core, so their joins now carry tokens.
