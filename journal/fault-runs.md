# Fault runs after the rebuild of delivery

## Problem

Every fault workload and the black-box check should end without a violation. At `63a5144`, `blackbox local --seed 1 --duration 4m` had 43, all of
freshness, and the lab had several kinds. **The goal is not met.** No valid run violated a clause of promise 1 or 2, but repair took over 60 s in three.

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

## Open: saves wait on a full link

`isolation/save-delayed` is the main remaining kind. Uploads of untouched streams take 2 to 4 s when a server is about 90% full.

- Wrong guess: the CPU. `kill`, cut to 32 s, has the same violations at the same instant on 16 cores of which it used 5 on average.
- Unsupported guess: the scheduler's credit of 100 ms for late timers. With 20 ms, a shortened overload had an upload p99 of 300 ms instead of 306. Neither run had a violation, and the second was invalid.
- Likely: all saves to one partner share one connection. It needs about three times one viewer's rate, and gets one viewer's share while the link is
  oversubscribed. Pacing at 98% drains such an excess at 2%.

| `kill` cut to 32 s, at `c62f2b9` | Violations | Upload p99, max (s) | Why it is not in the product |
|---|---|---|---|
| Unchanged, one run | 5 | 0.56, 2.1 | |
| 16 save connections, by a hash of the stream, one run | 0 | 0.59, 1.3 | It changes the protocol between releases |
| Sustained pacing halfway between the reserved share and 98%, two runs | 0, 0 | 0.39, 1.3; 0.33, 1.4 | It fails two tests of the share of repair and window fetches |

That is too few runs to choose: the count varies between 0 and 39 for one workload.

## Runs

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
