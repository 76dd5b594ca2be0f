# The viewer's retry budget

## Problem

The [first retry policy](viewer-retry-policy.md) guessed from silence whether nodes were slow or dead, and each wrong guess had added a rule. At d88aed5:

| Case | Result | Cause |
|---|---|---|
| A silent server answers late, or two standbys are silent | No attempt for 5 to 10 s; 5.8 s after a `stale-replica` refusal | The viewer suspected an overload |
| Two of three regions fail | No segment and no refusal for 18 s | Three attempts reached only two regions, each further one cost up to 4 s, and the last region redirected to the failed ones |
| A CPU shortage | 2.1 connections for each viewer | Both standbys were tried before the suspicion began |

Three outage tests had been given looser bounds to fit it, and others had been deleted.

## Decision

The viewer guesses nothing. [docs/go-client.md](../internal/delivery/retry/doc.go) has the four rules.

| Question | Who can answer it | Mechanism | It replaces |
|---|---|---|---|
| Is a silent server slow or dead? | Only that server | `102 Processing` | The suspicion, its end, and its exceptions for refusals and lost bodies |
| Is a region cut off, or the last one running? | Only a viewer that follows its redirect | `hops=3` after a redirect to a silent node, as at 1924d69 | Nothing: it had been lost |
| Where is a third region? | The server | A third standby | A search through the directory nodes |
| How often may a viewer try? | | One budget, in which an attempt costs what it costs the cluster | The attempt count, the doubling, two refill rules, the return count, the doubled timeout, and two longer timeouts after a redirect |

**The code is no shorter.** The policy and the viewer had 1,521 lines, and have 1,536; the goal was 1,100. The policy lost special cases and gained three mechanisms, and
the viewer gained the reuse of its request. Nothing else can go without a documented feature: entry lists, raids, throughput reports and the cancellation of handshakes.

**An overdue poll is a third request in flight,** although the design allows two. As one of two, it leaves room for one new attempt, and each timeout replaces
the handshake that a busy standby was about to complete: one traced viewer opened and closed five connections in 6 s. Closing the poll instead would turn
every unsignaled shortage into a handshake for each viewer, as at 1924d69.

## What was wrong at first

Measured with the lab, one run each unless stated. Every run on 4 cores was saturated on purpose, and most were invalid by the lab's own check.

| Version | Result | Fix |
|---|---|---|
| A token bucket that refills with time (35002cf) | In `overload-slow-viewers`, 15,700 refused viewers had full buckets. One brief delay made each dial three nodes: 331,614 timeouts and 4,056 drops, against 2,886 and 0 | Only a 200 or 204 restores the budget (01a10b9) |
| The return to the last node that answered was free (35002cf) | By construction, two handshakes in each backoff of an outage | It waits for the backoff too |
| The first `ConnectDone` measured the round trip (35002cf) | The link emulator's socket, like a local proxy, reports one at once. A standby at 107 ms was replaced after 200 ms: 281 drops with two regions paused | The last successful one counts (50ae917): 123 drops |
| Four attempts without a backoff, with the poll as one of two (50ae917) | Those 123 drops | Three attempts, and the poll does not count: 0 |
| The timeouts of a lost body's retry and of a moved poll spent the budget | The restored random test found 7.2 s without an outcome. On 12 hosts, 8 viewers that had just moved were late after their region's pause | The silence of the viewer's own server is free (bc123f8, 01a10b9) |
| After a failed planned move, a standby got `hops=3` | It was full and had to refuse: 9 drops in 8 random schedules | The viewer returned to its server (f1eb357) |
| That return | 12 and 2 violations in `dense`. The server was full too, and a canceled attempt at the viewer's own server is a drop | A planned move forbids no redirect |
| Canceled attempts continued at the last node that answered | Found by reading: a viewer whose redirected raid switch was refused did not return to its server | 8ed5a70 |
| Without budget, a `stale-replica` refusal led to a backoff and the next candidate (dcd598f) | On 14 hosts, one viewer of a paused region had no further response for 11.5 s. Its next candidate was probably paused too | It asks the refusing node three more times, and returns to it within 4 s. Checked by a unit test and at scale 0.002 |
| A completed response did not cancel an attempt that had started after its last byte | A panic on saturated load hosts | f06bd19 |

