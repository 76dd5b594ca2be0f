# An independent check of the promises

## The problem

The lab's checker was written with the product, uses the product's client, and had reported zero
violations for the raid workloads. A check with the same authors shares their assumptions about what
clients do. `test/blackbox` was therefore written by a model that read only the promises and the user
documentation, never the source. [docs/verification.md](../docs/lab/verification.md) says how to run it.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| Its own viewer and publisher, from the documented rules | The `client` package | A bug in the client could hide a bug in the server, and the documentation gets tested too. The cost: the real client was not covered, until the [second check](#the-second-check) |
| One process and one monotonic clock for all clients | Several load hosts | No tolerance for clock error. It limits the load to about 550 viewers |
| Real bytes, on servers of 20 Mbit/s | Synthetic segments | A full cluster costs one core, so nine seeds run side by side. Some findings are specific to small links (7) |
| A fault excuses only what its scope permits | Any fault excuses all skips and drops, as in the lab | A drain or an outage of etcd or directories must go unnoticed, and a viewer of a healthy server is never refused for capacity |
| Record first, validate afterwards | Assertions in the clients | A history can be validated again after a check is corrected, without a new run |
| Print how often each check applied | Print failures only | A pass with zero evaluations is visible |

## Findings

All are measured, on real processes. Most need a full cluster, an unusual but legal client, or real
network delay. None was a lost segment or two contents under one number.

| # | Finding | Evidence | Promise |
|---|---|---|---|
| 1 | A slow viewer was sent segments that the server could know to be late. The estimate ignored the segment's size, was not applied to a fresh segment, and was forgotten on a resume | 38 late segments in 100 s with no fault, up to 7.9 s; links of 0.3 and 0.5 times the bitrate | 4 |
| 2 | After a number jump, the retry of a saved upload got 409 `broadcast-ended`, although both former holders were back. A publisher then sends the same content again | 2 of 56 retries in one run; 5 more in 9 runs | 2 |
| 3 | Displaced viewers were refused for 6 to 12 s while new ones were admitted. Their own kept slots filled the cluster, and a restarted server filled with new viewers in 0.2 s | Up to 271 viewers in a run; one 0.3 s restart suffices | 5 |
| 4 | "An adequate link carries the bitrate" was false for long segments: two transfers of 3.1 s cannot both meet 6 s | A skip on a link of 1.2 times the bitrate, with 4 s segments | Documentation |
| 5 | A wrong method got 404, not the documented 405 | Every node | API |
| 6 | One broadcaster's permitted backlog starved the viewers of other streams, because its deliveries all had earlier deadlines | 79 viewers of other streams got no byte for 2.9 s, with no fault | 5 |
| 7 | On a full small link, window fetches failed at every node: 1% of 20 Mbit/s moves a segment in 4 s, and each attempt ended after 2.5 s | 2 to 24 fetches in a run without an answer for 15 s | 1 |
| 8 | ffmpeg's first file was saved twice. A directory node repeated the slow upload at a second server, which took file 0 for a restart of ffmpeg | 1 of 5 nodes probed, with 60 to 100 ms between regions; never on loopback | 2 |
| 9 | `EXT-X-MEDIA-SEQUENCE` went backwards while a new replica filled in its history | 12 playlists in 17 runs | HLS |
| 10 | A cut-off region that had seen a broadcast end answered 404 and `EXT-X-ENDLIST` while the next broadcast was live elsewhere | 3 joins and 4 playlists, up to 10 s stale, on separate machines | 4 |
| 11 | After a backlog on a full server, viewers stayed 5.7 s behind. A pause of that server then made them late | About 70 viewers, 6.6 to 7 s | 4 |
| 12 | A broadcaster at a sustained 121% of its declared rate, which gets no 429, overfilled servers that had reserved 100% | In 120 s, 21 skips on other streams and 57 unanswered fetches, with no fault | 1, 3 |

The documentation also claimed that no promise depends on wall clocks. The rank of a displaced viewer
does, through its token's expiry, and it ends 30 s after the viewer's last response.

## False alarms and changed checks

| Report | Cause | Change |
|---|---|---|
| A join with `after` equal to the newest number got 204, not 200 | The probe misread "a new join", which is about admission. A 200 would repeat a segment | The probe uses an older `after` |
| `order/skipped` for the gap 31-2016, 49 s after a restart of the cluster | The stream was idle, so its viewers met the number jump late. No segment was skipped | Accepted only if the gap holds no number that any client saw and an outage lies between the two saves. Both other cases have planted tests |
| `freshness/late` at the first request after a slow viewer's return from a refusal | The viewer was not being served while that segment was in transit | The rule for a first segment applies whenever a slow viewer becomes served |
| `api/hold-time` and silent servers, at the same second in several runs | The machine's load average was 100 | None. Time bounds are judged on reserved cores only |

Finding 4 changed the definition of an adequate link, and the check with it.

**A wrong turn.** Three results that the product could not fix were for a while written into the
promises as exceptions and dropped from the verdict: skips after a stream's own backlog (1,384 in 240 s
with 12 s stalls), a slow viewer that is late after a crash, and the loss of rank when a token expires.
A review rejected the first two, because a fault check may only be replaced by one as strict, and the
same holds for the third. All three became violations again, under their own names, until
the product was fixed.

