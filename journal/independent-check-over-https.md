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
| A node with an old or empty disk gives no wrong answer | `saved/*`, `one-content/*` | Hosts, 6; an etcd member in 9 |
| Tokens survive a clock step of up to 15 minutes | `api/token-not-renewed`, `overload/*` | Hosts |
| A drain or an outage of etcd or directory nodes goes unnoticed; a takedown takes 6 s | The scope `transparent`; `takedown/served` | 1 to 5 |
| Bad requests are refused and change nothing | `blackbox contract` | Contract |

This plan does not cover CPU shortages, redirect storms, 20,000 lookups a second, private streams, real players, blocking HLS reloads, announced raids,
the membership relay of 100 nodes or more, or a rolling upgrade. The lab and `test/e2e` do.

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
| 8 | 2008 | The `--control-stream` command of [the manual](../docs/lab/verification.md) |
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
| 45, 85 | The first member restarts on its disk of second 10; it is [replaced](../docs/operate/replace.md) |
| 115, 155 | The second member restarts with an empty disk; it is replaced |
| 185 to 210 | SIGKILL of the third member, so that the two replacements are the majority |

Outside the plan, runs 1 to 6 are repeated once with the seeds 2011 to 2016, to look for further bugs.

## Results up to `ffccd35`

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

## Results after the rewrites

After `d88aed5`, delivery, the viewer's retry policy, the HTTP server and the CPU queue were rewritten. Another model that wrote none of that repeated the plan, with new scripts for the hosts.
The one-machine runs had 3-core virtual machines, and at `dc885c4` two cores each of a faster, shared machine. The faults on hosts began up to 4 s early, and the power loss of two regions lasted 19 to 20 s.

Measured. **No round is clean.** No run denied a saved segment, gave a number two contents, or had disorder or a wrong marker. The cells are violations, with the excused ones in parentheses.

| Run | `0844d1a` | `ec15a05`, seeds from 2011 | `dcd598f` | `dc885c4` |
|---|---|---|---|---|
| Hosts | 0 (2,062) | | 2 (1,789) | 2 (1,690) |
| 1 | 2 (214) | 6 (1,431) | 0 (213) | 0 (164) |
| 2 | 0 (1,038) | 2 (862) | 0 (957) | 1 (937) |
| 3 | 2 (1,016) | 0 (982) | 6 (1,027) | 6 (931) |
| 4 | 0 (1,315) | 0 (1,435) | 0 (1,353) | 0 (1,227) |
| 5 | 0 (1,737) | 0 (1,941) | 0 (1,701) | 0 (1,509) |
| 6 | 1 (455) | 1 (230) | 0 (406) | 0 (425) |
| 7 | 0 (0) | | 0 (0) | 1 (0) |
| 8 | 0 (0) | | 0 (0) | 0 (0) |
| 9 | 0 (103) | | 0 (86) | 0 (81) |
| Contract, of 1,741 comparisons | 0 | | 0 | 0 |
| Exchanges | 999,932 | 747,868 | 1,010,895 | 1,016,004 |
| Latest timer of a recorder | 214 ms | 123 ms | 120 ms | 334 ms |
| `target/stock-resume-late`, `fetch-refused`, `upload-latency`, `switch-refused` | 40, 0, 1, 3 | 33, 7, 0, 54 | 48, 3, 1, 0 | 44, 1, 1, 1 |

