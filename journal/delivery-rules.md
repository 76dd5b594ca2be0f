# Delivery in six rules

## Problem

Commit 1924d69 inferred a viewer's link from the time between its requests, and each wrong guess had gained a rule. Measured there:

| Case | Result |
|---|---|
| A fast viewer waits 5.5 s after its first segment | 503 `slow-link` on an idle cluster |
| Links of 0.15 to 0.3 times the bitrate | Up to 14 s past a save without video, a refusal or a real redirect |
| One viewer at 0.95 times the bitrate, and a publisher that stalls | [Every viewer 58 s behind](prompt-saves.md) |

The package had [60 numeric constants](#size), and every delivery took one global lock several times.

## What was removed

1924d69 has each of these.

| Mechanism | Why it lost |
|---|---|
| Delivery queries, overload reports, the flush | They existed to delay saves |
| Samples from request times, their four kinds, bounds from a token's age, ambiguous links | A pause and a slow link look the same. The kernel's busy time (`tcpi_busy_time`) excludes pauses and the server's own queueing |
| `remeasure` and the redirect to the same server | It met the predicate and brought no segment sooner |
| Five deadlines in `Bitlark-Deadline`, `Bitlark-Wait`, three budgets | They served last-moment resumes, which the [corrected promises](corrected-promises.md) give up |
| Tokens that outlast a slow first body | A first body now ends after 5 s |
| Early skips, and the resume's backlog limit | The egress backlog is now one term of "in time" |
| The expiry of a slow estimate | A refusal discards the estimate |
| Up to 16 backfill fetches for a request | Only the successor can be sent, so only it is fetched |
| Polling for a proof every 50 ms | The replica already signals a proof that follows an outdated one |

## Where the rules needed more

- **"If even the newest is not in time, refuse" drops a fast viewer** that pauses while the broadcast stalls or ends. A link that may be adequate gets the
  newest with a later deadline. The first version also let that body wait until the later deadline, which could have made it late.
- **Time for the newest, counted to its 5 s, skips owed segments.** Three segments saved at once take 5.5 s at 1.1 times the bitrate, yet the second is owed. It now counts
  to 6 s, and only on an adequate link.
- **Refusing a link of half the bitrate whenever the newest is over 1 s old** would refuse it every few segments. It waits for the next one until its marker is due.
- **A reset does not reach the next server.** A plain client goes to a directory node, which sends it to a server without a measurement, and so on without a refusal.
  Asking the previous server would delay every resume after a pause. Instead the resetting server tells its region. A viewer without a token is known only by
  address and stream, so one other viewer behind that address may be refused once. A tokenless viewer on loopback, or one that rejoins in another region, still
  gets a second body: no server can identify it.
- **The client cannot always measure.** At 40 kbit/s a TLS record takes 3.3 s, so a body yields at most one read. The black-box check found segments 9 and 11 s late.
  The kernel now measures whenever the report is empty.
- **A marker waited for spare capacity with its body**, 6.0 to 7.1 s after the save in 15 of 282,000 exchanges. It now has the skipped segment's deadline.
- **The whole egress backlog, added to a slow transfer,** skipped segments that would have arrived at 3.7 to 4.0 s. The queue is ordered by latest start, so the larger of the two counts.
- **An estimate from the previous server says nothing about slow start on a distant path.** Redirected viewers got a successor with 0.5 s left, and were reset. A new server now allows 1 s.
- **A paused server announced its overdue resets when it woke,** and viewers that had long resumed were refused. A server that has the viewer's slot now ignores the notice.

## Evidence

All measured, one run each unless stated.

| Check | Result |
|---|---|
| `TestViewersOnShapedLinksMeetEveryDeadline -schedules 200`: 11 links, 3 kinds of client, stalls of up to 15 s, virtual time | No violation |
| Black-box check on `tbf` links with slow, very slow, visiting, pausing, stalled and lying viewers, and a 12 s stall | No violation. Longest lag from the encoder 12.10 s, against 12.04 s on a control stream |
| A full cluster of 6 servers and 6,300 viewers loses a server for 25 s | Its 1,141 viewers wait 30.7 s at most. 1924d69 made some wait 74 s in such a test |
| `raid-click --scale 0.005 --hls-share 1` | Raid join p50 267 ms, of which the two playlists are 48. The p99 of 1,509 ms is viewers that spill from a full region |

## The second pass

`d88aed5` still failed the [independent check](independent-check-over-https.md), and had grown special cases. `315e5f9` to `02c78c5` changed these.

| Before | Now |
|---|---|
| A slot changed its stream in place, so each request copied its state, and a higher bitrate had an admission of its own | A slot has one stream. A switch or a higher bitrate replaces it |
| A reservation had its own admission, proof wait, queue and later address | It is a session, and its message has the address |
| Each failure called the redirect logic | It returns a cause, which is resolved once |
| Polls and HLS each waited for the reserved rate | One function |
| A join waited 1 s on an ended broadcast | The proof from after the request suffices |
| Each response checked the viewer's standbys | It compares the roster's pointer |
| A link without headroom had the priority of a join, and one of 1.2 times the bitrate waited up to 2.9 s | The wait is the link's idle share of the remaining time |

### The refusal after a reset

| Option | Verdict |
|---|---|
| State in the URL or the token | A viewer whose first body is reset has neither. One that ignores the `Link` of a 503 would be refused forever |
| The next server asks the token's server | The same. That is also not always the server that reset the body |
| Each plain join asks a server chosen by its address | Not built. It adds a round trip to every such join, and loses the state with that server |
| Reset as soon as the body is predicted late | Not built. One retransmission timeout would drop an adequate link |
| One notice about the viewer, at the reset (`d88aed5`) | It raced with the viewer, and each server had to guess from its slots whether the viewer had resumed |
| **A repeated notice about the request, from 1 s before the reset** | Chosen. A request whose body completes is never repeated, so an early or late notice is harmless |

So a broadcast remains: the next request of a viewer without a token carries no information, and can reach any server. Repetition alone did not
suffice. In one of four runs a viewer reached a server 0.3 s after its start, so a starting server now asks three others.

### Owed segments

| Attempt | Result |
|---|---|
| Scale the queue's delay by the link's idle share | Rejected by a unit test and by reasoning: an audience on links of twice the bitrate would overcommit a full server |
| Bound that delay by the segment's duration, and send any successor that ends by 4.2 s | The slow links passed. The last viewer of a full server still skipped its fourth segment, in 4 of 4 runs: it would have started at 4.67 s, and the limit is 4.6 |
| Halve the margin | Not tried. It fits that one test, and risks resets for all |
| **Run the promise's replay for each viewer, and let only an owed segment use the margin** | 4 of 4 runs passed |

The stricter tests also showed that the first body on a new server waited in the queue although its link was unknown. The lab showed that a saturated server ignored
a slow viewer's first report, and so sent a body that took until 7.4 s. A body over a new path of 145 ms took 1.3 s where 1 s was allowed.

The repeated last segment on a link just below the bitrate was not reproduced in a run. By the code, such a link counted as adequate up to 2.4 s a segment, so it was
never refused. A unit test has that case.

| Schedules that fail, in virtual time | `d88aed5`, of 30 | `dcd598f`, of 200 |
|---|---|---|
| `TestViewersOnShapedLinksMeetEveryDeadline`, which now also checks owed segments | 7 | 1 |
| `TestStockViewersMeetEveryDeadline`, with the variations that it had at 1924d69 | 15 | 0 |

The first `TestFullServerSendsEveryOwedSegmentOfABacklog` passed only because its viewers shared no link. With a shared one, bodies that left the queue
together at their deadlines slowed each other, and adequate viewers were reset. Each row adds to the one above; the test has 16 cases.

| Version | Failing cases | Resets |
|---|---|---|
| `d88aed5` | 14 | 163 |
| `f41fb02` | 9 | 92 |
| A busy server plans the newest at the reserved rate, and extends its deadline | 7 | 20 |
| The wait counts from the request, not from the save | 12 | 56 |
| A busy server also extends a successor's deadline | 6 | 0 |
| **The wait is a share of the time until the latest start** | 2 | 0 |

With the race detector's random scheduling, two more cases are sometimes late. All four have segments of 2 s, and need about 96% of the link. They are a known violation,
and the test shares the link only for segments of 1 s.

`f801208` applied the extension only to a viewer that lacked several segments. One run of `faults/dense.yaml` then reset 43 that lacked only the newest.
The independent check also found two owed segments skipped behind other streams' backlogs. With the extension, an owed segment can ignore the queue.

### A resume that waits for a replica

In one of four runs of `faults/dense.yaml`, a resume waited 1.5 s for a replica, and so had its headers after 4.5 s instead of 4. That was first left alone, because a refusal
brings the segment no sooner. Then the independent check found it after a single pause of an owner, so the wait now ends after 0.6 s. With 0.8 s, a resume with one redirect still took 4.04 s. The cost is a retry for a viewer whose
first copy takes longer. It was not measured.

Two runs of `faults/dense.yaml --scale 0.01` with 0.8 s had no drop. One had no violation. The other had three late resumes, and one slow viewer that got a segment
of age 2.3 s and completed it at 6.3 s. That was not traced.

### Runs on the way

`blackbox local` with the plan's seeds and options, on 2 cores each. Runs on fewer or shared cores had timers up to 1 s late, and are left out.

| Commit | Minutes | Violations, by seed | Kind |
|---|---|---|---|
| `5cd531c` | 5 | 2001: 1; 2003: 5; 2004: 1; 2007: 0 | The server that had just started. The other traced ones asked a paused node after a reset |
| Just after `6a760b0` | 8 | 2002: 0; 2006: 1 | A paused node after a reset |
| Just before `0844d1a` | 8 | 2004: 0; 2005: 0 | |
| `02c78c5` | 5 | 2001: 0; 2007: 0 | |

## Clauses that cannot both hold

- **A reset counts only if the next request gets 503, and a stopped node excuses no lateness.** A stock viewer at 40 kbit/s was reset in time at 16.65 s. It asked a paused
  directory node until its own timeout at 20.73 s, and the first running server refused it at 21.98 s. Without the reset the body is late. No server can refuse a viewer
  before it has measured it, or answer for a paused node. Longer retry hints would only make the case rarer, and would delay viewers whose links have recovered.
- **What arrives by 4 s is owed, and an adequate link is neither late nor refused.** Save three segments of 2 s at once, and then none. On a link of exactly the bitrate the second
  is owed, and the third arrives at 6 s plus two round trips. The server sends the owed one, because another save nearly always follows. Errors of measurement extend
  this to nearby rates: schedule 113 of the first test above is 9 ms late at 0.85 times the bitrate.
- **No response is outdated, and a process can pause at any instruction.** That includes the one before `write`. The headers are checked after the last wait, and a client with the
  documented timeout has left after 2.9 s.

## The original failures

| Failure at 1924d69 | Evidence |
|---|---|
| A slow viewer, a lying one or visitors delay everyone after a stall | `TestSlowStalledAndLyingViewersDelayNoSaveAndNoViewer`. In a 5-minute run with stalls of 8 s and links of 0.5 to 1.2 times the bitrate, the longest lag was 8.12 s, against 8.08 s on the control stream |
| A fast viewer that pauses is refused | `TestTimeBetweenRequestsIsNoMeasurement`, and the `pausing` viewers of the test above |
| Very slow links get no outcome | The two tests of schedules, and the `very-slow` viewers |
| A paused directory node stops another region's joins | `TestPausedDirectoryNodeStopsNoJoinsOfAnotherRegion` |
| Displaced viewers wait 74 s in a full cluster | `TestLabReadmitsDisplacedViewersWhenTheirServerReturnsToAFullCluster` |
| Plain viewers are 7.6 s late while an owner is paused | `blackbox record` at `5cd531c`, with four pauses of 20 s of the raided stream's owner: no violation in 53,811 exchanges, and none of 49 checks of stock resumes was late |
| The lab excuses a planted drop | `TestLabReportsADropDuringADirectoryOutage` |

After a full cluster's server returns, almost no new viewer is admitted for 25 s. The guess was a stuck admission hold. In one lab run with nine servers of 400 Mbit/s that logged
their budgets, the holds had ended about 10 s after the restart. But copying had grown since the viewers' admission, so no server had room for a whole viewer within the
limits for new ones. The audience fell only from 506 to 500 in that time.

## Size

| Lines; named constants | 1924d69 | `d88aed5` | `dcd598f` | Target |
|---|---|---|---|---|
| `delivery`, `selection`, `timeouts` | 2,847; 60 | 2,482; 32 | 2,439; 32 | |
| The Go viewer and `retry` | 1,392; 38 | 1,521; 9 | 1,532; 11 | |
| Together | 4,239; 98 | 4,003; 41 | 3,971; 43 | 2,800; 40 |

```sh
ls internal/{delivery,delivery/selection,timeouts,delivery/retry}/*.go client/*.go |
  grep -Ev '_test|publisher|admin|client/(client|cluster|document).go' | xargs cat |
  awk '/^\t*const \(/ { block = 1 } /^\t*\)/ { block = 0 }
    (block || /^\t*const /) && / = / && !/"|iota|Reason|^\t*\/\// { count++ } END { print NR, count }'
```

**The target for lines is missed by far.** The merges above and the move of wake-ups to the egress scheduler left the server 2,228 lines. The fixes, polls without goroutines,
the 102 response and blocking HLS reloads then added the rest. These are the large mechanisms that could still go, with estimated sizes:

| Mechanism | Lines | What needs it |
|---|---|---|
| Planned moves with reservations | 150 | No drop after a redirect; servers of 1924d69 ask for reservations when they drain |
| The kernel's measurement and the notices | 140 | Freshness for stock clients on slow links |
| Forwards and the credit for repeats | 150 | One token is one slot, as 1924d69 documents; HLS players that return to their first server |
| The query parser and URL builder | 50 | Allocations for each delivery |
| Standbys, entry lookups, raid notices | 110 | Joins and resumes without a directory node |

A delivery has 10 allocations in its handler. In one profile of lab servers at `6a760b0`, this package without its socket write took about 11% of their CPU time,
and tokens 1.7%. Caching tokens or pooling the request's state was therefore not tried.
