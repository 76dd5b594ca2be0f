# A slow server loses its work

## Problem

An independent, model-run test found that a server which stalls repeatedly [kept its streams, viewers, joins and gateway role](bug-slow-server-gets-new-broadcasts.md#what-remained). Each stall of over 0.9 s dropped viewers, and joins and resumes refilled the server.
[At full size](full-size-time-table.md), the 37 of 308 hosts with the most stolen time had a third of the violations at their servers.

The cause: such a server answers pings and sends reports, and directory nodes knew only silence and capacity.

## Decision

The detector that ranked new backups has moved to `cluster.Slowness`, and its result is in each report. A second instance watches the [incoming link](bug-slow-inbound-link.md).

| Level | Begins | Ends | Effect |
|---|---|---|---|
| Recent | After 2 s of lost time, or the second stall of 0.9 s in a minute | 30 s after the last loss, or a minute after such a stall | The last choice for new work |
| Lasting | With a loss at least 5 s later | 5 s after the last loss, or 15 s after such a stall | Replicas are drained, and partners replace the server |

Packages `placement` and `ownership` list the rules. These prevent a feedback loop:

- No rule applies while more than a third of the servers are slow, or more than one of up to five. A directory node counts its region, and a holder its peers.
- A slow server keeps its capacity, and precedes a spill or a refusal.
- One pause has no effect, and one series of under 5 s moves nothing. A server that its own load has slowed stops losing work 5 s after it has recovered.
- A directory node drains five replicas a second of each slow server. A partner replaces it in one stream in 4 s, and not during another repair.

| Option | Why not |
|---|---|
| A slow server reports no capacity | If all are slow, the region refuses or spills every viewer |
| It hands its streams over itself, as after a read fault | A stall between its seal and its swap stops the stream. Its partners are prompt, and store the window |
| Only prompt partners replace it | Then no server replaces a pair of two slow ones |
| The state of the link also replaces holders | A server with one peer cannot tell its own link from that peer's, and the repair would use the slow one |
| Only the sum of lost time | It caps a stall at 1 s, so stalls of any length that are 10 s apart never count |
| The replacement of a region's only replica goes to the stream's next server. **Built first** | It pulled through a gateway, and the planner then moved the viewers again |

## Measurements

The lab ran 12 servers in 2 regions with 96 streams and 1,500 viewers for 75 s, on 4 cores of a shared machine. A script paused one server of each region repeatedly, so no violation is excused.
Each cell compares one run before the change with one after it, with the same pauses. The first three rows show intermediate versions.

| Version; pauses and gaps, s | Dropped viewers | Delayed saves | Join p99, ms | Save to viewer p99, ms | Upload p99, ms |
|---|---|---|---|---|---|
| Without the rule for long stalls; 0.4 to 2.4 and 0.5 to 2.5 | 172 → 207 | 21 → 21 | 559 → 476 | 1,006 → 1,014 | 1,178 → 1,290 |
| With it; 0.4 to 1.5 and 0.5 to 4, seed 2 | 104 → 77 | 0 → 1 | 619 → 500 | 615 → 228 | 595 → 491 |
| The same pauses, seed 4 | 12 → 4 | 1 → 1 | 476 → 411 | 792 → 209 | 520 → 268 |
| **Final,** seed 3 | 82 → 21 | 6 → 1 | 480 → 474 | 898 → 197 | 481 → 180 |
| **All 12 servers** pause like that. Both runs **invalid,** because four shared the cores | 1,142 → 1,020 | 88 → 81 | 1,744 → 1,698 | 1,541 → 1,562 | 2,197 → 2,118 |
| No pauses; one server has a third of its CPU time | 0 → 0 | 0 → 0 | 478 → 474 | 191 → 235 | 63 → 876 |

With all servers pausing, planned moves went from 835 to 643, and no stream was rebalanced. In the last row, failovers happened to take all 19 streams within 5 s in the earlier build.
They took 15 in the later one, and the other four needed 14 s more. Skipped segments went from 21 to 0. Both builds had about 120 excused violations.

`scripts/packet-shortage.sh` at scale 0.001, once each and beside each other, had 1,677 → 2,058 violations, and deliveries recovered after 2 → 1 s. The later build had other changes too, and that difference was not traced.

**Wrong guess:** that a slow server's view of its peers suffices to replace a slow partner. Its last peer is that partner, so all seemed slow, and three streams kept two slow holders for a minute.
It now leaves itself out of that count (`TestTwoSlowHoldersAreReplacedInTurn`).

## Costs and limits

- The first stalls still drop viewers. With long stalls from the start, that is most of the server's viewers.
- A replaced owner's backup becomes the owner, as in a failover, so saves from the broadcaster's region take one more distant round trip. Each replacement copies a window.
- Each moved viewer and each join that still enters at the server costs a handshake.
- Slowness is a threshold. If over a third of a region's servers pass it, the worst are not avoided either.
- Standbys in other regions are chosen without it.

**Tests.** `TestServerThatStallsRepeatedlyLosesItsStreams`, and those of `slowness_test.go`, `slowservers_test.go` and `slowserver_test.go`.
