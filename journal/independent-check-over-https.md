# The independent check over HTTPS

The [earlier checks](independent-check.md) ran over plain HTTP, and any fault excused every drop. Since then joins enter at servers, saves
no longer wait for viewers, and [the promises are stricter](corrected-promises.md). A model that wrote none of the product and none
of the checkers repeated the check.

## What is promised, and what covers it

| Promise | Checks of `test/blackbox` | Runs |
|---|---|---|
| 1. Durable on two hosts before any acknowledgement or delivery | `saved/*` after power loss, which drops unsynced writes | Hosts |
| 1. Fetchable for 300 s despite one lost disk, also after the broadcast; two copies again in 60 s | `saved/*` after two disk losses 60 s apart | Hosts, 6 |
| 1, 2. An old or empty etcd: no reused number, no false 404 or 410, holders keep serving, a command restores service | `saved/*`, `one-content/*`, `order/false-offline`, `numbering-reversed`, with nothing excused until the restore | Hosts, 5 |
| 2. One digest for each number; a retry gets its number | `one-content/*` | All |
| 3. Increasing deliveries, exact markers, no skip of an owed segment, a 15 s backlog | `order/*`, `client/*`, `hls/*` | All; the backlog in 3, 7, 8 |
| 4. An outcome by A + 6 s; a server that is cut off gives up its viewers; no silence | `freshness/*`, `api/headers-late`, `hold-time` | All; partitions on hosts; slow links in 1 to 8 |
| 4. The Go viewer's 6 s or 4 s after its own server fails | `freshness/late`, `resume-late`, `resume-refused` | Hosts, 1 to 6 |
| 5. A retry hint; no admitted viewer dropped; displaced viewers first | `api/headers`, `overload/*`, in raids that exceed the cluster's capacity | All but 8 |
| 6. No save waits for a viewer; no viewer harms another | `isolation/*`, and all of the above beside adversaries | All; adversaries in 7, 8 |
| A fault excuses only what it touched, for 10 s more | An admin snapshot before each fault | Hosts, 1 to 6 |
| A node with an old or empty disk gives no wrong answer | `saved/*`, `one-content/*` | Hosts, 6 |
| Tokens survive a clock step of up to 15 minutes | `api/token-not-renewed`, `overload/*` | Hosts |
| A drain or an outage of etcd or directory nodes goes unnoticed; a takedown takes 6 s | The scope `transparent`; `takedown/served` | 1 to 5 |
| Bad requests are refused and change nothing | `blackbox contract` | Contract |

This plan does not cover CPU shortages, redirect storms, 20,000 lookups a second, private streams, real players or a rolling upgrade.
The lab and `test/e2e` do.

## The plan

It was committed before its first run. Rehearsals of the test bed use seeds from 1900. All runs use HTTPS and run at the same time, each seed once.
After a change of the product, the whole plan is repeated with the same seeds.

**One machine.** `blackbox local --duration 8m`, each on a 4-core virtual machine of its own:

| Run | Seed | Options |
|---|---|---|
| 1, 2 | 2001, 2002 | |
| 3 | 2003 | `--upload-stall 12s` |
| 4 | 2004 | `--upload-rate-ratio 1.35` |
| 5 | 2005 | `--faults wipe-etcd,roll-back-etcd,wipe-etcd-in-restart,roll-back-etcd-in-restart,takedown` |
| 6 | 2006 | `--faults wipe-holders,roll-back,wipe-after-save,lose-holders-in-save,pause-and-kill` |
| 7 | 2007 | `--faults '' --duration 5m --upload-stall 12s`, with all adversaries |
| 8 | 2008 | The `--control-stream` command of [the manual](../docs/verification.md) |
| Contract | | `blackbox contract` on `bitlark dev`, over plain HTTP, which is all that it supports |

**Hosts.** `blackbox record --seed 2000 --duration 540s` on a 3-core load host. Nine 1-core virtual machines form three regions, 60 to 100 ms apart.
Each runs a server of 20 Mbit/s and a directory node, and the first of each region an etcd member. Raids of 400 viewers overload the cluster
for a third of the time. Each host sends a datagram to all others every 50 ms, and the gaps give each fault's interval by the recorder's clock.