## Results

Two of three regions fail for 20 s, at scale 0.002 with 1,200 viewers. Without a quorum nothing is saved, so a refusal is the right outcome. One run each:

| `stale-replica` refusals | d88aed5 | 50ae917 |
|---|---|---|
| Killed | 80 | 19,563 |
| Paused | 0 | 13,429 |

One poll over a transport that does nothing took 4.0 µs and 12 allocations of 1,248 bytes, and then 2.0 µs and 5 of 304 (`BenchmarkViewerNext`, one run each on a busy machine).
One of them came from a header that the benchmark's response lacked.

### The price: a restart on saturated cores

The restored tests require a retry within 2 s of a refused connection, where the first policy waited up to 4 s. So after `faults/restart-all.yaml` (scale 0.003, 4 cores, no raid)
all viewers return in 2 s, before the saves have recovered. 2,200 of 7,700 also came through a directory node, against 200. The histories show few extra connections.

| Viewer, with the same nodes | Median resume | Violations |
|---|---|---|
| d88aed5 | 15.2, 14.0, 13.5, 15.4 s | 1,898; 346; 610; 1,198 |
| A new attempt every 2 to 4 s while the last one is queued (bc123f8) | 17.8 s | 6,316 |
| Every 5 to 10 s (f1eb357, twice; 01a10b9) | 18.5, 14.8, 17.2 s | 6,532; 1,237; 5,394 |

We guessed that redialing caused it, from 36,000 reported timeouts against 5,000. But the new viewer reports each overdue stage, and the old one only each new attempt. The longer wait
gained nothing here, and stays because it bounds the connections of a shortage without a 102.

## Joins of a paused region

Simulated `raid-region-paused`, p99 above the floor in ms. A join takes two timeouts of 200 ms, a redirect by a full neighbor, and then the floor. The tail had a second redirect, because the
displaced viewers filled the chosen server during the first.

**The earlier simulated figures were partly an error of the simulator.** It took the floor at the end of a join. A join that began in the pause and ended after it was compared with a local one.

| Version | Scale 0.02, seeds 1 to 3 | Full scale |
|---|---|---|
| With that error, before and after the new policy | 1,925 | 1,174 |
| **Without it** | 1,262; 1,293; 1,322 | 814; 795 (seeds 1 and 2) |
| A reserve of 10% on the target; 5% and 20% are alike | 1,067; 1,290; 1,322 | |
| Any server, by free capacity, instead of a likely holder | 1,262; 1,285; 1,322 | |
| The emptiest server | 1,262; 1,262; 1,262 | |
| No other server of the neighbor, once one is contended | 1,090; 1,317; 1,322 | |
| The last two together | 1,065; 1,016; 1,052 | 955: many directory nodes chose one server |
| The same, with the emptiest of nine draws | 1,098; 1,003; 1,029 | 934; 918 |

Placement is unchanged, because the best variant loses 120 ms at full scale. It added one condition each to `chooseOfferedServer` and `countSkippedRegions`, for new viewers of a region without summaries.

Measured at scale 0.02, the first policy gave 1,896 and 1,794 on 16 hosts (c77a9a1), with 1 and 7 violations, and 4,442 to 10,502 on 8 saturated hosts. dcd598f gives 1,588 to 1,631 on 14 hosts.
Those runs did not alternate, and the nodes and the lab changed too.

Not built: starting the distant attempt together with the second local one. It would save 200 ms, and add a connection to every join whose handshake is slow.

## The resume target

At scale 0.005 a resume took 3.4 s at p99 after a kill, and 5.2 and 6.2 s after two pauses (one run at bc123f8). The viewer's own part ends at about 3 s:

- After the second pause, 1,401 viewers took over 4 s. For 1,381 of them no server sent their next segment before 3.5 s, because the paused server had held their stream.
- The first pause took a region's only server. A handshake and a first segment from another continent need 1.2 s after the timeout of 2.9 s.

A shorter timeout needs shorter holds, and so more responses for every viewer.
