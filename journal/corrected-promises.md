# Checking the corrected promises

## Problem

At `1924d69` both checkers passed runs in which users were harmed:

- Saves waited for viewers, so that nothing was skipped. Freshness counts from the save, so it held while every viewer fell 58 s behind the encoder.
- A redirect to the same server, a first body, or a marker whose body never arrived satisfied freshness. Viewers went 14 s without video or a refusal.
- Any fault excused every drop and skip in the cluster, for 91% of the random runs' time, and the summary did not print what it excused.

## Decisions

| Clause | Change |
|---|---|
| Isolation | New. A checker cannot see what a save waits for, so it bounds the save's time, and compares a disturbed stream with a control stream |
| Freshness, fault excuses | Stricter, as in `docs/promises.md` |
| No skips | Narrower. The old clause contradicted prompt saves: seven segments saved at once cannot cross a link of 1.2 times the bitrate in 6 s |
| Failure of the viewer's own server | **Deliberately weaker.** The Go viewer keeps the 6 s only on a link of twice the bitrate with nothing outstanding over 2 s old, and otherwise has headers or a refusal within 4 s of its last byte. The last-moment hedges that served the other cases opened 71,000 connections for 7,600 viewers in one CPU shortage |

Options that lost:

- **A replay that never restarts.** At the declared bitrate a backlog never drains, so after one stall nothing would ever be owed again. The replay restarts
  when the viewer has had to wait for a save.
- **A replay that continues from each real delivery.** It owes more than the clause says, whenever a server has used spare capacity.
- **A replay at a slow link's nominal rate alone.** On a link of 0.8 times the bitrate, headers and retransmissions cost 0.1 to 0.2 s for each segment, which add up. Four skips
  in 4,376 deliveries looked owed at 3.4 to 4.0 s, and would really have arrived after 4.4 s. Below the bitrate, the replay now never runs ahead of the link.
- **One worst wait for each segment**, as the lab's summaries had. An excused viewer then hides an unexcused one. Ordinary waits still cost one instant for each
  segment; waits after a failure, on a slow link or over 6 s keep their server.
- **Slow viewers that read slowly.** Behind a large receive buffer the server's kernel sees a fast link, and behind a small one a closed window. Neither is
  a slow link. The black-box check now gives each such viewer an address and a `tbf` queue.
- **Separate runs with and without adversaries.** Two streams in one run see the same machine at the same time, in half the time. Each save also has an absolute bound,
  for a delay that both streams share.

## The new checkers on `1924d69`

Measured once each, with the `--control-stream` command of `docs/verification.md`, `--tls=false --enter-at-servers=false`, that release's `bitlark`, and one kind
of adversary. The Go client is that of `d4127df`. Lag is the median from the encoder to a fast viewer of the disturbed stream. The control stream's was at most 0.09 s.

| `--adversaries` | Lag | `isolation/save-delayed` | `isolation/behind-control` | Other violations |
|---|---|---|---|---|
| none | 0.04 s | 0 | 0 | |
| `slow` | 6.2 s | 7 | 21 | |
| `lying` | 8.5 s | 8 | 24 | |
| `visiting` | 4.2 s | 7 | 30 | |
| `pausing` | 0.04 s | 0 | 0 | 3 `overload/dropped`, 24 `overload/false-slow-link` |
| `very-slow` | 8.6 s | 8 | 24 | 14 `freshness/late` |

For the excuses, a bug was planted in a copy of that release: a server answers 503 for 3 s after it loses a directory node. `bitlark-lab run` had six servers,
200 viewers and `{at: 4s, type: kill, target: {role: directory, region: 0}, restart_after: 8s}`. The old checker printed "0 dropped" and exited 0, with 64 excused.
The new one printed 64 `overload/dropped` and exited 1.

## The rebuilt delivery at `fb57063`

Measured once each on 8-core virtual machines, over HTTPS with entry at servers. At `--scale 0.0075`, `kill` and `partition-region` saturated all 8 cores and
collapsed, so the first ten rows have that scale's nine servers with **a third** of the capacity, streams and viewers. The other rows have their usual loads.

| Workload | Violations | Excused | Cause |
|---|---|---|---|
| `kill` | 0 | 4,704 | |
| `partition-server` | 0 | 4,070 | |
| `wipe-both-holders` | 0 | 1,841 | |
| `directories-down` | 0 | 0 | |
| `etcd-down` | 0 | 0 | |
| `overload-slow-viewers` | 0 | 0 | |
| `pause-10s` | 3 | 4,112 | 503 `slow-link` for a fast viewer, just after its former server's pause ended |
| `pause-30s` | 2 | 4,438 | The same |
| `partition-region` | 7 | 1,652 | A distant server reset a first body that slow start could not deliver in time |
| `restart-all` | 7,613 | 7,440 | Invalid: the resumes saturated the machine |
| `dense` | 23 | 2,506 | 15 drops, not traced. 8 `resume-late`, of which the samples show the last checker error below |
| `random`, seeds 21, 22 and 23 | 1, 0, 10 | 2,956, 4,642, 3,555 | Seed 21 as `pause-10s`. Seed 23's drops are not traced |
| `blackbox local --seed 1 --duration 4m` | 50 | 313 | All freshness, 44 of them on links below the bitrate. It ran on 16 shared cores |
| `--seed 2 --duration 8m --upload-stall 12s`, all adversaries | 79 | 487 | All freshness |

`d022196` and `5989159` address the two causes in the pause and partition rows. These runs were not repeated on them. No run violated promise 1 or 2.

Real runs showed four errors in the lab's new checker, all about a viewer's two concurrent attempts or its departure:

- A standby's refusal was charged before the open body had ended, when the time of its last byte was unknown.
- A body that completed while the viewer left was recorded twice, and after the first fix not at all.
- A second attempt that the client cancelled was counted as a drop.
- A refusal during a silent first body was forgotten. `a0d3544` fixes it.
