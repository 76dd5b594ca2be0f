# Fault runs after the rebuild of delivery

## Problem

Every fault workload and the black-box check should end without a violation. At `63a5144`, `blackbox local --seed 1 --duration 4m` had 43, all of
freshness, and the lab had several kinds. At `dcd598f` two of the lab's 20 [runs](#runs) have violations, 12 in all, so **the goal is not met**.

## What was fixed

The black-box figures are for the first five rows together. No change was measured by itself, except by a unit test.

| Symptom | Cause | Rule | Commit |
|---|---|---|---|
| The Go viewer replaced arriving bodies at 40 kbit/s | A TLS record of 16 KiB is 3.3 s of silence, and one record is no measurement | A connection's first 128 KiB use records of 4 KiB | `f36310e` |
| A stock viewer got a second body after a reset | It was sent to another region, or came after 2.5 s, or was the 11th of that second | Every reset is announced to at least the 32 nearest servers, for 6 s | `0e35f1d` |
| A redirect preceded the refusal of a lost body | Moves and stale proofs were checked first | The refusal is checked first | `0e35f1d` |
| A server sent an old segment after a pause | The choice outlived the wait for the link | Headers expire with the body's deadline, and the server chooses again | `0e35f1d` |
| `no-capacity` after a `stale` redirect | Directory nodes and HLS dropped the mark | All keep it | `0e35f1d` |
| A resume had no headers within 4 s | Probably they waited for the link with the body | They leave at once | `0e35f1d` |
| Bodies took three times their link time on small servers | The chunks of equal deadlines were interleaved | A begun body is completed first | The parent of `c62f2b9` |
| A link of half the bitrate skipped an owed segment | It cannot recover 0.84 s in the queue | Its bodies have the priority of first segments | `c62f2b9` |

Rejected by reasoning: the dynamic record sizing of `crypto/tls` counts records, so ten refusals on a connection would end it. Counting bytes below TLS
would help only the Go client. The cost of unlimited reset notices in a large region was not measured.

## Two clauses that cannot both hold

A reset counts as a refusal only if the next request gets 503, and an outage of directory nodes excuses nothing. But a stock viewer chooses where
its next request goes. One was reset in time at 17.10 s, was sent to a paused directory node, gave up on it at 21.69 s, and got its 503 at 22.86 s. No running node
could have answered sooner. Most of the remaining black-box findings are of this kind. Counting them as the stock client's own resume left 0, 1 and 2 of 5, 15 and 7, but also hid
one real missed refusal, so the checker is unchanged.

## Saves

[Slow uploads on full servers](late-saves.md) were most of the lab's violations, and have their own entry.

## Repair over 60 s

The lab reported 64 to 108 s, or no end. There were two causes.

**The figure added up successive faults.** It waited for a second in which no server lacked a segment, so `dense` attributed 108 s to a pause of a directory node.
Servers now export the age of their oldest repair. A fault's figure omits repairs that began after the next fault and over 15 s after itself, and the report has the longest single repair.
Wrong first attempt: counting the age from the partner's last answer, which precedes the fault, gave each repair to the fault before. A new backup that fails during its repair
starts the age again, so the longest repair is no bound on a stream's time with one copy.

**One connection carries 16 MiB in a round trip.** A repair of 72 s in `partition-server` was real. One server sent the windows of 83 streams, 60 Gbit, to one backup
145 ms away, at 936 Mbit/s. A source now answers on four connections (`ea3aadc`). The requester names the connection, so a
requester of `1924d69` gets all answers on the only one that it accepts. Spreading the backups further would not help a region with one server, and larger socket buffers are the operator's.

Measured with the streams of `kill.yaml` at scale 0.005, 300 viewers, and both servers of one region killed at 70 s. The two builds ran at once on 4 cores, with seeds 1 to 3.
The longest repair took 30, 36 and 31 s on one connection, and 11, 12 and 12 s on four. The slowest failover acknowledgement took 1.7 s each time, and then 2.2, 2.4 and 1.7 s.
Three of the six runs had slow second uploads in their warm-up of 10 s, before any repair.

## Failover acknowledgements over 3 s

