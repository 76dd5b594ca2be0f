# How the simulator reaches full scale

## Problem

One machine carries about 1% of the full load, and policies differ most at full scale: a region of 8 servers hides
what goes wrong with 156. `raid.yaml` has 237 million deliveries, 1.2 million measured joins and 347,000 replicas. The
goal was 2 minutes and 16 GiB, on the product's own placement, admission and egress code, with a deterministic result.

## Design

| Question | Chosen | Rejected, by estimate only |
|---|---|---|
| Unit of delivery | One batch per replica and segment; joiners individually | One flow per viewer: 8 times as many flows |
| Link sharing | Two rate classes with a virtual time each, recomputed every 5 ms | Recomputing at every start and finish, as the emulator does, needs a priority queue of link events |
| Event queue | One bucket per 5 ms step. An event keeps its exact time even when it runs late | A binary heap. Rounding times to steps would add about 2.5 ms at each of a join's six hops |
| Slow start | A delay from `linksim.Path.ComputeTransfer` at the link's current share, then a normal flow | One event per round trip |
| Parallelism | One partition per region, with a barrier every 10 ms. Faults and stream records change only at barriers | One thread: 200 s at best |
| Warm-up | Control plane only until 4 s before the measured period | Placing the initial audience directly, which would bypass each policy's own behavior |

An uncontended join comes out at 268 ms, within 1 ms of the emulator's closed form.

## Speed

Full-scale `raid.yaml`, one run each on a shared machine, so the gain is indicative.

| Version | Wall | CPU | Memory |
|---|---|---|---|
| First (32 cores available) | 53 s | 308 s | 3.6 GiB |
| Segment size and phase copied into each transfer; GC at 400% (10 cores) | 43 s | 208 s | 7.3 GiB |

The profile was cache misses. 22 s went to one line that read the segment size through two pointers when a flow
finished, and 41 s to garbage collection of a heap that is nearly all live. The two changes were not timed separately.

## Agreement with real processes

At scale 0.02, five policies on four workloads: replica counts agree within 6%, p50 within 15% in 19 of 20 cases, and p99
in 15 of 20. Nothing was fitted to the measurements.

- Bitlark's measured p99 is 15 to 35 ms above the simulated one in most runs, and 190 ms in the worst. The lab's processes
  share VM cores, and the simulator has no CPU time.
- `score` first came out 30 to 36% too slow (593 against 455 ms on `raid-click`), with a 9 s ramp meant to resemble the real
  warm-up.
  - Wrong guess: the real load generator joins viewers in stream order. It does not.
  - Wrong guess: it spaces them evenly instead of randomly. The same spacing in the simulator gave 416 to 613 ms over six
    seeds, against 497 to 613.
  - What moves the figure is how far the warm-up has scattered the large streams. A 6 s ramp gives 7,080 replicas and 497
    to 613 ms, a 30 s ramp 7,320 and 454 to 521 ms, and real processes have 7,540. Why real processes scatter faster is
    unknown.
- So a baseline's state depends on its history, and a short warm-up is not its steady state. After hours `score` would
  probably sit nearer to `holder_bonus=0`, which is why the results list that setting too.

## Workload decisions

- Churn is Poisson arrivals with a freshly drawn region. Replacing each leaver in place would be simpler, but the replica
  would always be warm, and cold first joins set the background p99 (410 ms against a floor of 269).
- The successor of an ended broadcast gains its audience through churn. Handing the audience over at once would put an
  unplanned step raid of up to 150,000 viewers into about one run in five.
- Every worker generates the whole sequence and keeps its share, so the load does not depend on the number of workers.