## Checked once, with temporary changes

| Claim | Result |
|---|---|
| etcd down for 305 s goes unnoticed | Holds |
| Both holders lose their disks at once: no number is reused | Holds. Fetches of the lost window get 503, never 404 or 410 |
| Private streams refuse upper-case and escaped names, another stream's signature, and a channel switch or HLS session from a public stream | Holds |
| Keys, the admin token and signatures stay out of the logs | Holds |

## The first release, checked on 802aff9

Measured. Each cluster had nine servers of 20 Mbit/s and up to 550 viewers.

- **Separate machines:** nine 1-core hosts in three regions, 60 to 100 ms apart, configured from
  `deploy/*.yaml` without systemd, for 500 s. Power loss of one, six and all hosts; two-way and both
  one-way partitions of a host and of a region; clock steps of 7 minutes in both directions; a pause;
  two hosts destroyed 61 s apart.
- **One machine:** 12 seeds of 420 s, three of them without faults.

In 1,252,822 exchanges, no saved segment got 404 or 410 (41,307 fetches), no number had two contents
(607,394 comparisons), no gap or discontinuity was wrong, and no admitted viewer was dropped to make
room (332,244 responses). Every `hls/*` and `api/*` check passed. Findings 5 and 8 to 10 did not recur,
nor did the dropped viewers of finding 6. The run is not clean:

| Check | Failed | Where |
|---|---|---|
| `order/backlog-skipped` | 2,029 | 2,027 in the run with `--upload-stall 12s` |
| `freshness/slow-resume-late` | 134 | Slow links on failing servers. A late viewer counts once for each request |
| `overload/expired-token-outranked` | 121 | Two runs in which streams were down for more than 30 s |
| `freshness/late` | 89 | 48 on slow links. 41 on unlimited links, up to about 10 s, when two regions lost power; this viewer tries directory nodes one by one, which is slower than the `client` package |
| `order/skipped` | 53 | 34 within 20 s of a restart of both holders or the cluster; 11 on another stream during a backlog; 8 on a stream above its declared rate, on links that it exceeded |
| `saved/fetch-unanswered` | 4 | One in a region partition, one during a backlog, two while a holder stayed down |
| `one-content/retry-unrecognized` | 3 | 409 while both holders were away |
| `overload/displaced-outranked` | 3 | 7 s after the power loss of all hosts |

`blackbox contract` passed all 1,646 comparisons on one machine. On separate machines five failed, all
first uploads in the opening burst: four got 200 instead of 201 from a directory node's own repeat, and
one got 503.

**Unexplained.** In 7 of the 12 one-machine runs, a killed node never listened again, which ended that
run's faults early and left it short of a node. Those runs shared virtual machines whose ephemeral
port range probably includes the ports that `bitlark dev` picks, but the logs were not kept, so this is
a guess. Four more runs of 150 s on the usual machine, with the same binary and the scenarios that had
failed, restarted every node in 14 faults. They had 7 late responses on slow links, and one skip on a
link of 1.2 times the bitrate. The guess was later confirmed and fixed: see
[node-lifecycle.md](node-lifecycle.md).

## Review of the number-jump change

bada055 was reviewed separately from its author and accepted. It excuses a gap only if no client saw any number inside it and an
outage lies between the two saves, so no segment was skipped. Planted tests cover a jump without an outage, and a jump over a
saved number.

## The second check

The first check ended with nine known violations. While they were being fixed, the checker was audited and extended, again by a
model that read only the promises, the user documentation and `go doc ./client`.

### What the audit found missing

| Promise | Gap | Added |
|---|---|---|
| "Our client resumes within 6 s" | That client never ran | Half of the viewers and broadcasters use it, over the recording transport. `client/*` compares what it returns with what was sent |
| "Silence from a running server is a violation" | Only a 204 was timed | `api/headers-late`, `hls/late` |
| A backlog of 15 s and 125% of the bitrate are allowed | Only a 429 was checked. Pacing could turn a viewer's skip into a dropped upload unseen | `api/upload-dropped` |
| A publisher survives the loss of both holders | No scenario kept them away for more than 25 s | `lose-holders`, `api/publisher-stuck`, `api/false-interruption` |
| Deadline headers, token renewal, 201 for a first upload, the end after 90 s | New, or never checked | One check each, and a contract probe |
| A slow link | It was a slow reader behind a full-size receive buffer, which the server's kernel sees as fast | Half of the limited links have a 4 KiB buffer. The other half stay, because a buffering proxy looks like that |
| A rolling restart or upgrade | No scenario | `rolling-restart` |

The two new scenarios change the order that a seed draws, so seeds are not comparable with the first check's.

### Findings

Measured in two rounds, on cbb5f45 (1.86 million exchanges) and d00c205 (1.57 million), and in shorter runs between them. Each round had
one run on separate machines and 10 or 12 on one.