| # | Finding | Count in each column | Cause and outcome |
|---|---|---|---|
| 3 | After a reset, a stock viewer asked a stopped node, or was redirected to one | 2, 6, 6, 6 | Open: known violation 5. The worst was 18 s behind. A notice that lasts 30 s was proposed and declined: the viewer is late either way, and each server would refuse it once |
| 6 | A marked skip of the second segment of a backlog, at 1.2 times the bitrate and without a fault | 0, 0, 0, 1 | Open: known violation 22. The first body took 2.5 s from its headers instead of 1.5 s, probably in the server's queue |
| 8 | `isolation/save-delayed` for a broadcast that began while etcd was down | 2, 0, 0, 0 | The check was wrong, and `70eb4b9` corrects it. In the 14 histories of runs 1 to 8 from before it, that changes only these two verdicts |
| 9 | A Go viewer resumed after 4.1 s when its server, which was also the owner, paused | 1, 0, 0, 0 | The standby held the headers for 1.2 s, until the failover's first save. `f41fb02` and `02c78c5` limit that wait to 0.6 s |
| 10 | Two viewers on fast links skipped an owed segment of a stream that no fault had touched | 0, 2, 0, 0 | After 20 s without etcd and their owner, other streams filled the server's queue. A body waited until the age of 3.8 s, and the queue's delay then probably ruled out its successor. Since `e15b3f2` an owed successor ignores that delay. Only a unit test checks the fix; this seed was not run again |
| 11 | At 40 kbit/s and without a fault, a Go viewer had no refusal 6.1 to 6.2 s after a save, when it left | 0, 1, 0, 1 | Open: known violation 21. From a lost body to its refusal, that link needs 1.0 s at the median and 1.5 s at p99, in about 700 cases of each round. The body's deadline leaves 1 s |
| 12 | A server refused two admitted viewers as `stale-replica` 0.15 s after its clock stepped forward, and served them again 1 s later without a gap | 0, 0, 2, 0 | Open: known violation 20. The fix of finding 1 waits for a proof only within the request's hold, and theirs ended just then. A wait until 2.5 s would only narrow that interval, and use up the time for the lookup. A proof on demand after a step would close it, but changes the protocol and is not built |
| 13 | A stock viewer was moved within its region 0.5 s before that region paused, and had its next segment 8.4 s after the redirect | 0, 0, 0, 1 | Open: known violation 24. It asked five paused nodes in turn, and the first running one answered at once |
| 14 | A fetch of a segment that was 296 s old had no definite answer in the check's 15 s, while a region was paused | 0, 0, 0, 1 | Open: known violation 25. Four of its five attempts went to paused nodes. The other got 503 after 2.5 s from a running directory node, which is not traced. The segments before and after it were fetched within 3 s of its start, so a loss is unlikely |

Findings 2, 4, 5 and 7 did not recur, except for the remainder of 2 in finding 11. When two regions lost power at `0844d1a`, each served Go viewer had its next segment, 204 or refusal within 4.4 s.
All refused switches were in run 4, whose raided stream exceeds its declared bitrate. Finding 10 needed a new seed, so the plan's seeds alone understate what remains.

In a rehearsal of run 9 (seed 1920, no violation), the member with an old disk exited with etcd's `tocommit is out of range`, and the empty one with `already been bootstrapped`.
The documented replacement restored both. That relies on a running leader. An old member that votes with a lagging one while the leader is down was not tested.

### Review of the changes since `d88aed5`

| Change | Verdict |
|---|---|
| `61ad14c` left draining replicas out of the raid's replica count | **Rejected**, and reverted in `ec6ddd5`. They hold viewers and pull copies, and the change hid 22 reversals that the same commit caused |
| `873ff69` counts an announced switch from each viewer's own instant in a spread | Accepted as a change of the workload, and not as a gain. Its 1.2 s have the peak rate of the workload's 5 s. The HLS figure is that of the watch page, which reconnects in the uncharged 300 ms before the switch. The history omits that one request |
| `70eb4b9` excuses an upload that waited for its broadcast's start during a fault | Accepted. The promise covers only running broadcasts, and each of the three conditions has a planted violation |
| `fa093b7` ends a resume at another server's refusal. `fba7f6a` excuses the drop of a viewer that was sent to a paused server | Accepted. Both follow the text of the promises. The 13 drops that led to the second are excused, not fixed |
| `6d5f75a` leaves later faults out of a repair time | Accepted, beside the longest repair of `91b0a74`. A second takeover of one stream can still restart the time |
| `efaf084` takes a failed region's floor from another region, even if it has recovered | Accepted as a correction of the metric, and not as a gain |
| `008ef08`, `606602c`, `35ddedc`, `4586a9c`: batches, shared connections in the ramp, and no garbage collection in a raid | Accepted. They shorten no emulated path, and measured joins keep their handshakes. They are gains of the lab, so a comparison with an older lab overstates the product's |
| `b19ba84` runs seven raids in each comparison on real TCP | Accepted. Both stacks get the same raids |
| `TestStockViewersMeetEveryDeadline` is back, with 6 schedules instead of the 30 of `1924d69`, and without charging an unmeasured viewer whose server restarts | Accepted. `d88aed5` lacked the test. It passed once with `-schedules 30` at `bc416a2` |
| Shaped connections share their server's link, except in the eight backlog cases with 2 s segments | Accepted only as known violation 12. Some of those fail on the shared link, so they keep the model with which they were written |
| Twelve deleted tests: of the reset notice, the suspicion of overload, the third attempt, two failed regions, and the former wake-up queues | Accepted. Each went with its mechanism, or has a replacement. No test has 30 simultaneous resets any more, or the order of timely and overdue requests |
| The fourth attempt at connected but silent nodes waits 5 to 10 s instead of 0.5 to 1 s. A busy server extends a body's deadline | Changes of the rules, with exact expectations. The first is part of known violation 9 |
| The entry test expects packing after a move; the end-to-end backlog owes four segments; the client's tests have the bounds of `1924d69` again | Accepted. The first follows the new design, and the others are stricter |
| `4433438` reads a stalled body only after the server has ended its connection | Accepted. The test could drain the body between the measurement and the reset. Its assertions are unchanged, and it still fails without the reset |

