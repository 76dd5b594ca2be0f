# Public lookups

## Problem

The targets are 40,000 lookups a second on one core, and a p99 of 5 ms at 20,000. At 7d0e157 a directory node answered 28,000 where nginx, with a fixed redirect, answered 39,000,
and its p99 was 23 ms. nginx had 0.9 ms under the same load generator, so the tail was the node's.

## Roofline

One profile of `lookup-1` at 7d0e157, on a virtual machine, where each interrupt between processors exits to the host.

| Part | µs of 35 | Falls with |
|---|---|---|
| The interrupt that tells the client's core about the response | 8 | Consecutive writes: no second one is sent while the first is pending |
| Taking the interrupt of the request | 6 | Requests that arrive together |
| TCP, veth, epoll and the two system calls | 14 | Nothing in the program |
| Go: routing 1.4, parser 1.3, `ServeMux` 0.9, the write deadline 0.8, and the rest | 7 | |

With a handler that cost nothing, one write after each request would reach 36,000. At 20,000 a second the core was 98% busy, so a queue drained slowly. A heap of 4 MB was collected twice a second, for 5 to 9 ms of CPU time each.

## Options

Prototypes on 7d0e157, median and range of six alternating runs on a Zen 3 virtual machine.

| Variant | `lookup-1`, thousands a second | `lookup-20k`, p99 in ms | Peak MiB |
|---|---|---|---|
| Unchanged | 28.4 (25.2-30.5) | 23 (6-34) | 40 |
| A ballast of 32 MiB (203a8c1) | 30.3 (27.5-31.2) | 19 (11-142) | 71 |
| Handlers of a batch first, then their writes (0ef67ff) | 36.9 (34.2-41.8) | Not run | 38 |
| **Both, and a default write deadline that moves once a second** | **40.3 (34.7-47.5)** | **3.3 (1.8-5.8)** | 72 |
| nginx 1.31 | 39.4 (34.5-45.4) | 0.9 (0.7-5.2) | 23 |

I expected the ballast alone to mend the tail. It did not, because a core without slack turns any pause into a queue.

The prototype put a response at the end of the workers' queue, where a redirect could wait behind 16 encrypted segments. The product releases the held responses as soon as a handler ends without one,
blocks, or another processor is idle. It never holds a response with a deadline of its own, so deliveries keep their timing.

The gain is measured on veth with receive packet steering. A network card has a doorbell instead of that interrupt, and was not measured.

## Not built

| Option | Estimate, from the profile |
|---|---|
| Taking sockets out of Go's poller, which also gets each event | 4%. The runtime offers no way but to give up `net.Conn` and its deadlines |
| Caching the distances between regions | 1.4% |
| Reusing the parsed URL | Under 2%. A suspended poll keeps it |