| # | Finding | Evidence | Outcome |
|---|---|---|---|
| 13 | Pacing moved the skips to the publisher. One viewer on a link of 1.2 times the bitrate held a legal 121% stream to 100% | 15 s behind after 146 s; then 139 of 1,129 segments missed the backlog limit, with no fault | Fixed: 0. Repeated stalls on full servers remain, see below |
| 14 | The server took a slow reader behind a buffer for a paused client, a regression since c0ff395 | 9 to 26 late responses in every run, stock viewers only | Fixed for a join: it refuses once |
| 15 | Only a server that had itself refused a displaced viewer held room for one | 18 outranked after one kill, 11 after the power loss of all hosts | Fixed for a single kill. It recurred after the loss of two regions, see below |
| 16 | Token renewal needs the `Link` of a 503, which a stock viewer ignores | 16 outranked | Fixed |
| 17 | After two regions lost power, the survivor redirected to dead nodes, and the Go client backed off between dead directory nodes | 37 late responses, up to 12.5 s | 0 in the next round, 8 on 18e0362, and 0 after a further fix |
| 18 | A paused backup dated a segment by its arrival, so `Bitlark-Deadline` was too late | By up to 4.6 s, in 18 responses | Fixed |
| 19 | A stock viewer's transfer sample expired during refusals, an idle stream or one long transfer | Up to 13 s late, on real slow links | Rarer, but not gone |
| 20 | During a rolling upgrade a retry got 201, because two absent request IDs compared equal | 1 of 68 retries; the number was right | Fixed |
| 21 | A viewer on a link of 1.2 times the bitrate never caught up after a restart | One skip, 15 s later | Fixed |

### Changed checks

No limit changed. The first five changes were reviewed by a non-author and accepted. The first two cases are still counted.

| Report | Argument | Change |
|---|---|---|
| A stock viewer is late after its server crashes or pauses | Promise 4 gives that clause to the Go client. This viewer chooses to wait 2.9 s, which its lag on a slow link cannot afford | `target/stock-resume-late`, from the failed request to the next complete response. Go viewers, and all viewers of a cut-off server, stay under `freshness/*`; both have planted tests |
| A skip on a link of 1.2 times the declared bitrate, of a stream that averages 1.215 times | The link does not carry the stream, so it is not adequate | `target/over-rate-skipped`, only below the real mean rate |
| `api/publisher-stuck` while segments were being saved | The new check counted from the encoder's time of a backlogged segment, and ignored saves that the publisher had given up | It measures the time without a save |
| `api/publisher-stuck` at 30.0 and 30.2 s, under a pause of both holders for 30 s | With a full backlog, the stock publisher had time to ask only the paused owner. No running node got a request | It forgets `upload_urls` after a dropped segment |
| `api/upload-dropped` during an etcd outage | The new check took a broadcast that began after the outage for a running one. New broadcasts wait for etcd | It counts from the broadcast's first acknowledgement |
| `api/headers-late` at a destroyed host | The fault list said that the fault had ended | `is_permanent`, which excuses only that host's silence |

The Go publisher sends rejected bytes again under another index or broadcast, so a content is now attributed to its acknowledged upload
and not to its first. The same bytes under two numbers still fail `one-content/retry-renumbered`.

**A wrong guess.** Four `blackbox local` runs on a 4-core machine (85% busy, timers up to 0.6 s late) missed the 2.5 s header time up to 61
times in a run. Five runs on eight cores still had stalls of up to 0.3 s and a few such misses.

### The first release's data and clients

| Claim | Result |
|---|---|
| `bitlark dev --data-dir` of c0ff395 opens in the new version | Holds after SIGTERM and after SIGKILL: 300 of 300 segments fetched, and 300 of 300 retries got their numbers. The keys work |
| A rolling upgrade from c0ff395 under load | Holds, apart from finding 20. Until the last node is upgraded, the old version's violations remain possible |
| The `client` package of c0ff395 against new servers | It publishes and watches through drains, kills, pauses, the loss of both holders and restarts. Its only failed check was 6 late responses on slow links, before the fix of finding 14 |

### The round on 18e0362

Measured, with seeds that no fix had been tried on. Each cluster had nine servers of 20 Mbit/s and up to 550 viewers.

- **Separate machines:** nine 1-core hosts in three regions, 60 to 100 ms apart, for 600 s with seed 2. Power loss of one host, of two
  regions, of all hosts, and of six hosts for 40 s; two-way and both one-way partitions of a host and of a region; clock steps of
  7 minutes in both directions; a pause; two hosts destroyed 61 s apart.
- **One machine:** seeds 13 to 20 for 540 s each, with all scenarios, four at a time on eight cores. Seed 19 had
  `--upload-rate-ratio 1.35`, and seed 20 `--upload-stall 12s`.

In 1,293,349 exchanges, no saved segment got 404 or 410 (39,145 fetches), every fetch outside an outage was answered (34,439), no number had two
contents (550,472 comparisons), nothing was skipped without a fault or a slow link (177,188 deliveries), no gap or discontinuity was wrong, and
no admitted viewer was dropped to make room (204,299 responses). Every `hls/*` and `client/*` check passed. The Go client had no violation on one
machine. The round is not clean:

| Check | Stock | Go client | Cause |
|---|---|---|---|
| `freshness/late`, `slow-resume-late` | 31 | | Links of 0.3 and 0.5 times the bitrate, up to 12.8 s. After a resume, or after a return from a refusal, the server sends a segment that the link cannot carry in time |
| `freshness/slow-resume-late` | | 8 | Two viewers on links of 0.8 times the bitrate, 7.6 and 16 s, when two regions lost power. The client backed off between dead directory nodes while its deadline ran |
| `overload/displaced-outranked` | | 6 | The same fault. Restarted servers admitted new viewers before a displaced one had reached them |
| `api/upload-dropped` | 5 | | Seed 20: a stall of 12 s on top of a backlog that pacing had not drained |
| `order/false-offline` | 2 | | A viewer with the last segment of a deleted broadcast got 410, 10 and 40 ms after the next broadcast's first acknowledgement in another region. The check is stricter than the API here, and was left so |

Among the targets, stock viewers had 155 late responses in a resume, 140 of them on separate machines. 33 fetch attempts were refused and then
answered, and 42 uploads took over 3 s.

`blackbox contract` failed 2 of 2,145 comparisons on separate machines: in the opening burst, a switch to an offline stream got 503
`stale-replica` and not 404. It had passed all of them on d00c205. On cbb5f45, two joins had got 503 `no-capacity`, which was not explained and did not recur.

### The round on d7e0ed1

That commit shortens the Go client's backoff in a resume, and measures a slow link across a restart. The round repeated the previous one with the same
seeds and faults, and added seeds 7 to 10 without faults: 9 with `--upload-stall 12s`, and 10 with `--upload-rate-ratio 1.35`.

In 1,821,917 exchanges, every `saved/*`, `one-content/*`, `order/*`, `overload/*`, `hls/*` and `client/*` check passed: 56,652 fetches, 800,330 comparisons of
content, 353,894 deliveries that may not skip, and 412,328 responses that may not drop a viewer. `blackbox contract` passed all 2,145 comparisons on separate
machines. Seeds 7, 8, 10 and 14 had no violation. The round is not clean:

| Check | Stock | Go client | Cause |
|---|---|---|---|
| `freshness/late` | 31 | | 30 on links of 0.3 times the bitrate, up to 18.2 s, and one of 6.15 s on a link of 0.8. Most follow a failure of the viewer's server. One viewer had four late segments in a row from a running server whose clock had been stepped |
| `freshness/late` | | 1 | 6.6 s on a link of 1.2 times the bitrate, when six hosts lost power during a body. `abort` left 0.9 s, the segment needed 1.6 s, and there was no newer one |
| `api/idle-broadcast-live` | | 20 | No fault. Two viewers on links of 0.3 times the bitrate lacked the last segment of an ended broadcast. They gave it up at the deadline `first` on every attempt, so they got neither it nor 410 before their sessions ended, up to 175 s later |
| `api/upload-dropped` | 4 | 2 | `--upload-stall 12s`: a stall on top of a backlog that pacing had not drained |
| `api/deadline-overstated` | | 1 | By 0.06 ms |

The outranked viewers, the early 410 and the failed contract comparisons of 18e0362 did not recur, but nothing had been changed for them.

| Missed target | Count | Where |
|---|---|---|
| `target/stock-resume-late` | 408 | A late viewer counts once for each request |
| `target/bystander-dropped` | 212 | Viewers of healthy servers were refused during another server's fault |
| `target/upload-latency` | 60 | On cbb5f45 to 18e0362, mostly 4 s segments while a backlog was paced |
| `target/fetch-refused` | 33 | Each fetch was answered on a retry |

### After one more fix, on 06ff06e

The server omits `first` once a broadcast has ended. The unchanged checker then ran on one machine only, for 300 s each: seeds 13, 14 and 17 with faults,
9 and 10 without, and 9 with `--upload-stall 12s`. In 464,494 exchanges `api/idle-broadcast-live` did not recur, and 14 checks failed:

| Check | Stock | Go client | Cause |
|---|---|---|---|
| `freshness/late` | 11 | | Runs with faults only; the examples are on links of 0.3 to 0.8 times the bitrate |
| `api/upload-dropped` | | 2 | `--upload-stall 12s` |
| `api/publisher-stuck` | 1 | | A false alarm, corrected in 206682f. The load's own contradicting upload won the last index of the broadcast that it then abandons for 100 s |

A separate review of changed tests rejected one change to the ownership mutants, which had narrowed the jump mutant and allowed 20,000 schedules. The old mutant
and the limit of 5,000 are back, and the simulation finds all 16 mutants within it.

## The third check

cc7bf4b listed nine known violations. While they were being fixed, the checker was audited again by a model that read only the promises, the user
documentation and `go doc ./client`. It then ran on each new commit.

### What the audit found missing