Nearly all followed another failover by less than 20 s, and so waited for the 2 s that were [added against takeover storms](ownership-protocol.md#takeover-storms). That
extension had not prevented [the storms of a CPU shortage](slow-partners.md), and servers have since measured their queue delay. So it was removed (`6317248`).

To look for storms, the largest region of 18 servers was cut off, with the load of `random.yaml` at scale 0.015 on 4 saturated cores. Alternating, seeds 1 to 3 had 138, 137 and 137 failovers with the
extension, and the same without. The original storm, on 24 servers, was not repeated. The slowest failover acknowledgement of `random` seed 27 fell from 5.8 to 2.6 s (one run each, with other changes).

Two kinds remain. A server that has itself just been paused adds up to 2 s to its timeout, which probably explains `dense`. And in 3 of 12 runs of `pause-10s` the slowest took 4.8 to 4.9 s. In the one whose log was read,
two hedges made no progress for 2.5 s while 3,200 viewers resumed at the same servers. Whether they waited for their handshakes was not traced. The 7.3 s of `random` seed 23 is untraced
too: its takeovers ended within 2 s, and one hedge timed out.

After a failover, some replicas got their next segment 1.7 s after its save, and about 1 s after they had subscribed to a new source. That matches slow start on a new connection. It is unchanged.

## Found while delivery and the viewer were rewritten

| Workload | Finding | Outcome |
|---|---|---|
| A cut region | The new Go viewer dereferenced nil | Fixed |
| `overload-slow-viewers` on saturated cores | 15,000 refused joiners dialed again after short timeouts: 331,614 timeouts instead of 2,886, and 4,056 drops | The retry budget refills only for a served viewer |
| `dense` | A saturated server ignored a slow link's first measurement, and sent a body that ended at 7.2 s | Fixed |
| `random`, seeds 24 and 27 | The target of a planned move paused, and the viewer was then refused elsewhere: 2 to 13 drops in a run | **Excused, not fixed.** The promises excuse viewers that were sent to a failed server, and the checker saw that only after a kill (`fba7f6a`) |
| `dense` | The checker forgot a standby's refusal if the paused server answered later | Fixed (`fa093b7`) |
| `dense` | The checker records an exchange when it ends, so it misses the bytes of a body that is still open when a second attempt ends | Open. It can report a false `resume-late` |

## Runs

[Performance](earlier-figures.md#faults) has the runs of `dcd598f`. Its random schedules had no violation. Times are in seconds:

| Seed | 21 | 22 | 23 | 24 | 25 | 26 | 27 | 28 | 29 |
|---|---|---|---|---|---|---|---|---|---|
| Excused | 3,406 | 4,563 | 4,374 | 5,523 | 2,705 | 5,008 | 5,692 | 4,209 | 4,652 |
| Slowest failover acknowledgement | 2.7 | 2.6 | 7.3 | 2.5 | 2.7 | 2.6 | 2.5 | 2.7 | 3.0 |
| Longest single repair | 41 | 37 | 38 | 47 | 40 | 45 | 52 | 49 | 29 |

The violation of `dense` is a slow link whose server paused during a body. Its standby, on another continent, redirected it, and the next server refused it too late.
The first `kill`, on 8 cores, was invalid: the load generator was 59 ms late at p99. It had no violation, a resume of 6.1 s and a failover acknowledgement of 4.5 s.
Its repetition on 12 cores was valid and had 11 violations. Earlier builds had none in `kill`: `50ae917` on 8 cores, and `439f812` on two hosts.
`overload-slow-viewers` saturates 8 cores. At `fa093b7` such a run stalled its load generator for 3.5 s, and had 2,275 violations.

### Earlier runs

Measured once each on 8-core virtual machines, over HTTPS, with the files' loads and seeds. `random-N` is `--random-faults 6s --warm-up 20s --seed N`.
Times are in seconds. Resume, failover and repair are the maxima over a run's faults, and "unfinished" means that the lab saw no end for at least one.
† is that commit's change on `53e1cc3`, without the viewer's return to its standby. The checkers became stricter after `63a5144`.

| Workload | Commit | Scale | Hosts | Violations | Excused | Resume | Acknowledgement p99 | Failover | Repair |
|---|---|---|---|---|---|---|---|---|---|
| `dense` | `63a5144` | 0.01 | 1 | 6 `resume-late` | 2,650 | 6.3 | 3.2 | 6.2 | unfinished |
| `dense` | `0e35f1d` | 0.01 | 1 | 1 `late`, 1 `resume-late` | 2,561 | 5.4 | 3.3 | 5.3 | unfinished |
| `dense` | `c62f2b9`† | 0.01 | 1 | 22 `dropped` | 2,663 | 6.3 | 3.5 | 5.3 | unfinished |
| `dense` | `c62f2b9` | 0.01 | 1 | 1 `resume-late` | 2,647 | 6.5 | 3.2 | 6.0 | unfinished |
| `directories-down` | `0e35f1d` | 0.005 | 1 | 0 | 0 |  | 0.6 | 0.8 | 0.0 |
| `directories-down` | `c62f2b9`† | 0.005 | 1 | 0 | 0 |  | 0.6 | 1.1 | 0.0 |
| `etcd-down` | `0e35f1d` | 0.005 | 1 | 0 | 0 |  | 0.2 |  | 0.0 |
| `etcd-down` | `c62f2b9`† | 0.005 | 1 | 0 | 0 |  | 0.5 |  | 0.0 |
| `host-lost` | `63a5144` | 0.005 | 4 | 0 | 3,750 | 5.5 | 0.4 | 2.9 | 36.5 |
| `host-lost` | `c62f2b9` | 0.005 | 4 | 0 | 3,741 | 5.8 | 0.4 | 2.9 | 35.5 |
| `kill` | `63a5144` | 0.005 | 2 | 19 `save-delayed` | 11,447 | 4.2 | 0.4 | 3.3 | 43.5 |
| `kill` | `c62f2b9`† | 0.005 | 2 | 16 `save-delayed` | 11,576 | 5.8 | 0.4 | 3.0 | 43.5 |
| `overload-slow-viewers` | `63a5144` | 0.005 | 4 | 74 `save-delayed` | 0 |  | 1.2 |  |  |
| `overload-slow-viewers` | `c62f2b9`† | 0.005 | 2 | 10 `late`, 71 `save-delayed`, 43 `skipped` | 0 |  | 1.6 |  |  |
| `partition-region` | `63a5144` | 0.005 | 2 | 1 `save-delayed` | 1,834 |  | 2.4 |  | 68.5 |
| `partition-region` | `c62f2b9`† | 0.005 | 2 | 0 | 2,328 |  | 2.1 |  | 68.5 |
| `partition-server` | `63a5144` | 0.005 | 1 | 0 | 10,727 |  | 1.5 |  | unfinished |
| `partition-server` | `c62f2b9`† | 0.005 | 2 | 39 `save-delayed` | 13,261 |  | 1.6 |  | unfinished |
| `pause-10s` | `63a5144` | 0.005 | 1 | 8 `save-delayed` | 12,540 | 7.3 | 0.6 | 3.2 | 25.5 |
| `pause-10s` | `c62f2b9`† | 0.005 | 2 | 25 `save-delayed`, 3 `dropped` | 13,076 | 6.2 | 0.6 | 2.5 | 25.5 |
| `pause-30s` | `c62f2b9`† | 0.005 | 2 | 60 `save-delayed` | 13,411 | 6.1 | 0.6 | 3.5 | 45.5 |
| `random-21` | `a923bf3` | 0.01 | 1 | 5 `save-delayed` | 2,737 | 4.6 | 1.2 | 5.5 | 36.4 |
| `random-21` | `c62f2b9` | 0.01 | 1 | 5 `save-delayed` | 2,814 | 5.8 | 1.3 | 5.6 | 56.5 |
| `random-22` | `a923bf3` | 0.01 | 1 | 0 | 4,741 | 3.8 | 0.5 | 3.5 | 59.3 |
| `random-22` | `c62f2b9` | 0.01 | 1 | 0 | 4,440 | 3.9 | 0.5 | 3.5 | unfinished |
| `random-23` | `63a5144` | 0.01 | 1 | 11 `save-delayed` | 3,446 | 6.1 | 1.6 | 6.1 | 47.3 |
| `random-23` | `c62f2b9`† | 0.01 | 1 | 2 `save-delayed` | 3,583 | 6.1 | 1.9 | 6.2 | 64.3 |
| `restart-all` | `63a5144` | 0.005 | 4 | 262 `late`, 24 `save-delayed`, 1,391 `skipped` | 25,956 | unfinished | 1.4 | 14.0 | 0.0 |
| `restart-all` | `c62f2b9` | 0.005 | 4 | 2 `late`, 17 `save-delayed`, 13 `skipped` | 27,354 | unfinished | 0.9 | 13.4 | 11.5 |
| `wipe-both-holders` | `63a5144` | 0.005 | 1 | Invalid: 2,784 | 7,664 | unfinished | 3.2 | 9.4 | unfinished |
| `wipe-both-holders` | `a923bf3` | 0.005 | 2 | 0 | 5,562 | 5.0 | 0.3 | 2.0 | unfinished |
| `wipe-both-holders` | `c62f2b9`† | 0.005 | 2 | 17 `save-delayed` | 5,541 | 5.7 | 0.3 | 2.9 | unfinished |

The second and third `dense` runs lost 2.7 and 2.9 cores to other machines; the 22 drops and the 3 of `pause-10s` are not traced. `overload-slow-viewers` peaked at 7.2 of 8 cores
on two hosts. `full-scale-host-lost` was not run.

| `blackbox local` | Commit | Violations | Of the Go client | Excused |
|---|---|---|---|---|
| `--seed 1 --duration 4m` | `63a5144` | 43 `late` | 34 | 270 |
| `--seed 1 --duration 3m` | `0e35f1d` without the resume's headers | 5 `late` | 0 | 263 |
| `--seed 2 --duration 4m --upload-stall 12s`, all adversaries | `0e35f1d` | 14 `late`, 1 `skipped` | 1 | 172 |
| `--seed 3 --duration 4m` | `0e35f1d` | 7 `late` | 0 | 461 |
| `--seed 1` | `c62f2b9`† | 5 `late` | 1 | 398 |
| `--seed 2` | `c62f2b9`† | 17 `late` | 1 | 323 |
| `--seed 3 --duration 4m` | `c62f2b9` | 2 `late`, 1 `dropped` (a switching viewer got `no-capacity`; not traced) | 1 | 426 |
