# The cost of a replica

## Problem

At full size (f78689c3, measured), 130,000 copies a second took 385 µs and 4.4 socket writes each, and an eighth of the servers' CPU time. Proofs were the most frequent message between nodes:
325,000 writes a second, against 247,000 for the copies. The aim was a third of that cost, with no later detection of a failure. **It reached 0.54 of the CPU time and 0.6 of the writes.**

## The shape

Counted in the simulator, with the background load of `full-scale-host-lost`: 351,000 replicas, of which 231,000 have a source, over 47,600 ordered pairs of servers.

| Subscriptions | Count | Pairs | Pairs with one stream | With ten or more |
|---|---|---|---|---|
| To an origin | 145,700 | 16,100 | 4,900 | 5,600 |
| To another replica, mostly in another region | 85,700 | 32,400 | 22,000 | 2,200 |

I had expected one to three streams for each pair. That is the median, but gateways put most subscriptions on the few large pairs. Only 133 replicas had no viewer, so their proofs are no cost.

## Changes

1. **One message for the proofs of a pair.** A batch waited 10 ms, which joined only the streams of one pong. It now leaves when every subscription has a proof, so a single stream never waits.
   Otherwise the hub's tick sends it before the previous status is 700 ms old, or its proof 900 ms. An origin does not forward the extra proof of a save.
2. **Deadlines and reports in tables.** A tick read every replica and link ten times a second, and a report every replica five times. Both now read one map, which a replica updates when its lock is released.
3. **Cheaper messages.** `protoc-gen-go-vtproto` replaces reflection, and a status is one flat message instead of five.
4. **One round of pings.** Each partner's ping had its own phase. In one round, all proofs of an origin arise within a round trip.

Measured on four cores of a busy machine, with the five builds in turn, three times. Each row adds its change to the previous one. The first is f78689c3, with the emulator's change below.
The workload has 16 servers in 8 regions, 320 streams, 1,800 viewers, a Zipf exponent of 0.2 and 380 copies a second. It ran for 12 s, with
`--segment-bytes 300 --coalesce-responses --transport plain --profile-stride 1 --table`. No run had a violation. A delivery, which no change touches, shows the noise.

| Build | µs for a copy | With its share of the overhead | Writes of proofs a second | Writes for a copy | µs for a delivery |
|---|---|---|---|---|---|
| Before | 531, 477, 522 | 727, 680, 741 | 815, 805, 849 | 3.2, 3.1, 3.2 | 182, 183, 193 |
| 1 | 448, 411, 502 | 642, 568, 679 | 405, 446, 414 | 2.1, 2.2, 2.1 | 216, 169, 195 |
| 2 | 351, 334, 420 | 489, 478, 586 | 445, 473, 406 | 2.2, 2.2, 2.1 | 176, 167, 188 |
| 3 | 274, 292, 320 | 390, 414, 448 | 448, 429, 439 | 2.2, 2.1, 2.2 | 172, 218, 206 |
| 4 | 297, 281, 251 | 414, 384, 348 | 343, 352, 340 | 1.9, 1.9, 1.9 | 207, 190, 189 |

A model of the full-size shape, with guessed phases and round trips, gives 135,000 messages for each round of proofs before, 82,000 with change 1, and 66,000 with change 4. The floor is one for each pair, 47,600.
The changes have not run at full size.

**The lab, reported apart.** The link emulator made two writes of each copy and append, one for its header. `--coalesce-responses` now covers them, which took a copy from 4.1 writes to 3.2, and saves the product nothing.

## Costs

- On a pair with several streams a proof waits up to about 200 ms at a hop. A whole chain waits only until the proof is 400 ms old, so the most distant healthy replica's proof can be 1.3 s old instead of 1.1 s.
  The timeouts of a source, and the ages at which viewers are given up, are unchanged. The proofs of an end, a start, a takedown and a new epoch do not wait.
- A stalled segment is announced by the next ping's proof, up to 500 ms after its save. That was already so below a backup.

## Wrong guesses

- **That the age limit needs no exception.** Behind a queue of 200 ms every proof arrived past its deadline, and ten streams sent 10.2 messages in each round instead of 1.2. The limit now grows with the measured queue.
- **That segments could expire at the next proof, without any tick.** It kept a fourth segment for up to 500 ms, so a tick still visits a healthy replica once for each segment.
- **That the zero time could mean "due now".** It equalled the stored deadline of a new replica, which then never entered the table. The test of the probes' rate found that.

## What stands in the way

A copy is now one write for its segment, and 0.9 for proofs and clock readings. A source must send in every 600 ms, or its failure is found later, so a pair with one stream needs five writes for each copy.
The profile is flat, and mostly misses of the cache: `BenchmarkReceiveProofs` takes 2.4 µs for a proof, and a lab server about 13. The largest items are the lookups in `sync.Map` (a sixth) and allocation (an eighth).

| Not built | Why |
|---|---|
| Proofs once a second | It halves their messages, and finds a silent source at least 500 ms later |
| Proofs in the segments' messages, or one connection | A proof would wait behind a body, and a pair with one stream would save one message of five |
| Proofs through one server in each region | A server would get a few messages instead of 80 a second, but nothing would show that its own source has failed until a segment stalls |
| One phase of pings for the whole fleet | It would align the relays too, and needs wall clocks that agree. All 47,600 messages would leave at once |
| Proofs over UDP, without acknowledgements | It halves their packets, and needs a port, authentication and support in the emulator |
| Clock readings every 10 s instead of 2 s | The sessions' heartbeats would replace most of them |

The best next step is in placement: relays that choose the same few servers would remove many of the 22,000 pairs with one stream.