| Promise | Gap | Added |
|---|---|---|
| "Our client resumes within the same 6 s if there is capacity" | Any 503 stopped the clock | `freshness/resume-refused`. Capacity is inferred: at most 60% of the run's peak audience, and one server down |
| A retried upload gets its number | A 409 was judged only if some client had already seen the save, and a 503 was never retried | A 409 fails if any later response shows the save. The load fetches the first number of each jump, and retries its last 60 uploads at the end |
| The window survives two losses, "also after the broadcast ends" | Faults chose only the holders of live streams | `wipe-ended-holders`. It changes the order that a seed draws |
| Displaced viewers outrank new ones | HLS admissions, displaced viewers on slow links and the last seconds of a series of refusals were ignored | All three count |
| Lost uploads are marked | The check trusted the Go publisher's indexes | `client/unmarked-loss` compares them with the encoder's |
| A channel switch; 409 `stream-busy` | Probed only on an idle cluster | 12 switching viewers; `api/busy-stream-replaced` |

### Findings

Measured in 27 runs of `blackbox local --duration 6m` (seeds 201 to 227, 2.62 million exchanges) on commits from 956ae7f to cf91bac. Of these runs, 18 failed.

| # | Finding | Evidence | Outcome |
|---|---|---|---|
| 22 | A stock viewer's link was measured wrongly, or not at all: after a first segment and a crash, across a reset or a pause, and when a body waited in the egress queue | 10 late responses, 6.02 to 12.2 s, on links of 0.3 to 0.8 times the bitrate | Fixed case by case. See 28 |
| 23 | After a number jump, a server answered 204 to a viewer that lacked the old tail and had no marker for it | Two Go viewers, 15 and 34 s late; `Bitlark-Deadline` too late by 12 and 32 s | Fixed |
| 24 | A stock publisher was off the air for over 30 s after the loss of both holders | 30.1 s; 49 s when its own stall restarted the server's 15 s wait | The wait is 10 s, and a stall pauses it. That widens the known case in which a saved upload gets 409 |
| 25 | Retries of acknowledged uploads got 503 for 15 s, 20 s after both holders were back, until repair reached them | 7 of 322 retries in one run | Fixed |
| 26 | A stream at 121% of its declared bitrate did not catch up after a fault | 32 dropped uploads of a stock publisher | Rarer, but not gone. See the round on 1e7ee44 |

**A wrong guess.** Three runs on four cores, and two on three, are too many at the peak of a raid, and any other process makes it worse. Those runs had 157
`api/headers-late`, 47 `api/hold-time`, 21 `api/wait-exceeded`, 8 `overload/dropped` and 8 late responses of Go viewers, with timers up to 0.83 s late. Most came in the
same second in independent clusters. None was traced to the product. The 30 runs with two cores each had one such miss (35), and separate machines had none.

The recorder caused one skip itself: its mutex held 117 clients for up to 0.84 s, and a server took that for transfer time. It is now lock-free, and collects garbage less often.

### Changed checks

No limit changed. A model that had not written them reviewed and accepted the first three changes.

| Report | Argument | Change |
|---|---|---|
| `api/publisher-stuck` while the load had stopped its encoder | The encoder had no segment | 206682f subtracts exactly that idle time |
| None | The rank check skipped the end of a series of refusals | 956ae7f checks at every refusal after 6 s |
| `freshness/slow-resume-late`, 6.08 s, for a stock viewer whose paused server answered 50 ms after its pause | No running process could have answered. A pause 0.13 s longer was already `target/stock-resume-late` | 3a95359 counts a redirect, refusal or marker within 100 ms of a pause's end there too. This was one violation under the earlier checker, so counts before and after differ in meaning |
| A server began to redirect a viewer to itself before an unmeasured body | A redirect stops the 6 s | `freshness/self-redirect` allows one after each lookup |

Two proposals were rejected:

- **The rule for a first segment, applied to a stock viewer's resume.** It would have passed histories that the documented predicate fails. The age of the
  viewer's segment is evidence enough for a refusal, and the product now uses it.
- **A refusal that the Go client asks for when its time is up.** It stops the clock and serves nobody. The checker did not count it (d612556), and the feature and that check were removed.

### The rounds

Measured. Each cluster had nine servers of 20 Mbit/s and up to 562 viewers, and each seed was used once.