### The HTTP server

32 probes ran against `bitlark dev`, plain and with TLS: curl; pipelined, split, malformed and oversized requests; half-closes; stalled readers; resets during a hold; and each timeout.
At `0844d1a` the statuses and timeouts equaled those of `d88aed5` with TLS, and no descriptor leaked. Blocking reloads with malformed or distant numbers got their playlist within 2.1 s.

| Finding | Outcome |
|---|---|
| Behind nginx 1.31 with HTTP/1.1 to the server, a viewer got no byte for 12 s after a 102. nginx 1.22 and HAProxy passed it on. HTTP/1.0 clients got a 102 too | Since `27de05b` it needs HTTPS, HTTP/1.1 and no `X-Forwarded-For`. That nginx still hangs over HTTPS without the header, which [the manual](../docs/operate/proxies.md) now requires |
| After a pause of 1.1 s and a 102, an idle server held the poll until 7.0 s | The API now documents the longer hold |
| A client that half-closes after its request gets a truncated window fetch, or a 503 for a poll | Open, and as at `d88aed5`. The server takes it for a disconnect. `1924d69` answered that fetch with 200 or 503 |

## Results after the work on scale

A third model, which wrote no product code, repeated the plan with the same scripts. The one-machine runs had two cores each of a shared machine. `b25510f` was replaced before its run on hosts.
Each of the 61 checks applied in the last round. The faults on hosts began up to 1.5 s from their planned times.

Measured. **No round is clean.** No run denied a saved segment, gave a number two contents, or had disorder or a wrong marker. The cells are violations, with the excused ones in parentheses.

| Run | `5fffafe` | `b25510f` | `dfa5b9f` |
|---|---|---|---|
| Hosts | 2 (1,754) | | 0 (1,756), but see findings 14 and 18 |
| 1 | 0 (178) | 0 (229) | 0 (187) |
| 2 | 0 (822) | 0 (944) | 0 (940) |
| 3 | 4 (671) | 3 (895) | 1 (907) |
| 4 | 2 (1,129) | 1 (1,124) | 0 (1,145) |
| 5 | 10 (1,952) | 0 (1,485) | 0 (1,551) |
| 6 | 1 (433) | 0 (582) | 0 (427) |
| 7 | 0 (0) | 0 (0) | 0 (0) |
| 8 | 0 (0) | 0 (0) | 0 (0) |
| 9 | 0 (68) | 0 (98) | 0 (79) |
| Contract, of 1,741 comparisons | 0 | 0 | 0 |
| Exchanges | 1,013,365 | 834,441 | 986,420 |
| Latest timer of a recorder | 490 ms | 267 ms | 189 ms |
| `target/stock-resume-late`, `fetch-refused`, `upload-latency`, `switch-refused` | 26, 2, 1, 1 | 23, 3, 0, 6 | 15, 3, 1, 0 |

