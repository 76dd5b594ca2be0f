# What the remaining failures at peak were

Each was reproduced with `bitlark-lab run --record-history`, and traced in the clients' exchanges. Runs are on a busy 32-core EPYC virtual machine, and each figure is **one run** unless it lists several.
Times are in seconds. [Performance](earlier-figures.md#faults) has the final figures.

## Dropped viewers in a partition

All sampled drops of `partition-server` were HLS players:

| Time | Exchange |
|---|---|
| 32.41 to 34.71 | A blocking reload waits in vain, because a holder is cut off. It then gets the 301 of a planned move |
| 34.71 to 35.41 | The target waits for a proof, and the player's 3 s for a playlist end |

The move was checked only after the wait. Now a reload that has waited is answered, and the next one is moved before it waits. The segment between them is not moved, since that would cost a second redirect.
A longer timeout in the player would also have delayed every departure from a paused server.

The runs had `partition-server.yaml` at scale 0.005, cut to one partition of an owner and one of a source. Before, 13,000 viewers with `--hls-share 0.1` had one drop. Afterwards, 6,500 with 0.3, on servers of half the capacity, had none.
Two runs at the full size were starved by other programs, and say nothing. The run with `--parts` was not repeated.

**Wrong guess:** that the target blocked a second time. The redirect already removes the directive.

## Refused joins after the loss of a region

All four of one run came 0.8 s after the kill, when the fullest server went from 76 to 90%. Standbys kept three times their recent displaced viewers free, which closed them. Three viewers had then been sent to the dead region,
whose summary was still valid, and could not be redirected again. The simulator has the same rules, and showed it on mixed capacities. Neither an admission hold nor the reserve for repair, the earlier suspects, appears in these traces.

The reserve is there to keep a raid out. Ordinary joins take 0.17% of a server each second, so recent new viewers may now have 1% of the link despite it.

| | Before | With the 1% |
|---|---|---|
| `peak-region-lost-small`, measured: refused of 585 joins | 4; earlier 3 and 24 | 0; 0 of 554 with seed 5 |
| `peak-region-lost-mixed`, simulated at 0.25: background join p99.9; refused | 3.44; 0.204% | 0.72; 0.016% |
| The same with seed 7 | | 0.69; 0.006% |
| A fleet that ends 86% full, simulated at 0.25: refused joins | 16.5% | 5.5% |
| There, admitted viewers that are refused once, of 112,500 | 344 | **401** |

The last row is the cost.

## A paused region

The silence timeout of 2.9 s was followed by 0.2 s at the first standby, which is paused too, and by two long round trips. The viewer now starts those at 2.5 s, when a running server has answered, and holds the request until 2.9 s.

| `peak-region-paused`, simulated at 0.25 | Resume p50; p99 | Cost |
|---|---|---|
| Before | 2.83; 4.08 | |
| [A spare connection](shared-standbys.md#preparing-the-standby) | 2.68; 3.85 | Twice the connections |
| **Early handshakes** | 2.49; 3.66 | One handshake if a poll takes 2.5 to 2.9 s, at most once in 10 s, and none after a 102 |

A timeout of 2.5 s would gain as much, but each such poll would lose its slot.

**With parts** the slowest viewers had all resumed at a stream's new backup. That lacked the first parts of the open segment, and so passed on none until the segment was whole. It now fetches them from the other origin.
The workload is the fleet of `partition-server.yaml` at scale 0.005, with 2,500 viewers, no raid, and a pause of the fullest server for 10 s. Its resume p99 fell from 4.23 to 2.42. The parts after the first still take 1.3 s, because each needs a new connection to a distant owner.

**With whole segments,** that workload stayed at 4.14, from 4.18. Its tail is the streams that the paused server owned: the upload begins up to 2 s after the pause, is hedged after 0.6 s, needs 1.5 s
for a new connection over an ocean, and the viewer's body 0.6 s.
The publisher now keeps a connection to its backup. In alternating runs, resume p99 is 3.85 and 3.85 with it, and 4.14 and 4.14 without. That costs a server about 50 idle connections and 2.5 requests a second at full scale (calculated).
The lab closed a publisher's idle connections after 5 s, and now does so after the 90 s of the default transport. This seed's latest uploads begin 1.5 s after the pause, so other phases can still miss 4 s.

## A region that is cut off

Its servers give viewers up between proof ages of 2.75 and 4.5 s, and resume p99 is 5.36, simulated at 0.25. With all given up by 3 s it is 4.32, which still misses 4 s, and save to viewer p99 rises from 0.75 to 0.94.
That was not kept. Each release needs a lookup, and the largest region's 390,000 would take its three directory nodes far longer than 0.25 s, which the simulator does not model. Redirects to the viewer's own standby would need none, and were not built.

## A region is lost on busy cores

In one history, 2,400 displaced viewers canceled about 3,200 attempts, and its profile suggests 3,500 handshakes. Each gave its first standby four round trips, and then dialed a second one that was as busy. A dial to a dead directory node next canceled the first.

Each row adds to the first, and has `busy-region-lost` cut to 20 s. Runs of one build differ by over 1 s.

| Build | Resume p99 | Violations |
|---|---|---|
| Before | 6.9, 7.0 | 2, 3 |
| A standby that has accepted the connection gets 2 s | 4.5 | 0 |
| That, and handshakes may delay deliveries for 2 s instead of 1 | 4.25 | 0 |
| It gets the rest of the crashed server's 2.9 s | 5.5 | 0 |
| **That, and the publisher's connection to the backup** | 4.1; uncut 4.5 and 5.6 | 9; 0 and 0 |
| That, with the delay of 2 s | 4.2, 4.9 | 0, 0 |

A fixed 2 s was not kept, because a crash beside a paused standby would then break the 4 s bound for a resume. The rest of the timeout is never later than a pause. The delay of 2 s is within the noise, and was not kept.
"Before" is worse than the 4.7 to 5.0 of [an earlier day](recovery-order.md), on a host that was now about 80% busy.

What remains is the save path. In the slowest resumes, the next segment is complete 1.1 s after the kill, its first upload takes 2.3 s through a takeover and two slow starts, and its body 0.65 s.
The nine violations were two slow saves, and seven viewers whose server sent not even a 102 for 3.1 s. An early handshake makes it more likely that a standby wins such a race.

## Everything restarts

With a tenth of the viewers, the first acknowledgement still came 8.2 s after the restart. So **the suspicion that handshakes delay the directory nodes was wrong**: the time went into round trips.

| Step, with that load | Ends after | Change |
|---|---|---|
| etcd has a leader | 0.9 to 2.0 | |
| Its members have compared their histories, and raised the cold-start floor | 1.0 more | |
| A node has joined the generation: four reads | 0.5 to 0.8 more | Two reads |
| It has registered, and is ready | 0.7 to 1.8 more | |
| The restart epoch | 0.8 more | |
| The first upload | 1.5 to 2.4 after its start; 0.5 at the owner | In an outage, the owner precedes each other node |

A publisher went through its twelve URLs in turn, so its first upload usually reached a distant node, which forwarded it.

With the full load, each row adding to those above:

| Build | First acknowledgement after the restart, p50; p99 | Violations |
|---|---|---|
| Before | 8.5; 10.2 | 28; earlier 335 and 554 |
| The owner first | 7.8; 9.7 | 96 |
| Two reads, and the early handshakes | 7.7; 9.3 | 24 |
| The connection to the backup, and the wait for a standby | 7.2; 9.6 | 10, 3 |
| A backlog has until 5.6 s on a saturated server | 7.4; 9.9 | 9 |

No run dropped an upload. The ten violations were drops: a backlog's body starts 0.4 s before its deadline, and one stall of a saturated server reset it. That led to the last row.
Two later runs each had two window fetches that began just before the outage, and got no answer in their 15 s. They were not traced. The region with the most viewers for each server starts its epochs over 1 s after the others.

Every other sampled violation is the marker of the jump in numbers, delivered over 11 s after the restart to a viewer that lacks no saved segment. The checker reports any gap without a segment as `order/skipped`, unless a fault excuses it.
By the text of that promise, a number that was never saved is not owed. The checker is unchanged: judging such a gap at the time of its save would be a new excuse.

## Smaller changes

| Change | Reason |
|---|---|
| A restarted HTTPS server accepts moves, and counts as serving, only once it is ready | It did both as soon as it listened |
| Directory nodes tell a restarted server the rate of its last report | With an empty disk it reserved nothing. Refusing all new viewers at each first start would close a new cluster |
| `rolling-restart` drains a server again that restarts by itself | Its command may be what installs the release |
| `priority-listen` stays off in the samples | They serve plain HTTP, which has no queue of handshakes. They name it in a comment |
| `absences` stays apart from `releasedSlots` | One holds capacity until a slot exists anywhere, and the other a credit on this server. A merged entry would need both sets of fields and ends |

Not attempted again: the deep packet queue, whose [best case](bug-cpu-shortage.md#a-deep-packet-queue-open) is 22 s; HLS players after a stall of 8 s, whose backlog exceeds the link; and the admission hold across a complete partition.

## Earlier figures

These stood in the manual until this change. [Standbys](shared-standbys.md) and [recovery](recovery-order.md) have the others.

### Faults

Measured over HTTPS at `dcd598f`, which precedes today's [order of recovery](../docs/design/capacity.md), on 4 to 32 cores of EPYC virtual machines. Each workload has one run at scale 0.005,
or 0.01 for the last two. Times are in seconds, of a run's worst fault. Misses are bold. [The journal](fault-runs.md#runs) has each run.

```sh
bitlark-lab run workloads/faults/NAME.yaml --scale S    # For random: --random-faults 6s --warm-up 20s --seed N
```

| Workload | Violations | Resume p99 | Failover acknowledgement | Two copies again |
|---|---|---|---|---|
| Target | 0 | 4 | 3 | 60 |
| `kill`, on 12 busy cores; on 28 idle ones | **11**; 0 | **6.2**; 3.9 | **4.3**; 2.3 | 12 |
| `pause-10s`, `pause-30s`, `wipe-both-holders`, `host-lost` | 0 | **4.4 to 5.3** | 2.6 to 2.9 | 10 to 20 |
| `partition-server`, `partition-region` | 0 | | | 28 to 30 |
| `etcd-down`, `directories-down`, `overload-slow-viewers` | 0 | | | |
| `dense` | **1** | **5.5** | **5.7** | 48 |
| `random`, nine seeds | 0 | 3.8 to **4.4** | 2.5 to 3.0, once **7.3** | 40 to **62** |

A resume waits for its stream's failover, and at these scales often crosses an ocean. A repair time includes the repairs of faults in the next 15 s, and most runs repair less than a full window.
Large repairs are now [paced](../docs/design/capacity.md#repair-time) to 30 to 48 s.

### Owner failover

The longest of three failovers in each run, on 2 cores, from the fault to the next acknowledgement: 1.33, 0.62 and 0.52 s for a killed owner, and
1.63, 1.63 and 1.53 s for a paused one. The target is 3 s. [Faults](earlier-figures.md#faults) has it under load and with regional delays.

While etcd was paused for 15 s, a server's sockets rose by 7%, from 126, and a directory node's did not rise. The target is under 20%. No viewer retried, and no promise was violated.
That is one run on 6 cores, of 70 servers in 14 regions with 280 streams and 840 viewers:

```sh
go test ./test/e2e -run - -bench MetadataOutage -benchtime 1x -outage-servers 5 -outage-streams 4 -outage-duration 15s
```

## The partition with parts, later

`partition-server` cut to 60 s and its first partition, at scale 0.005 with `--parts --hls-share 0.1`, on 32 idle cores. Three runs at 53bad3e alternated with three at 56604d1.
Neither commit had a violation, so this cut does not reproduce the drops and does not confirm their fix.
The partitioned server owns the raid's stream, and the raid's join p99 was 5.0 to 6.2 s, against 4.3 to 5.1 s before. The slowest joins took 11 s at both commits. That is not traced.