- **Separate machines:** nine 1-core hosts in three regions, 60 to 100 ms apart, and a 2-core load host with no added delay. `blackbox contract`, then 605 s with the
  faults of [the round on 18e0362](#the-round-on-18e0362).
- **One machine:** ten runs of `blackbox local --duration 9m`, each on two cores of its own. Seeds that end in 01, 02 and 07 had `--upload-stall 12s`;
  03, 04 and 08 had `--upload-rate-ratio 1.35`; 07 and 08 had no faults.

| | 56ece99 | 1e7ee44 | 756d07a | 47d0ca9 |
|---|---|---|---|---|
| Seed on separate machines; seeds on one | 301; none | 302; 401 to 410 | 303; 501 to 510 | 304; 601 to 610 |
| Exchanges | 174,789 | 1,627,586 | 1,621,688 | 1,625,973 |
| Runs without a violation | 0 of 1 | 10 of 11 | 9 of 11 | 8 of 11 |
| Failed comparisons of `blackbox contract`, of 2,145 | 0 | **18** | 0 | **2** |
| `saved/fetch-unanswered` | **1** | 0 | 0 | **8** |
| `freshness/late` | 0 | 0 | **1** | 0 |
| `api/upload-dropped` | 0 | **16** | **1** | **3** |
| `api/rate-refused` | 0 | **21** | 0 | 0 |
| `api/wait-exceeded` | 0 | 0 | 0 | **1** |
| Any other check | 0 | 0 | 0 | 0 |
| `target/stock-resume-late` | 453 | 104 | 188 | 163 |
| `target/false-slow-link` | 48 | 24 | 38 | 16 |
| `target/bystander-dropped` | 9 | 0 | 37 | 183 |
| `target/fetch-refused` | 3 | 5 | 21 | 11 |
| `target/upload-latency` | 8 | 49 | 19 | 14 |
| `target/over-rate-skipped` | 0 | 15 | 5 | 3 |

Only `api/wait-exceeded` concerned the Go client. On 47d0ca9 the checks applied to 48,008 fetches, 712,237 comparisons of content, 272,780 deliveries that may not skip,
785,567 instants of freshness and 327,857 responses that may not drop a viewer. The recorder's timers were at most 246 ms late.

| # | Commit, seed | Finding | Outcome |
|---|---|---|---|
| 27 | 56ece99, 301 | During the one-way cut of a region, a fetch spent 14 of its 15 s at four nodes of that region. The fifth node was full, and refused it | Since 3562a48 an isolated region refuses sooner. It did not recur, but the draw of four such nodes is rare |
| 28 | 756d07a, 509 | A stock viewer on a measured link of 0.8 times the bitrate was 6.49 s late at a healthy server. Its segment fitted when it asked, but the response waited 1.2 s in the egress queue behind backlogs, and was sent unchanged | 47d0ca9 corrects the estimate of that link, which early headers had lowered. It did not recur, but it had occurred in only 1 of 22 runs |
| 29 | 1e7ee44, 404 | A restart of the cluster left a stock publisher at 121% 14.7 s behind. Saves were paced at about real time for 50 s, the last 20 s with only 27 viewers, so it gave up 16 uploads outside the fault. All were saved, because the load leaves its requests open | [Traced and fixed](backlog-after-faults.md) |
| 30 | 1e7ee44, 404 | That publisher got 429 when its backlog drained | Fixed in 756d07a |
| 31 | 756d07a, 502 | A stock publisher that was still 4.5 s behind after two faults stalled for 12 s during a raid, and dropped one segment unsent | As 29 |
| 32 | 1e7ee44, contract | One join in the opening burst got 503 `no-capacity`, as two had on cbb5f45. The 18 comparisons follow from it. A guess: the concurrent ffmpeg probes each reserve 10 Mbit/s | The guess was right; see 46 |
| 33 | 47d0ca9, 604 | **Acknowledged segments were probably lost.** The two holders of a stream lost their disks 60.0 s apart, and a raid at 121% filled the cluster for the last 35 s or so of that time. Of that epoch's 61 segments, 27 were fetched after the second loss, and 9 of those got only 503. Seven were retried at several nodes for over 15 s, up to 220 s after the loss. The disks were not kept, so an unfinished repair is the likely cause, not a proven one | It breaks promise 1. Since c9a83a2 repair [outranks new viewers](background-bandwidth.md); since 8691979 its bandwidth is reserved in advance |
| 34 | 47d0ca9, 602 | As 31: a stock publisher about 6 s behind stalled for 12 s | As 29 |
| 35 | 47d0ca9, 601 | A `stale-replica` refusal took 111 ms with `Bitlark-Wait: 0`, where the check allows 100 ms. Timers were up to 60 ms late | See 45 |
| 36 | 47d0ca9, contract | A new broadcast got 409 `stream-busy` 1.1 s after the acknowledgement of one with 0.5 s segments. The second comparison follows from it | [Fixed](busy-streams.md). A stall of the owner is the likely cause |

`target/false-slow-link` is the price of finding 22: after an outage, a fast stock viewer whose link is not measured gets one refusal.

### The round on c9a83a2

A second model repeated the unchanged check; [the performance page](earlier-figures.md#independent-check) has its figures. It rebuilt the fault plan for separate
machines from the previous round's times. Seed 604 had a raid for 38 of the 60 s between its wipes, as before, and lost nothing. Seeds 702 and 703 had overlaps of
27 to 51 s in four pairs of wipes, with no violation there. One run without a loss does not prove the fix.

| # | Seed | Finding | Outcome |
|---|---|---|---|
| 37 | 702 | After a second wipe, five fetches got 503 for over 15 s during a raid. Three of those segments were served later, and two expired first | Not seen since 8691979, which [reserves bandwidth for a repair](background-bandwidth.md) |
| 38 | 305, separate machines | With six hosts down for 40 s, the retry of a saved upload got 409 three times | See 39. The former wait of 15 s would also have ended within that outage |

## The fourth check

9b3b473 listed eight known violations. While they were being fixed, another model that read only the promises and the user documentation audited the checker,
and ran it on the newest commit every nine minutes. One check changed (49), and no limit.

### What the audit found missing

| Promise | Gap | Added |
|---|---|---|
| A retried upload gets its number | The loss of both holders hit a save in flight only by chance, once in the whole third check (38) | `lose-holders-in-save`. Pausing the holders in turn stops a save after the owner's or the backup's sync. The third case withholds the acknowledgement |
| The same | A 409 for a saved upload went unnoticed if no client saw that save in the run's last five minutes | A stock publisher repeats each rejected upload after 60 s |
| A segment survives a disk loss right after its acknowledgement | Wipes came at random times | `wipe-after-save` |
| Freshness "for every viewer" | No link was below 0.3 times the bitrate | Links of 0.1 times the bitrate |

The new scenarios and links change what a seed draws, so seeds from 1008 are not comparable with earlier ones.

### The rounds before the last fixes

Measured. Each seed ran once, as `blackbox local --duration 9m` on two cores. Each round had runs with all scenarios (alone, with `--upload-stall 12s` and with
`--upload-rate-ratio 1.35`), without faults, and with only the wipes of both holders at that rate; from e32cd3f also one with only losses of holders. Seeds 1043, 1052 and 1066 had four cores,
and only `restart-cluster` and `kill-replica`.

| | 9b3b473 | 8691979 | e32cd3f | 2a99de4 | b3fb522 | b0ec5f5 | 2e2742e | fb5a452 |
|---|---|---|---|---|---|---|---|---|
| First seed | 1001 | 1008 | 1015 | 1029 | 1036 | 1043 | 1051 | 1059 |
| Runs without a violation | 6 of 7 | 0 of 7 | 0 of 7 | 4 of 7 | 4 of 7 | 7 of 8 | 5 of 8 | 7 of 8 |
| Exchanges, millions | 1.00 | 0.97 | 0.97 | 0.98 | 1.02 | 1.19 | 1.22 | 1.21 |
| `freshness/late`, `slow-resume-late` | | 471 | | | | | | |
| `overload/expired-token-outranked` | | 46 | 42 | 1 | 5 | | | |
| `order/skipped` | | | | | | | | 1 |
| `hls/playlist-regressed` | | | | 1 | | | | |
| `api/upload-dropped` | 2 | | | | | | | |
| `api/publisher-stuck` | | | | | | 1 | | |
| `api/wait-exceeded` | 1 | 1 | | 21 | 2 | | 2 | |
| `api/headers-late` | | | | | | | 5 | |

Seeds 1022 to 1028 were stopped after 85 s for a newer commit. One had finding 41 twice, and one `api/wait-exceeded` at the instant of the stop. Seeds 1067 to 1070 had no violation
on b8d6420, on three or four cores each (0.58 million exchanges). Eight runs on bc30908, seeds 1102 to 1115, were stopped after 4 to 6 minutes because that commit lacked
the fix of 44. One had finding 48.

On separate machines, set up as in [the third check](#the-rounds), 9c7a03e had no violation in 169,297 exchanges with seed 1302. Its `blackbox contract` had finding 46.

### Findings

| # | Commit, seed | Finding | Outcome |
|---|---|---|---|
| 39 | 9b3b473 | In `lose-holders-in-save` the retry of a saved upload got 409, 29 times in two runs of 200 s. That includes an upload that only the owner had synced: it was rejected, and saved when the owner returned | Fixed by [observers](upload-observers.md), unless they all fail too |
| 40 | 8691979, all | Stock viewers on links of 0.1 times the bitrate were up to 36 s late. This was a known violation that no run had shown | [Fixed](stock-viewer-links.md) |
| 41 | 8691979 to b3fb522 | On such a link a 4 s segment takes up to 40 s, so the token expired during its own body. The viewer was then refused for capacity while new ones were admitted | Fixed in two steps. A longer lifetime left the viewers whose second body was cut off |
| 42 | 2a99de4, 1031 | A server that was back 0.2 s after a kill listed 71-85 for an HLS session to which it had listed 72-84 | Fixed in 19892f0 |
| 43 | b0ec5f5, 1044 | After the loss of both holders a competing broadcast saved one segment and went silent. The stock publisher then got only 503 until the holders returned, and was off the air for 42 s | Fixed in b8d6420 |
| 44 | fb5a452, 1063 | A drain moved a stream in the middle of a paced backlog. The new owner's first save did not wait for viewers, and one on a link of 1.2 times the bitrate skipped two segments | Fixed in a74e246 |
| 45 | Several | 26 of the 27 `api/wait-exceeded` came within 1 s of a restart of all 16 processes on two cores, and were up to 0.3 s over the wait. Directory lookups, which take 1 ms, then took up to 0.45 s | A shortage of CPU time in the test bed: 1043, 1052 and 1066 restarted the cluster 37 times on four cores, without one |
| 46 | 9c7a03e, contract | A join was refused for capacity, as in 32. The ffmpeg probes declare no bitrate, and reserved 11, 22 and 22 Mbit/s of the first region's three servers | The join had used its redirects between two full servers, which 2e2742e prevents. One join was still refused in the three later runs on separate machines (07b4810). That breaks no promise |
| 47 | 2e2742e, 1053 and 1054 | Five responses took 2.6 to 2.9 s, and one exceeded its wait by 0.35 s. Two independent clusters had them within the same 6 s, and lookups then took up to 0.9 s | Probably the host, whose load average was 45 on 32 cores. Not proven |
| 48 | bc30908, 1112 | The first run with both `--upload-stall 12s` and `--upload-rate-ratio 1.2`. The stock publisher dropped 7 uploads with no server failing | Open, and documented as a limit of pacing. Viewers on links of 1.2 times the bitrate needed 1.79 s for each 2 s segment. That is 35 s of every 40, and each stall idles their link for at least 6 s, so the backlog must grow. This does not show that each of the 7 was forced |
| 49 | a74e246, 1134 | `api/publisher-stuck`, 32.5 s. For the first 11.6 s the load's own stall withheld the upload and no node was failing. The stream was live 20.9 s after the loss of its holders | An error of the check. Since d9b626a it counts from a stock publisher's first request or the start of the fault, whichever is earlier. A non-author reviewed and accepted that. Finding 43 still fails it |
| 50 | a74e246, 1303 | Two servers whose clocks had just been stepped 7 minutes forward took tokens of 12 to 23 s for expired, and refused three requests without a `Link` | Both viewers had already been refused as slow, so neither was outranked; a displaced viewer could have been. Fixed in eadee0e, and absent from the next two runs with clock steps |
| 51 | eadee0e, contract | A join right after the acknowledgement of segment 2 got segment 1 | Open, not traced. It is within the 6 s of promise 4, but the API says "the newest" |
| 52 | 07b4810, 1164 | **A stock viewer on a constant link of 0.3 times the bitrate was 9.9 s late.** Its server failed. Both of its resumes got a body of 11 s without the refusal that an ambiguous link should get first, so it stayed served until the refusal that followed | Open. It breaks promise 4 |

**A wrong turn.** Finding 46 was first taken for an error of the probes, and bd27019 ran the ffmpeg probes after the others. Six other servers had room, however,
so the product could serve that join. 5e26e18 restored the concurrent probes.

### The round on a74e246

Measured, with new seeds: 2,087,901 exchanges. `blackbox contract` passed all 2,145 comparisons on separate machines.

| Seeds | Test bed | Options | Failed |
|---|---|---|---|
| 1303 | Separate machines, as in [the third check](#the-rounds) | | `api/token-not-renewed`, 3 times (50) |
| 1135, 1141 | 4 cores | | |
| 1134, 1144 | 4 cores | `--upload-stall 12s` | 1134: `api/publisher-stuck`, before its correction (49) |
| 1142 | 4 cores | `--upload-rate-ratio 1.35` | |
| 1122, 1124, 1126, 1128, 1130, 1132 | 2 or 3 cores | `--upload-stall 12s` with `drain`; 1126 and 1130 also with `terminate`, and 1126 with `rolling-restart` | |
| 1145 | 2 cores | `lose-holders-in-save`, `lose-holders`, `wipe-after-save`, `pause-and-kill` | |
| 1146 | 2 cores | `--upload-rate-ratio 1.35` with `wipe-holders`, `wipe-ended-holders` | |
| 1147 | 2 cores | No faults | |

The missed targets were `stock-resume-late` 142 times (139 on separate machines), `false-slow-link` 13, `fetch-refused` 6, `switch-refused` 6,
`over-rate-skipped` 3 and `upload-latency` once. The recorder's timers were at most 55 ms late.

### The rounds after two more fixes

eadee0e fixes finding 50. It ran on separate machines only: seed 1304 had no violation in 162,452 exchanges, and `blackbox contract` failed one comparison (51).
07b4810 changes the pacing of uploads after a backlog. [The performance page](earlier-figures.md#independent-check) has the totals of its round.

| Seeds | Test bed | Options | Failed |
|---|---|---|---|
| 1305 | Separate machines | | Four comparisons of `blackbox contract`, from one refused join (46) |
| 1161 | 4 cores | | |
| 1162, 1164 | 4 cores | `--upload-stall 12s` | 1164: `freshness/late`, once (52) |
| 1166 | 2 cores | `--upload-stall 12s` with `drain`, `terminate` | |
| 1167, 1168 | 2 cores | As 1145 and 1146 | |

The missed targets were `stock-resume-late` 197 times (193 on separate machines), `bystander-dropped` 90 (all on separate machines), `false-slow-link` 25, `fetch-refused` 23,
`upload-latency` 4, `switch-refused` 2 and `over-rate-skipped` 2. The recorder's timers were at most 186 ms late.

Findings 42 to 44 and 52 each occurred in one of about 85 runs. Seven runs cannot exclude others that are as rare.