| Seconds | Fault |
|---|---|
| 20 to 26 | SIGKILL of host 2 |
| 42 to 52 | Pause of host 5 |
| 68 to 72 | Power loss of host 8 |
| 88 to 100 | Host 3 is cut off |
| 115, 130 | The clocks of hosts 2 and 9 step by 7 minutes in opposite directions, and back |
| 140 | The raided stream's owner restarts on its disk of second 112 |
| 158 to 173 | Region 2 is cut off |
| 190 to 202 | What region 3 sends to the others is lost |
| 218 to 226 | Power loss of regions 1 and 2 |
| 250, 315 | A stream's owner, and then its backup of second 247, restart with empty disks |
| 270 to 280 | What the others send to host 1 is lost |
| 335 to 343 | Power loss of all hosts |
| 370, 395 | All etcd members restart on their disks of second 245; `bitlark etcd restore` |
| 420 to 428, 455 | Power loss of all hosts, after which all etcd members have empty disks; `bitlark etcd restore` |
| 480 to 510 | Pause of region 3 |

**Run 9** was added after `ffccd35`, and committed before its first run. The same 21 nodes run on one machine, under `blackbox record --seed 2009 --duration 240s`.
The faults of etcd members have the scope `transparent`, so they excuse nothing.

| Seconds | Fault |
|---|---|
| 20, 55, 125, 195 | SIGKILL of a stream's owner for 6 s, so that a takeover needs etcd |
| 45, 85 | The first member restarts on its disk of second 10; it is [replaced](../docs/operations.md#remove-or-replace-a-node) |
| 115, 155 | The second member restarts with an empty disk; it is replaced |
| 185 to 210 | SIGKILL of the third member, so that the two replacements are the majority |

Outside the plan, runs 1 to 6 are repeated once with the seeds 2011 to 2016, to look for further bugs.

## Results

Measured. **Neither round is clean.** No run lost a saved segment, gave a number two contents, or had disorder or a wrong marker. No check changed.
The cells are violations, with the excused ones in parentheses.

| Run | `60bb981` | `ffccd35` |
|---|---|---|
| Hosts | 37 (1,881) | 2 (1,789) |
| 1 | 4 (208) | 3 (170) |
| 2 | 1 (1,061) | 1 (991) |
| 3 | 6 (1,029) | 4 (1,043) |
| 4 | 0 (1,296) | 0 (1,300) |
| 5 | 0 (1,758) | 0 (1,753) |
| 6 | 1 (457) | 0 (430) |
| 7 | 0 (0) | 2 (0) |
| 8 | 0 (0) | 0 (0) |
| Contract, of 1,741 comparisons | 0 | 0 |
| Exchanges | 945,447 | 940,237 |
| Latest timer of a recorder | 90 ms | 50 ms |
| `target/stock-resume-late`, `fetch-refused`, `upload-latency` | 42, 33, 0 | 40, 0, 1 |

| # | Finding | `60bb981` | `ffccd35` | Cause and outcome |
|---|---|---|---|---|
| 1 | A server refused its admitted viewers as `stale-replica` 0.3 s after its clock stepped forward | 35 | 0 | The step [ages all proofs](suspended-machines.md), and a raid had filled the other servers. The next proof was at most 0.5 s away. Since `ffccd35` requests wait 0.9 s for it, which still fits the 6 s on a server that is also cut off |
| 2 | At 40 kbit/s, the Go viewer got the refusal of a lost body up to 1 s late | 3 | 0 | It replaced its handshake after 0.2 s, and up to four shared the link. Since `b0bd8fa` that attempt has the rest of the body's silence timeout. A server that pauses just then is left up to 2.7 s later than before, within the 4 s |
| 3 | After a reset, a stock viewer asked a stopped node | 6 | 3 | Open. [No running node can prevent it](fault-runs.md#two-clauses-that-cannot-both-hold). The worst asked two paused directory nodes, outlasted the notice of its reset, and was 18 s behind |
| 4 | After a reset, a stock viewer got another body from a running server | 0 | 3 | Open. Two servers started just after the notice. The third had refused the viewer 3 s earlier, and probably took that slot for a resume |
| 5 | Go viewers had no outcome for 17 to 18 s when two regions lost power | 2 | 2 | Open. Each refused connection costs a backoff of up to 4 s, and the running region redirects to the failed ones. They were served only when those returned, so a longer outage may be worse |
| 6 | A marked skip of the second segment of a backlog, on a link of 1.2 times the bitrate | 3 | 1 | Open. The first one's headers and body were up to 2.8 s late, probably in the server's queue. The priority of first segments would fix it, but was not tried, because joins would pay for it |
| 7 | The same at 0.95 times the bitrate, without a fault | 0 | 2 | Open. The segment is owed by 25 to 390 ms, and the server keeps a margin of 0.4 s so that the newest one is in time too |
| 8 | `isolation/save-delayed`, 2.3 s | 0 | 1 | The check is too strict. It was the second save of a broadcast that had begun while etcd was down, 1.1 s after etcd's return |

A seed fixes the faults and the load, but not placement or timing, so a count of 0 to 3 says little. Each fix has a unit test that fails without it.
The faults on hosts began up to 3 s from their planned times. A stopped host counts as failing until it is healthy, so the power loss of two regions lasted 20 and 17 s.
A single etcd member with an old or empty disk, beside two intact ones, was not tested.

### Rehearsals

Two shorter rounds tested the test bed, on `5b4e83d` (seeds from 1900; started a minute before the plan was committed) and `ab75e65` (from 1910). Their completed runs had 9 and 15 violations:
findings 2, 3, 5 and 7, one skip behind a server's queue, and these.

- Five stock viewers got a second body after a reset, and were up to 10 s behind. The first guesses were a saturated server and a lost message. But the first two had been spilled,
  so their next server could have **reserved** a slot for their return, and it took any slot for a resume. `de076be` fixes that, and the first round had no such case.
  The fix was too narrow for finding 4.
- Two skips at the second delivery after a resume from a paused server. The promise excuses them, but the check looks only at the servers of two consecutive deliveries.

The [untraced drop of a switching viewer](fault-runs.md#runs) is similar. It had been moved to a server that was just paused, and the check removes that unanswered attempt before it looks for an excuse.

## Review of changed tests

| Change | Verdict |
|---|---|
| Proposed: skip requests to stopped nodes when looking for the 503 after a reset, and accept a true 404 or 410 | Rejected. The promise says "only if the next request gets 503", and an outage of directory nodes excuses no lateness. It also hid a real missed refusal |
| `707d3cc` requires the delivery of a backlog's oldest segment, instead of one evaluation of `order/backlog-skipped` | Accepted. A failure of either check of skips still fails the test |
| `9ca03a5` fetches every 20th acknowledged segment instead of a random twentieth | Narrower: with a multiple of 20 streams it can sample the same streams in each round. `c95407f` samples at random again, and always takes the first |
| `271c51a`, `0e35f1d`, `85329e1`, `5b4e83d` | Accepted. Each keeps its assertions, or moves them with the code |
| `79f4ef6` and `865116a` let first segments pass an urgent live backlog | A change of the scheduler's rule, with exact counts in place of the old ones |
| `b0bd8fa` expects the next attempt 2.9 s after a lost body's last byte, instead of 0.5 s | Part of finding 2. A model that had not written it accepted it |
| The isolation test and the readmission test run binaries without the race detector, which saturated 2 cores | Accepted. Loads, seeds, limits and assertions are unchanged, and a CPU shortage is a fault. Those two scenarios no longer detect data races in nodes |

## A retry that overtakes the reset notice

The end-to-end tests on 2 cores had two failures, both with race-instrumented nodes that saturated the cores. Those two tests now use
uninstrumented nodes, and each passed once on 2 cores. One failure also showed a product bug, which remains. In three of three
instrumented runs, a very slow stock viewer got a second body instead of its refusal. In the traced one, its next request reached another
server of the region within 20 ms of the reset, 6 s after the load had started. The notice is asynchronous, and probably still waited for the
first connection between the two servers. Sending it before the deadline would close the race, but would refuse viewers whose body then
completes. That was not tried.
