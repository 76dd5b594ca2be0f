# The cost of a delivery, second attempt

## Problem

At full size a delivery cost a server 99 µs, or 136 with its share of the scheduler and the collector, where a trivial program needs 6.6. The goal was a third.
**That goal is missed.** The changes save 2 to 4% in a steady state. They remove some work that grows with the fleet in a failure. The [first attempt](delivery-cost.md) had taken the large steps.

## Method

Two clusters ran at once on the same four cores of a busy virtual machine, whose speed drifts by a half between runs. Compare only within a pair.

```sh
bitlark-lab run steady.yaml --node-executable BUILD --segment-bytes 300 --coalesce-responses --warm-up 12s --profile-stride 1 --log-dir logs --table table.md
```

The workload has one region, two servers of 25 Gbit/s, and 5,000 viewers of 100 streams with a Zipf exponent of 1.1. Figures are a server's whole CPU time for each delivery, which includes saves.

## Where the time goes

Percent of a server's samples in `perf`, at f78689c3. Deliveries have about 60.

| Part | % |
|---|---|
| The kernel's send, with the receiver's TCP input on loopback | 9 |
| The emulator, before and after that | 5 |
| Reading and decrypting the request; encrypting the response | 4.5; 2 |
| Parsing, routing and the access guard | 4 |
| The handler up to its hold; from there to the response, with the headers | 6.5; 8.5 |
| The poller; the egress scheduler; the scan of the slots | 2.6; 2; 1.7 |
| Go's scheduler with its poll; its monitor thread. Saves share both | 11; 5 |

No function outside the kernel has over 1.3%. Many of the first are single loads: a viewer has 20 objects, and they have left the caches after each wait.

## Kept

With 20 streams and no churn, so that deliveries dominate:

| Build | Four clusters at once, µs | Three pairs, µs | Peak MB |
|---|---|---|---|
| f78689c3 | 97 | 100, 106, 104 | 108, 109, 107 |
| The context inside the connection, a plain map of slots, shared names, and a worker's stack grown early | 95 | | |
| Also pooled polls: 435 allocated bytes for a delivery, about 1,400 fewer | 95 | | |
| **Also standbys for each group, and watch time for each audience** | 94 | 98, 102, 100 | 104, 101, 104 |

The single steps are within the noise. Two more runs of four clusters overloaded the cores, and gave 92 to 504 µs.

These changes aim at failures. Their effect at full size is **not measured**.

| Change | Evidence at f78689c3 |
|---|---|
| Standbys are selected once for each group, and sent only if they differ | The selection had 5.0% of the servers' time in the partition at full size, because each roster repeated it for every viewer |
| A new worker grows its stack while that is empty, and a blocked one holds no input buffer | In a partition of 24 servers, copies of workers' stacks had 2.3%, and their buffers 0.7% |
| Sixteen servers share their arbiters | 1.1 million viewers moved, and heartbeats rose from 67,000 to 138,000 a second. That arbiters caused the rise is an inference |

### Arbiters

A viewer's arbiters were its first server and that one's successor. So a server kept a session with the first server of each viewer that had moved to it: up to the whole fleet.
Now that is one server in 16, or about 80 of 1,200. Such an arbiter holds 80,000 records instead of 5,000, and a server sends its own viewers' registrations to two others instead of one.

| Not built | Why |
|---|---|
| Two arbiters for a whole region | After a region's failure each would get 200,000 messages within seconds. Batching them would delay the end of a second slot |
| Relays for the renewals only | The first registration would dial anew after each idle timeout, which costs as much |
| Longer intervals | A lost message would leave a second slot for longer |

## Tried, and not kept

| Option | With; without, µs | Why not |
|---|---|---|
| Huge pages for the first 256 MB of the heap | 146; 157. 180; 185. 203; 226 | One run had retries, and in another the p99 from save to viewer was 1,001 ms against 619. The first touch of such pages has [stalled workers](load-generator-cpu.md#memory). `transparent_hugepage=always` gives an operator the same |
| Prefetching all 93 cache lines of a viewer, found by reflection | 223; 235, one pair | About a twentieth, for assembly and private fields of `crypto/tls` |
| Reading continuing requests every 10 ms, with their sockets removed from Go's poller | 183; 190, one pair | A tenth of the delivery's own time. It delays a switch, and needs a replacement for `net.TCPConn`. Lone requests are more frequent at full size, so it may gain more there |
| The same, with the sockets left in Go's poller | 194, beside 190 for the previous row | |

**Wrong guess:** that cache misses on a viewer's data were most of the cost, because the profile charges a microsecond to single loads. The prefetch should then have saved a third.

## What stands in the way

- **CPU time.** The kernel, TLS and the emulator are a third of a delivery, so the goal would need all of the rest to vanish. Only a protocol without a request for each segment removes that much, and [stock clients need that request](long-polls.md).
- **Packets.** A delivery has about 3.1: of 9,051 packets a second for 2,509 deliveries, some 1,200 belong to other messages. The third is the acknowledgement of the request, which TCP cannot delay for a hold of 2 s. A client that asked later would have to acknowledge the body separately.
- **Bytes.** The response fits one packet. `Access-Control-Expose-Headers` has about 300 of its 1,225 bytes, but every playback response has carried it, with or without `Origin`. It is 0.02% of a real segment.
- **Handshakes.** In a partition, ML-KEM, X25519 and ECDSA are 57% of a handshake, and the rest of `crypto/tls` with its reads and writes 37%.
- **Memory.** The target of 30 KiB for a TLS viewer was not measured again, because that benchmark needs six cores. The largest item is 4 KiB of private buffers in `crypto/tls`.
- **Lost bodies** are still announced to a whole region. The profiles of the partition at full size have no sample of that.