| # | Finding | Count in each column | Cause and outcome |
|---|---|---|---|
| 3 | After a reset, a stock viewer at 40 kbit/s asked a paused node | 5, 4, 1 | Open: known violation 5. Its refusal came 6.03 to 10.1 s after the save, and 6.6 s in the last round |
| 14 | A fetch had no answer in the check's 15 s, while a region was paused | 0, 0, 1 excused | All five attempts went to paused nodes that the client had drawn. `15efb2e` excuses that, and preceded the run. Without it the last round has 2 violations; no other verdict of the 29 histories changes |
| 15 | A slow viewer that lacked a segment of 23 s got a 204 after both holders were lost | 2, 0, 0 | The server took the first segment after a jump of the numbers for the viewer's next one, and waited. Fixed in `fd0c4be` |
| 16 | Two fast viewers skipped the segment that was queued when their server's clock stepped forward | 2, not run, 0 | The step made it 7 minutes old. Fixed in `c1355a4` for one pending segment; two are known violation 20 |
| 17 | Servers were silent for 2.6 to 2.95 s, nine times within 6 s of a restart of all nodes | 10, 0, 0 | Inferred: a queued handshake preceded a whole hold. Directory nodes needed 0.5 to 0.8 s for a redirect then. `8e28e83` shortens the hold of a join. Resumes remain in known violation 13, and the tenth case, a poll, is not traced |
| 18 | After the power loss of two regions, nodes needed 6 to 16 s to start, and one host passed its health check only 6 s after that | 0, not run, 232 not counted | Open. A host counts as failing until it is healthy, so that fault lasted 32 s, against 13 s at `5fffafe`. If it ends when the last node has logged its start, 232 requests are `api/headers-late`, and no other check fails. Probably the handshake limit on one core for three nodes: known violation 13 |

Seeds outside the plan [found two more bugs](remaining-violations.md), so the plan still understates what remains. One of them, 2062, ran once at `dfa5b9f` without a violation.
That bug needs a kill within 0.5 s of a broadcast's start, so its test is better evidence of the fix.

### Proposed corrections of the check

| Proposal | Verdict |
|---|---|
| After a reset, pass over requests to stopped nodes (finding 3) | Rejected again. The promise says "only if the next request gets 503", and these faults excuse no lateness. That [no server can prevent it](remaining-violations.md#what-no-server-can-prevent) makes it a conflict of two clauses, not an error of the check |
| After a redirect, subtract a stock viewer's time at stopped nodes (finding 13) | Rejected. The 6 s after a redirect have no exception |
| Do not charge attempts at stopped nodes to a fetch's 15 s (finding 14) | Too wide: it would hide redirects to a paused holder. But the promise has no such limit, so `15efb2e` excuses a fetch that asked no running node at all. It has four planted violations, and a model that had not written it accepted it |

### Review of the changes from `7d0e157` to `dfa5b9f`

None was rejected. No fault test's limits, timing, workload or seed changed.

| Change | Verdict |
|---|---|
| The tests of the handshake order, of its share of turns, of repair's reservation and of `sendfile` | Each went with its rule, and has a successor. The reservation keeps its 8% and 37% |
| A join without a replica is refused after 1.7 s instead of 2.3 s | Part of finding 17. No test times the refusal after a whole hold any more |
| `2fd8342` stores failures in columns, and omits evidence above a size | Every field that decides a verdict is kept, with times in whole milliseconds |
| `ec63a3d` counts a held read as the next request's latency | The hold is real time, so no request arrives earlier. Joins are not held |
| `ca0e211`, `b9674c0`, `cc5679b`: a chain is verified once, workers have constant memory, and etcd members reuse connections | Gains of the lab, not of the product. Each handshake still verifies the server's signature, and the history still checks every byte |
| `767a07a` ends the snapshot 1.2 s before a fault | Stricter: fewer streams are excused as unknown |
| `ce69aa4` ignores a host's failure to resolve a fault's target | A fault that hits no node still invalidates the run. One that selects several servers by a stream could hit only some |
| `428a3bb` also prints raid joins without the most disturbed hosts | A diagnosis, and no result |
| `c9ba1e8` adds `--colocate-viewers` | Most deliveries then cross no network. The report does not name the flag, so each figure needs a label |
